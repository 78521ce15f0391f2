# The routes of 2 billion keys

## How many

A range has no size limit, and adjacent routes of one group coalesce, so a cluster whose tenants are spread evenly has one route per group.
Routes come from moves. A planned move takes at most 500,000 keys and adds at most two routes. If each of 2 billion keys had moved once, and nothing
had coalesced, there would be 8,000 routes: 450 KB with 48-byte keys. `scripts/scale/fragment-ranges.py` made that many with 4,000 real moves, in 9 minutes.

## What grew with the routes

All three were found by reading, and fixed without a comparison.

| cost | change |
|---|---|
| Every move sent the whole table to every node, 450 MB for 1,000 storage nodes. | Storage nodes get no routes. |
| The table travels in one log entry of at most 8 MiB, which 8,000 keys of 1 KiB exceed. The range is released before that entry, so it would have stayed unreachable. | A move that would grow the table beyond 4 MiB is refused before it starts. |
| A reconciliation sorted the spans of all groups for each placement group. | Lists from the same snapshots share one check. |

Deltas of single routes were not built. The table still goes to each gateway and control node, but a real move takes about a minute. At 7 moves a second, with 7,900 routes and
1,000 storage nodes, the root leader used 0.49 cores, of which `Reroute` was 1% and heartbeats were 14%.

## A pass over everything on one machine (open)

`certkv reconcile` with 1,000 storage nodes, 60 groups and 7,950 routes had not finished after 100 s, on 16 cores that other work already overloaded. It needs up to 30,000
TLS handshakes and 180,000 calls. The load average reached 350, lists timed out and were repeated, and the root group lost its leader several times. That was before the third change.
After it, all storage nodes were restarted, which also moved nearly every placement group; 59% of them were done after 80 s, when the run was stopped. The root leader stayed under 0.3 cores.
The two runs are not comparable, and neither was repeated on a quiet machine.
