# A snapshot never finished over a slow link

This was found by reading, in a search for the cause of `repair_fetches_time_out_forever` elsewhere, and shown in the consensus simulator only.

- **Symptom.** With 3 s per chunk, which is a link of 2.8 Mbit/s, an empty replica had not caught up after 10 minutes.
- **Cause.** An unacknowledged chunk was sent again every second. The duplicates delayed each chunk more than the last, until the transfer timed out and restarted.
- **Fix.** The wait before a repetition doubles, and starts at twice the time of the previous chunk.
- **Cost.** After a slow chunk, a lost one is repeated after up to 10 s.
- **Test.** `TestSnapshotFinishesOverASlowLink`.
