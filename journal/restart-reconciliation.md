# Reconciliation after a restart

After a restart of all nodes, reconciliation took so long that `TestPowerLoss` completed none between two power losses.

A log of each batch showed why. Storage nodes list references as soon as they have registered, and control nodes refuse until the history is confirmed.
Each refusal made the node skip that index group for 1 s, and then admit one call at a time. Every skipped pass failed and doubled its retry delay,
also the pass that followed the fence. So a refusal that lasted under 0.5 s cost 3 to 7 s.

Skipping only keeps passes from waiting for an unresponsive group, so it now follows only a call that took 1 s to fail.

| idle default cluster, busy machine, 3 restarts | `cluster up` (s) | next `reconcile` (s) |
|---|---|---|
| 0.1.0 | 0.8, 2.1, 2.5 | 1.4, 1.2, 1.3 |
| skip after any failure | 1.0, 1.0, 5.3 | 3.2, 4.4, 1.3 |
| skip after a slow failure | 1.2, 2.1, 1.0 | 1.5, 1.2, 1.4 |

Not built: answering "busy" until the history is confirmed. A storage node repeats such a call without limit, so one unverified node could block its passes.

Wrong guesses: that the leadership transfers 2 s after a start failed the lists, and that the test's gap of 8.4 s was an outage.
Its load starts after the first reconciliation, and the first request was answered in 8 ms.
