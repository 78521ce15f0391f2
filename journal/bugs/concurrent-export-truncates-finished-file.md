# `concurrent_export_truncates_finished_file`

- **Found by:** an independent model tester of the clients and tools, who widened the race with `strace`.
- **Symptom:** An export exited with 0, and a second export to the same path then truncated its file.
- **Cause:** The second opened `PATH.partial` before the first renamed it, and got the lock afterwards.
- **Fix:** After the lock, the file must still have its name, or it is opened again. This holds for every lock file.
- **Cost:** Two `stat` calls per lock.
- **Test:** `TestLockDoesNotReturnAFileThatItsHolderRenamed`.
