# A node that could not write was never replaced

`unwritable_node_never_replaced` was found by an independent model tester (area: storage).

- **Symptom.** Without inodes or permission, or on a frozen filesystem, a node stayed up, and new values kept 2 copies.
- **Cause.** Only EIO, EROFS and the free bytes of statfs reached the root group.
- **Fix.** After ENOSPC or EDQUOT a node reports no free space. After 30 s of other errors, or without a finished write, it reports a failed disk. Both name the cause, and end when a probe or the pending write succeeds.
- **Rejected.** Taking the store out of service, with which a transient fault would need a restart.
- **Cost.** Two atomic additions per batch, and up to one probe per second after an error.
- **Test.** `TestNodeWhoseWritesFailIsFullOrFailedUntilAProbeSucceeds`, `TestNodeWhoseWriteHangsIsFailedUntilItFinishes`.
