# Repair discarded transfers that were progressing

`repair_fetches_time_out_forever` and `small_bodies_never_repaired_from_slow_disk` were found by an independent model tester (area: repair).

- **Symptom.** A link of 250 Mbit/s carried 8.1 GB and restored 1 of 80 bodies. From disks with 5 ms per read, 657 of 55,000 small bodies were restored.
- **Cause.** A fetch had a fixed timeout. The source sent the late response regardless, and the retry was the same request.
- **Fix.** A fetch, a reference list, a map and the tenant directory time out only if their connection is silent, or has answered a later call (`rpc.Method.Transfer`).
  A source answers with what it has read after 500 ms. A live source that still misses its timeout gets twice as long, up to 16 times.
  The scripts now finish in 68 s with 2.1 GB, and in 23 s without a failed fetch.
- **Rejected.** Counting any input as progress, because other calls would then keep the call of a stuck handler alive.
- **Cost.** A peer that stops in the middle of a response is abandoned up to 3 s later.
- **Test.** `TestArrivingResponseIsNeitherDiscardedNorRequestedAgain`, `TestTransferToAStuckHandlerTimesOutOnABusyConnection`, `TestRepairFinishesFromSlowDisks`.
