# KB40: `io_submit` on a stalled disk (not reproduced)

- **Found by:** an audit, from reading. `io_submit` runs on a storage node's event loop, and could block it if the filesystem has to read metadata first. `prepareAsyncReads` was added against that, and XFS had not been run.
- **Attempt:** An independent model tester of disks and recovery tried twice on XFS with a stalled disk, and saw no pause. Nothing was changed.
