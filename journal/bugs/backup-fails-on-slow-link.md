# `backup_fails_on_slow_link`

- **Found by:** an independent model tester of the clients and tools.
- **Symptom:** On a link of 2 to 20 Mbit/s, `backup create` failed with "no progress for 15s" within its first 60 keys.
- **Cause:** 1,024 concurrent gets starved each other. [The fix for import, export and restore](slow-link-transfer.md) had missed the backup.
- **Fix:** Its gets pass through the same `pipeline.Window`.
- **Cost:** A backup starts with 16 KiB in flight, which doubles per round trip.
- **Test:** `TestBackupStartsWithOneLargeGet`.
