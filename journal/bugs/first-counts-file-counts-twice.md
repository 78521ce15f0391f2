# `first_counts_file_counts_twice`

- **Found by:** the [fix for old copies of the file](old-counts-file-counts-twice.md), as its limit.
- **Symptom:** A gateway's counts file was copied before its first acknowledged report, and later put back during the same boot. 10 gets were billed as 20.
- **Cause:** Such a file names no report, so the leader could not tell whether the last one in its totals was from before or after the copy.
- **Fix:** Each report has its process's start: a hash of the boot id, and the monotonic clock. From feature level 2 on, the totals store it with the node's last report. The file has the start of the process that created it.
  The leader drops counts adopted from such a file if that process, or a later one of the same boot, has a report that the file lacks. A gateway needs nothing from the root group to create the file.
- **A second bug with this cause:** If a kill left a new file's first report unacknowledged, the leader dropped it whenever the node had an earlier report, and could then drop later inherited ones too.
  After 4 kills that began with a new file, the totals had 40 of 50 gets before the fix, and 10 of 50 with only the fix above (one run each, with random delays). After a kill with all control nodes paused, both had 0 of 10.
  The leader now adds that report if the last one is from an earlier process of the same boot. Both cases were then exact in 2 of 2 runs.
- **Rejected, not built:** Dropping all such counts would lose them after a plain kill. An empty report at the start only shortens the interval. A registration's epoch is unknown while the root group is down.
  A random file id would miss a copy that is put back after another new file has reported.
- **Limit:** Starts in different boots have no order. So a kill that leaves the first report after a reboot unacknowledged still loses it, and further kills before a report is added can lose more; adding it could bill twice if the node had run on another machine in between.
  The same holds if the last report is from below level 2, and a copy then still counts twice.
- **Cost:** About 20 bytes per report, in the root log too. The dropped report of a copy also has the new process's first counts. A new file's counts are also dropped if a process without that file has reported in between.
- **Test:** The script, `new_counts_file_counts_once`, `TestAdoptedCountsWithoutAPreviousSequenceHaveTheFileStart`, `TestCountsFromACopyOfANewFileAreAddedOnce`, `TestInheritedFirstReportOfANewFileCountsOnce`, `TestProcessStartIsLoggedOnlyAtFeatureLevel2`.
