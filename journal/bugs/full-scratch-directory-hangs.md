# A full scratch directory hung every backup command

`full_scratch_directory_hangs` was found by an independent model tester of backup and restore.

- **Symptom.** The commands logged "no space left on device" without end, and ignored SIGTERM.
- **Cause.** Pebble retries a failed flush without limit, while `Flush` and stalled writes wait for it.
- **Fix.** Pebble's first background error ends each wait, with a message that names `--scratch-dir` (`backup/scratch.go`). The index is removed.
- **Cost.** A goroutine per batch.
- **Test.** `TestUnwritableScratchDirectoryFailsWrites`.
