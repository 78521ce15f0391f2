# `continued_import_repeats_unsaved_puts`

- **Found by:** an independent model tester of the clients and tools.
- **Symptom:** An import's terminal closed, and a client deleted some imported keys. The continued import put them again.
- **Cause:** SIGHUP ended the process without saving the checkpoint, which was up to 1 s old.
- **Fix:** SIGHUP cancels every command as SIGTERM does, unless `nohup` ignores it. Nodes still ignore it.
  For SIGKILL, the import also appends its state to the checkpoint after each key, without a sync. With SIGKILL in the script, 20 of 20 deleted keys returned before that, and none after.
- **Limit:** This still repeated the puts in flight, those behind them, and a second's puts after a power loss. A [write-ahead log](../transfer-checkpoint.md) has replaced it.
- **Cost** (not benchmarked): One `write` per key. After SIGKILL, 77eb4b2 cannot read the checkpoint, and starts from the beginning.
- **Test:** `TestHangupCancelsTheCommandUnlessItIsIgnored`, `TestKilledRunLeavesOnlyItsPutsInFlightInDoubt`.
