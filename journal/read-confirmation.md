# Making a get linearizable

**Problem.** Every get, cached or not, must learn that its group's leader is still the leader. With ReadIndex that is, per group and round,
one request, four heartbeats, four answers and one reply, each of which wakes a process. In the first profile the control nodes were the most
expensive role, although the lookups themselves were under 1 µs each.

| option | messages per round, 3 groups on 6 nodes | outcome |
|---|--:|---|
| ReadIndex at the leader, batched | 30, in two round trips | Built first. It remains the fallback. |
| The gateway asks a majority for their terms while the leader reads | 6 to 10, in one round trip | Chosen. |
| Leader leases | 6 | Not built. It would save at most the one or two extra nodes, and needs clocks. |
| A head cache on the gateway, validated by each round's changes | as chosen | Not built. It removes per-key work, which was not the cost, and sends every write to every gateway. |

The chosen check is ReadIndex's own: a majority was in the leader's term after the request arrived. It moves to the gateway because one
`GetTerms` per node answers for all groups, and travels in the same write as that node's lookups.

**Measured** (`small` with 50,000 keys at 60,000 operations/s, 8 server cores, 3 s, alternating; other cores of the machine were busy).
`experiments/gateway/read-index-only.patch` applies to 1a7b83a.

| | control CPU per operation, µs | operations per CPU second | get p50, ms |
|---|---|---|---|
| terms confirmed by the gateway | 20.8, 21.1, 20.3 | 15,985, 15,575, 16,232 | 2.11, 2.17, 1.95 |
| ReadIndex only | 38.2, 33.4, 31.3 | 12,441, 13,959, 14,582 | 2.22, 1.91, 1.86 |

The gain is 14% of all CPU. The round trip that it saves does not show on loopback.

**What it broke.** The leader answers from its applied state without waiting for the commit index. Two faults came from that, and neither was
found by load:

- A leader that was deposed between the status check and the read could return an entry that its successor had not applied yet
  ([deposed-leader-reads.md](deposed-leader-reads.md)).
- A follower can list references after an overwrite that the leader has committed but not applied, and the old body is then collected.
  The get ended in 503. A get that finds no body now reads the head again through ReadIndex.

**Finding a new leader.** A fixed attempt timeout was rejected before it was built: a short one fails a leader that is only slow, for ever,
and a long one delays failover. Instead, while a call is overdue by 50 ms, the gateway asks other replicas who leads and abandons the call
when the answer changes.
