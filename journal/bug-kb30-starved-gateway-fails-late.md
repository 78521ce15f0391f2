# `kb30_starved_gateway_fails_late` (KB30, KB49)

- **Found by:** A [run from disk](disk-run.md), in which gateways lost their CPU time to the host.
- **Symptom:** The script gives a gateway a 25th of a core, and 4,000 uncached gets/s of 64 to 256 KiB. After 15 s, nearly every get failed at its deadline, and correct gets fell below 30 per second.
- **Cause:** Admission bounded the requests and the memory in progress, but not the time that their fetches wait. Once that exceeded 9 s, the gateway spent its CPU time on the bytes of expired requests.
- **Fix:** Gets of values above 32 KiB share a window of bytes, which grows while fetches take under 1 s, and otherwise shrinks to at least 32 MiB. The excess waits before anything is sent, and tenants take turns.
  The gateway counts as overloaded once a get has waited through four checks in a row, 1 s apart, between which other fetches finished. A stall spans one check, and no fetch finishes while the storage nodes are paused.
  Only then does a get receive 503 `overloaded`: after half of its remaining time, or at once with under 3 s left.
- **Failed attempt:** Waiting gets bypassed the window after a second in which no fetch finished, so that silent nodes would block no other value, and nearly expired gets were admitted. One of two runs collapsed as before. Such a second now adds 8 MiB to the window.
- **Regression** (`silent_value_fills_fetch_window`, found by an independent model tester): 300 gets of one value with paused holders each took a lease, and delayed their tenant's other gets by seconds. A get now needs none if it joins a fetch, or if every holder is down (`TestGetThatAddsNoFetchNeedsNoLease`).
- **Regression** (`storage_pause_counts_as_overload`, by the same tester): Two checks took the backlog of a pause for an overload. Four now start one, so only a backlog of about 4 s does (`TestBacklogOfAPauseIsNoOverload`). The tester's script depends too much on the machine's load to be kept.
- **Result:** In 3 runs on a loaded machine, 313 to 468 gets/s were correct, against 153 in one run before. No fetch reached its deadline, and another tenant's slowest reply took 4.0 to 6.2 s. Pauses of 5 s of the gateway, the storage nodes or both failed none of 14,731 gets.
- **Cost:** One more lease per such get (not benchmarked). While every fetch takes over 1 s, at most 32 MiB are in flight.
- **What remains (KB49, KB58):** A reply needs the process to run, so no deadline covers a pause. A refusal also costs CPU time: with 8,000 connections, the script's requests waited up to 8 s for their turn to be read and looked up. Values of up to 32 KiB and bulk gets have no window. The replies after 15 s and the EOFs of KB58 were not reproduced.
- **Tests:** `TestOverloadRefusesGetsEarlyAndKeepsTheThroughput`, `TestFetchWindowRefusesNothingWithoutAnOverload`.
