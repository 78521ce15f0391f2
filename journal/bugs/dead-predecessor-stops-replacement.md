# `dead_predecessor_stops_replacement`

- **Found by:** An independent model tester of the consensus layer.
- **Symptom:** The only process of a control node exited with status 6.
- **Cause:** Its predecessor had restarted inside a partition, and so had the higher generation. Without a recent heartbeat, any newer incarnation at another address counted as a replacement.
- **Fix:** An incarnation that has restarted at an address which it had before this process took its own is a predecessor. The process then starts again with a higher generation, unless the predecessor answers.
- **Failed attempts:** Requiring a lower `address_generation`. A replacement on an empty directory can have the same one, 1.
- **Cost:** None.
- **Test:** `TestDeadPredecessorDoesNotStopReplacement`.
