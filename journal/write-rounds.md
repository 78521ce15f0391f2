# Write rounds

**Problem.** A put passed five independent delays: the gateway's stores (8 ms) and commits (2 ms), the storage node's group commit (up to 2 ms), the leader's entry
(up to 16 ms) and the log's sync (up to 2 ms). The last three followed batch sizes, so they also delayed overlapping puts on an idle cluster.

**Design.** The gateway's `pace.Controller` decides. Unpaced, nothing waits. Paced, stores leave every 24 ms (12 ms from 12,000 writes/s on), commits 5 ms later,
and puts with late receipts every 6 ms. A leader waits 1 ms for other gateways if a request is marked as paced, or if it gets 1,000 commit requests per second.

**Not measured.** The intervals are reasoned from the 50 ms limit. Expected costs: more CPU per put below 3,000 requests/s (see [index-commit-pacing.md](index-commit-pacing.md)),
and more entries than before where stores take over 5 ms. [small-puts.md](small-puts.md) has a similar trial that gained little at high rates.
