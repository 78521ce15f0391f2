# A voter with a full disk was unreported

`full_control_disk_is_unreported` was found by an independent model tester (area: library contracts).

- **Symptom.** The status was healthy, and the permitted stop of another control node stopped the cluster.
- **Cause.** A failed write of the log was only logged, and heartbeats need no disk.
- **Fix.** A control node reports a problem while its last append has failed or has hung for 3 s, or under 1 MiB is free. It exports its free space for the alert ControlDiskFilling.
- **Rejected.** Checking in the integrity monitor, which waits for the log's lock and so hangs with the disk.
- **Cost.** One allocation per sync of the log, and two statfs calls per second.
- **Test.** `TestFailedLogWriteIsReportedUntilOneSucceeds`.
