# Running the operating procedures

**Problem.** Maintenance, flapping, purges, revocation and automatic range moves had unit tests or simulations, but had not run on real processes.

**Method.** The `make dist` binary, outside the checkout, with one loopback address per node. The machine does not run systemd, so a script
ran each unit's `ExecStart` line, and the units were only checked with `systemd-analyze verify`. `certkv bench` sent 300 requests/s over 20,000 keys. The cores were shared (load average 40 to 60); each figure is one run.

| procedure | result |
|---|---|
| 5 nodes of 1 to 12 GiB join 10 of 4 GiB | Within 14 s, every node had 97 to 103% of its share of groups, and 96 to 105% of bodies. |
| A node with 6,000 bodies is down for 7 s of a 10 s repair delay | It copied 41 bodies, and the others none. |
| A domain in maintenance is down for 48 s, same delay | Its 2 storage nodes copied about 200 bodies each, and the others none. No voter changed. |
| A node is killed 5 times in 25 s | No other node copied anything. |
| A domain is killed, same delay | Repair began after 40 to 45 s, and had ended at 50 s. |
| Drain of a control node; of a storage node | 1.6 s; 6 s |
| Token revocation | Another gateway answered 401 after 68 ms, including the command. |
| A gateway is cut off | Gets got 503 after 9.5 s. `/readyz` was 200 at 58 s and 503 at 70 s. |
| Purge of a tenant with 51 MiB | After `reconcile`, a node's directory went from 89 to 37 MB within 4 s. |
| One tenant appends about 19,000 keys/s | At 1 million keys, the oldest 500,000 moved; writes were frozen for 61 ms. The cluster was overloaded throughout. |
| One tenant overwrites 26,000 keys/s | 48% of its keys and about half of its load moved in 5 s; frozen for 80 ms; no errors. |

No answer was wrong. Outside the overload, the only errors were gets on a connection that a restarting gateway had just closed (17 of about 200,000); the generator does not retry.

## What changed

| finding | options | choice |
|---|---|---|
| A drain with no possible destination was accepted, and `--wait` never returned. | Warn, or refuse. | Refuse: a script does not read a warning. |
| A removed node retried for ever and logged nothing. | Exit, or warn. | Warn, with the TLS alert. An exit would make systemd restart it in a loop. |
| One status right after a restart can still show the previous process as up. | Expose incarnations, or require a stable result. | `status --wait` needs 4 s of health, which exceeds the failure detector's 2.5 s. |
| A deleted tenant could not be restored once its name had been reused. | Reserve the name, or restore by id. | By id, so a name can still be reused at once. |
| A gateway that forwarded its own removal lost the response. | Delay the disconnection, or refuse. | 503, on which clients try another gateway. |
| New control addresses enter the map through the root group, which cannot form at the old ones (found by reading the code). | Rewrite the saved map offline, or learn from `--control`. | A failed dial falls back to the address at which that node's certificate was last seen. Log replay would overwrite a rewritten map. |

## Under systemd

systemd 252 ran as PID 1 of a Debian 12 container (`systemd-nspawn --boot --private-network`), with the unchanged units and the unpacked archive.
All nodes were in that one container, each on its own address, so the upgrade restarted a domain's units by name. Under 300 requests/s for 200 s, without retries, ran:
the upgrade of 5 domains, a new storage node, control node and index group, doubling, a drain and removal, an empty filesystem under a storage and a control node,
SIGKILL with automatic restart, renewal, and the loss and removal of a domain. None of 59,687 requests failed. A rotation of the receipt key, over HTTPS, failed none either.
Tokens, limits, tenant deletion, a new address and `declare-lost` ran without load. A reboot was not tried.

It found that a gateway could not stop cleanly without privileges ([gateway-shutdown.md](gateway-shutdown.md)), that the archive lacked the `CHANGELOG.md`
which the upgrade starts with, and that the manual did not say who must be able to read the TLS key.

## Alerts

Prometheus 2.42 scraped local clusters with the example configuration. The rules kept their durations, except CollectionPaused (20 minutes for 6 hours).
All 19 fired. A healthy cluster with traffic fired none in 15 minutes.

