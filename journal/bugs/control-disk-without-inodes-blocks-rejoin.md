# `control_disk_without_inodes_blocks_rejoin`

- **Found by:** an independent model tester of disk faults.
- **Symptom:** One of 3 control nodes had no free inode. `status --wait` succeeded, another node restarted and could not rejoin, and the status named only that one.
- **Cause:** A node must save a restarted peer's incarnation in a new file before it admits it. [The report of a full disk](full-control-disk-is-unreported.md) looked only at the log and at free bytes.
- **Fix:** Twice a second, a control node writes one byte to an unnamed file. A lack of inodes, space, quota or permission is that node's problem, so `status --wait` fails before the restart.
- **Rejected:** Overwriting the incarnations in place, on paper. All nodes save at the same moment, so one power loss could tear the file in several domains. A node without inodes also cannot flush its stores.
- **Cost:** Three system calls per check, and no sync. A filesystem without `O_TMPFILE` is not checked.
- **Test:** `TestControlNodeWithoutInodesIsReportedUntilItHasSome`.
