# Old requests and old names

## Problem

- A gateway was paused for 125 s with abandoned attempts in its sockets. The clients had repeated them elsewhere, and had then overwritten or deleted
  the keys. On resuming, the gateway gave each attempt a new deadline, its stored result had expired after 89 s, and it was applied again.
- With an admin token, a gateway resolved a namespace in its own copy of the directory, and acknowledged puts into a tenant that was deleted and recreated.

The options below were reasoned, and only the chosen ones were built. Their CPU cost was not measured separately.

## One deadline for all attempts

| option | verdict |
|---|---|
| Keep results longer | Any retention is shorter than some pause. |
| The client sends its wall time | A wrong client clock would refuse every write, or none. |
| Fetch a deadline before each write | Doubles the requests. |
| A deadline for each group, and whichever group owns the key checks its own | Unsafe. Elapsed time stops without a leader, so a target's deadline can outlast a result that has expired in the source. |
| The same, bound to the epoch of the routes | Safe, but any tenant's move invalidates every client's deadline. |
| **Chosen:** the same, bound to a digest of the tenant's routes | Each key has one group that may apply the write. With other routes a gateway asks only for the stored result. |

The deadline is opaque, and any request can renew it, so a client computes nothing and a busy one sends no extra request. It lasts as long as results were already kept,
so the index needs no more memory. The gateway's own 9 s still apply to each attempt: with only the client's deadline, an attempt that got 504 could take effect 80 s later.

A client without a deadline sends `none` and is refused with one, which needs no further route. There are two refusals, because `fetch` cannot tell a refused connection
from a lost reply: with one, a first write that met a stopped gateway would end as unknown, although no attempt with `none` can take effect.

The cost: if a tenant's routes change and an attempt gets no answer, the outcome is unknown unless that attempt left a result.

## Writes that waited in a gateway

| option | verdict |
|---|---|
| The age of the last data, from `TCP_INFO` | A client that gives up sends a TLS alert, which renews it. The end of a large body arrives only after the pause. It also costs a system call per write. |
| Refuse writes whose client has closed | The FIN waits behind a full buffer, a proxy may keep the connection, and some clients half-close. |
| Close every connection after a gap in a ticker | Races with the threads that resume first, and misses a backlog without a pause. |
| **Chosen:** bound the arrival by the last poll, or the last look at the accept queue, that found no input | A clock reading per read, and 20 wakeups per second when idle. |

A request counts its longest wait. The sum of the waits would charge a slow upload with its whole duration. The bound is conservative:
after a pause of 9 s, writes that arrived just before or up to 0.1 s after its end get 503 too.

## Admin changes

An attempt that was delayed after the gateway's check could delete a recreated tenant. The root group's clock cannot bound that, because it stops without a leader, and
`declare-lost` runs without one. So each attempt first reads the receiving process's monotonic clock, and carries a deadline in it. That costs one round trip per change.

## Names

| option | verdict |
|---|---|
| Delay the reuse of a name by the 5 s of a revocation | No cost per request, but scripts that recreate a namespace would wait, and a deleted name would still accept puts. |
| Mark the tenant as deleted in every index group | A restore would have to undo that, and lookups would need the check too. |
| **Chosen:** confirm the directory after the request arrives | One shared round trip, and only with an admin token. The root group answers, or after 50 ms a majority of an index group. |

That majority has only the acknowledged deletions, so the reuse of a name now waits as a deletion does.

## Wrong guesses in the tests

The first mutation for the deadline kept the cluster from starting, so three scenarios failed without having caught anything. Choosing another showed that
`TestAttemptDelayedByProxyTakesNoEffect` moved a range after both of its writes, and so checked only the digest. It now also writes after the move.
