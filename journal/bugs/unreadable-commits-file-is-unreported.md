# A node that could not read COMMITS counted as healthy

`unreadable_commits_file_is_unreported` was found by an independent model tester (area: storage).

- **Symptom.** After a start with a bad sector under `COMMITS`, a node witnessed no commit, and the status was healthy.
- **Cause.** The failure to open the file was only logged.
- **Fix.** It is a problem in the status until the file opens, which the node tries every 2 s.
- **Failed attempt.** Without those retries, a node that first started on a full XFS filesystem stayed critical until a restart (`full_disk_at_upgrade_disables_witness`, found by an independent model tester of that fix).
- **Cost.** None. The node still serves bodies.
- **Test.** `TestStorageNodeThatCannotOpenItsCommitsIsAProblem`.
