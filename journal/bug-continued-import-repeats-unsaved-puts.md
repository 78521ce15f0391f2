# `continued_import_repeats_unsaved_puts`

- **Found by:** an independent model tester of the clients and tools.
- **Symptom:** An import's terminal closed, and a client deleted some imported keys. The continued import put them again.
- **Cause:** SIGHUP ended the process without saving the checkpoint, which was up to 1 s old.
- **Fix:** SIGHUP cancels every command as SIGTERM does, unless `nohup` ignores it. Nodes still ignore it.
- **Limit:** After SIGKILL, the puts of the last second are repeated. The first run never reported them, so the second run's put is a new write that the user asked for.
- **Cost:** None.
- **Test:** `TestHangupCancelsTheCommandUnlessItIsIgnored`.
