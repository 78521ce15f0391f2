# A corrupt copy counted again after a crash

`kb12_corrupt_copy_counts_again` was found by an independent model tester (area: storage).

- **Symptom.** The second case of `KB12`: 46 of 50 copies that were found corrupt counted after a restart, and no pass replaced them.
- **Cause.** The finding was only in memory, and a start indexes footers without reading bodies. Unreadable copies had the same fault.
- **Fix.** The store creates an empty `<file id>.damaged` file, and a start verifies the copies of each marked file. The pause between scrubs also continues across restarts, which could postpone a scrub without end.
- **Rejected.** Invalidating the footer, which writes to a file that may be failing, and does not cover large bodies.
- **Cost.** One directory fsync per damaged file, and one read of it at the next start.
- **Test.** `TestCorruptCopyDoesNotCountAfterAPowerLoss`, `TestRestartsDoNotPostponeTheScrub`, `TestUnreadableCopyCountsAfterARestartOnlyIfItIsReadable`.
