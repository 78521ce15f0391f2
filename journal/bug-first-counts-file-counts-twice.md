# `first_counts_file_counts_twice` (open)

- **Found by:** the [fix for old copies of the file](bug-old-counts-file-counts-twice.md), as its limit.
- **Symptom:** A gateway's counts file was copied before its first acknowledged report, and later put back during the same boot. 10 gets were billed as 20.
- **Cause:** Such a file names no report, so the leader cannot tell whether the last one in its totals is from before or after the copy.
- **Options, not built:** Dropping such counts would lose them after a plain kill, which is far more likely than a replaced file in `/run`. An empty report at the start only shortens the interval.
- **Test:** The script, which is expected to fail.
