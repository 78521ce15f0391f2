# A restore counted restored keys as different

- **Found by:** an independent model tester of the tools.
- **Symptom:** Of two overlapping restores, one reported 2,979 of 3,000 keys as "different and kept". All were equal. Consecutive restores of 124 keys with varied metadata, content types and expiries counted correctly.
- **Cause:** Every put that failed its condition counted as different, also if it lost to the same put of another restore.
- **Fix:** After a failed condition, the restore lists the key and compares it.
- **Cost:** One list request per such key.
- **Test:** `TestRestoreCountsAnEqualConcurrentPutAsUnchanged`.
