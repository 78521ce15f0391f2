# A node that could not read COMMITS counted as healthy

`unreadable_commits_file_is_unreported` was found by an independent model tester (area: storage).

- **Symptom.** After a start with a bad sector under `COMMITS`, a node witnessed no commit, and the status was healthy.
- **Cause.** The failure to open the file was only logged.
- **Fix.** It is a problem in the status until the node starts with a readable file.
- **Cost.** None. The node still serves bodies.
- **Test.** `TestStorageNodeThatCannotOpenItsCommitsIsAProblem`.
