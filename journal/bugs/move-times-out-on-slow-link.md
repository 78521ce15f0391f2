# A range with long keys never moved over a slow link

`move_times_out_on_slow_link` came from a search for other cases of [`repair_fetches_time_out_forever`](repair-fetches-time-out-forever.md).

- **Symptom.** With 6 Mbit/s per control node, every move of 800 keys with 2 KiB of key and metadata was canceled.
- **Cause.** A chunk of 512 KiB had 500 ms for its export, its verification and its import. Each retry sent it again.
- **Fix.** An export does not time out while it is arriving. The requests that carry a chunk get 1 s more per 16 KiB, because the caller sees no progress of its replication. A chunk of heads or stored results ends at 128 KiB. The change log keeps 512 KiB, because it must be copied faster than it grows.
- **Failed attempts.** Longer timeouts alone passed 1 of 6 runs: the large entries caused elections, and arrived with a time that was over 5 s old, which the target refuses. Smaller chunks with 1 s per 64 KiB passed 11 of 14. The fix passed 45 of 47 on a busy machine; the logs of the other two runs were not kept.
- **Cost.** A paused leader delays a chunk by up to 8 s more. Long keys and stored results take up to four times as many chunks.
- **Limits.** A chunk must still reach the target within 5 s of its export, in [one of 4 attempts](paused-target-leader-cancels-move.md). One placement group's references in one index group travel in one response of at most 64 MiB, or 1.8 million bodies.
  With the smallest default of 256 placement groups, that takes 477 million bodies in one index group, and `placement-groups double` halves it.
  An export whose connection is silent for 500 ms is requested again, behind the abandoned response. It recovers from one pause, but pauses that recur faster than a chunk arrives cancel the move after 10 s.
- **Test.** `TestChunksOfLongKeysFitASlowLink`, `TestArrivingResponseOfALeaderOutlastsTheAttemptTimeout`.

## Rare failures of the script

The script's link was at fault in the failures that were examined. Its queue of 37,500 bytes dropped every offloaded TCP packet of 64 KiB. A BBR connection that built such packets then sent one segment per 200 ms, so a chunk missed its 5 s.
With a 2 s pause of the root leader, 3 of 42 moves stalled for over 80 s in that state. With `gso_max_segs 1`, which the script now sets, all 63 ended within 28 s, and 77eb4b2 still fails.
The measurements above were made with the faulty link.
