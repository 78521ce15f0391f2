# A failed write of HISTORY stalled repair without a report

`history_write_error_stalls_repair` and `status_wait_succeeds_with_dead_disk` were found by an independent model tester (area: storage).

- **Symptom.** With a bad sector under one node's `HISTORY`, the drain of another node never ended, and the status named neither the node nor its disk. A node whose whole filesystem had failed stayed healthy while it got no put.
- **Cause.** A node finishes no pass until it has saved its history point. Errors of that file and of `COMMITS` were only logged.
- **Fix.** An I/O error of either file takes the disk out of service, as that of a segment does, so the node is replaced. Any failed save of `HISTORY` is a problem in the status until one succeeds.
- **Rejected.** Failing the disk for a lack of space, which would make every full node of a copy-on-write filesystem dead.
- **Cost.** After a transient I/O error of these files, the node needs a restart. A bad sector under them keeps it dead until the disk is replaced.
- **Test.** `TestFailedSaveOfTheHistoryIsAProblemAndAnIOErrorFailsTheDisk`.
