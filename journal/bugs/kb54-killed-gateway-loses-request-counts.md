# KB54: `kb54_killed_gateway_loses_request_counts`

- **Found by:** the design of [metering](../metering.md), as its limit.
- **Symptom:** A killed gateway lost up to 6 s of billing counts, and those of a whole outage if the root group had no leader. Tenants were billed too little, never too much.
- **Cause:** The counts were only in the process's memory, and a gateway replies before it has reported the request.
- **Fix:** The counters and the unacknowledged report are in a mapped file in `$RUNTIME_DIRECTORY`, which the systemd unit keeps across restarts. The next process reports the counters as its own.
  It first repeats the report under the old incarnation. The root leader adds that only if the node's last report is an earlier one of that incarnation, or of the one before it; otherwise it cannot recognize a repetition, and drops it.
  A file of another boot is discarded, because a power loss can bring back counts that were reported. The state machine is unchanged.
- **Result:** Six tenants read continually during 30 kills and stops of the gateway, 12 of them while all control nodes were paused. Before, about 60% of 54,000 reads were lost. Now the totals were exact in 4 of 4 runs.
- **Failed attempts:** Without the previous incarnation, a process's first report was dropped, and with it all that the process had inherited: up to 5% of a tenant's reads.
  While the scan of the slots also cleared them, 1 run of 3 lost one report, probably to a kill during that scan.
- **Rejected:** A reply only after the count's commit would stop gets while only the root group lacks a majority. A mapped file on a disk would let that disk stall gets, and one in `/dev/shm` would never be removed.
- **What remains:** A crashed or lost machine, and a gateway without the directory, lose what they lost before. A kill also loses counts that are moving into a report, those of tenants that evicted each other from a slot,
  and those beyond a report's 50,000 rows. Below feature level 2, the unacknowledged report is dropped.
- **Designs for that, reasoned and not built:** Storing the report before the slots are cleared needs a mark in each slot, so that the next process subtracts each row once, and a slot has no free byte.
  `Add` writes the checksum and the row separately, so a kill between them discards that slot too; that needs two copies per slot. Evicted rows need a table in the file that can grow.
  Waiting for a locked file would delay every start beside a process that still runs, and any timeout leaves the case open.
- **Later:** [Those designs were built](counts-lost-or-repeated-at-a-kill.md).
- **Cost** (not benchmarked): 7 MiB of tmpfs per gateway. A request does the same work. Operators must copy the unit again.
- **Test:** `TestNextProcessReportsTheCountsOfKilledOnesOnce`, `TestInheritedRequestReportCountsOnce`. The script now sets the directory; `kb54_machine_crash_loses_request_counts` does not, and is expected to fail.
