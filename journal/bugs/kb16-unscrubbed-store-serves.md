# KB16: a store of 0.1.0 served before its first scrub

- **Found by:** an audit, from reading.
- **Symptom:** A leader that had lost tables under 0.1.0 gave 404 or old values after the upgrade, until the first scrub ended.
- **Cause:** Such a store has no evidence of the loss, and a leader refused requests only after a conflict of digests.
- **Fix:** A store that no majority has scrubbed since 0.1.0 counts as disputed until an independent voter has its digest. A disputed leader's scrub is not limited to 32 MiB/s, and is repeated after 10 minutes.
- **Cost:** The outage of the upgrade from 0.1.0 is longer by one scan of each group. If one of 3 voters is down and another needs a snapshot, it lasts until the first returns.
- **Test:** `TestStoreWithoutLengthFilesCountsAsDivergedUntilAVoterConfirmsIt` fails without the fix.