| fault | alerts, and minutes until each fired |
|---|---|
| 4 of 6 storage nodes killed | BodiesMissing 1.5 |
| storage nodes filled to their capacity | PlacementGroupsUnwritable 1, DiskFilling 15, HighErrorRate, HighLatency |
| a storage node killed in maintenance, and a gateway | GatewayDown 2, NodesDown 10, PlacementGroupsDegraded 30 |
| an emptied storage node that a firewall cuts off from the others | RepairStalled 10 |
| bytes of a segment overwritten, then read | CorruptCopies 0.5 |
| ext4 shut down under a storage node | DiskFailed 1 |
| bytes of a Raft log overwritten | ControlStateDamaged 0.1 |
| a control node's filesystem frozen for 300 of every 400 ms | SlowLogSync 10 |
| a control node restarted every 35 s | FrequentElections 2 |
| 3 of an index group's voters killed | GroupsLeaderless 1 |
| 2 of 3 control nodes killed, and one started again | RootLeaderless 1, HighErrorRate 6, HighLatency 11, ReplicaNotCaughtUp 30 |
| a certificate of 20 days; collection paused | CertificateExpiring 0.3; CollectionPaused 20 |

| finding | change |
|---|---|
| RepairStalled did not fire in 23 minutes: the backlog is 0 between failed passes, which reset its timer. | It also counts failed fetches. |
| `increase()` missed damage that a node had counted before its first scrape. | ControlStateDamaged and CorruptCopies also fire for a positive counter in a process's first hour. |
| The cut-off node made BodiesMissing fire, although two members had every body: the root group trusts one member's report. | Fixed later: [missing-bodies.md](missing-bodies.md). |

## A second pass as a new user

The unpacked archive ran 5 control nodes, 5 storage nodes and 2 HTTPS gateways as plain processes, while a shell loop put and read 1,293 values through both gateways, without a failure.
The pass covered renewal with a rolling restart, growth, a drain and removal, an empty disk, a lost domain, rotation of the admin token, read-only and revoked tokens, limits,
and interrupted imports and exports. An export at the end equalled one from the start.

| found | change |
|---|---|
| Ctrl-C during an export reported that the gateway was unavailable. | The Go client returns the cause of the cancellation. |
| With all control nodes stopped, `/readyz` answered 200 while every request got 503. | Readiness fails as soon as the gateway refuses tokens. |

## Details behind the procedures

A storage node is also `suspect` if most writes to it take 300 ms plus 8 times as long as on another member. It is tried again after 5 s, and after 4 times as long each
further time, up to 10 minutes or its restart. It becomes `dead` after the repair delay, or 30 s if that is longer. Two domains and a third of the nodes always stay in use.

The repair delay is 4 times as long if a domain has several storage nodes and each is silent or has been back for under 10 s. It is at least 10 s for a control node.
A node that returns within it copies only the writes that it missed. One that keeps returning receives no rebalanced data for up to 10 minutes.

A gateway stops in three steps:

1. For `--shutdown-delay` (10 s in the example unit, otherwise 0), `/readyz` answers 503 and everything else is served as usual.
2. It refuses new connections (before Linux 5.7, only in step 3). Each open one gets `Connection: close` with its next response.
3. Once no request was in progress for 1 s, and after 8 s at the latest, it closes the idle connections and finishes the remaining requests.

So no request fails behind a load balancer. A client without one must connect to another gateway when it is refused, and must notice
that an idle connection was closed, as common HTTP libraries do. It can lose only a request that is on the wire, on a long idle connection, at the instant of step 3. With a single gateway, connections are refused until it is back.

`certkv missing` lists a key once a reconciliation has found that each storage node that is up lacks the value. Until then, its placement group is **unconfirmed**
if a node that is up does not answer a member's fetches, or if no member that is up has completed a reconciliation since its start
(or, while another is down, since it last missed writes).
`status` counts these groups. `missing` names the unresponsive nodes, and lists the keys that depend on them separately.

After `declare-lost`, the root group reads voters and ranges from the index groups, which needs every remaining control node. Until then the groups that continued without
a quorum answer 503. New versions and group ids are far above the old ones. If a range was lost in the middle of a move, its keys get 503, and `certkv status` prints
the `range move --accept-loss` command that makes it usable and empty.

| trigger | what moves |
|---|---|
| The largest group exceeds the smallest by 1 million keys and 20%. | Up to 500,000 keys per move. A tenant that only appends gives up its oldest keys. |
| A group serves 600,000 reads/s, with a write counted as 32, and 30% more than the least busy one. | A range with about half the difference. The writes to one key, or appends at one position, cannot be divided. |

| command | limit |
|---|---|
| `tenant create` | 40 MiB of records: about 35 bytes plus the name for each tenant that is not purged, and 60 for each token |
| `tenant token create` | 64 tokens per tenant, and 44 MiB of records |
| `range move`, and automatic moves | 4 MiB of routes. A move adds up to two, and a range that lies wholly inside a purged tenant is merged into its neighbor. Moving adjacent ranges to one group merges their routes, and is always allowed. |
| `credentials issue` | 65,536 nodes in the cluster's life, because a removed node's record revokes its certificate. A gateway keeps no state, so give a replacement the credentials of the stopped one. |
