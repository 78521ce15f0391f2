# A node that could not read counted as healthy

`unreadable_node_counts_as_healthy` began as a lead of an independent model tester (area: storage).

- **Symptom.** 15 s after every read of a node had begun to fail, the status was healthy, although none of its copies could be served. Reads that hang left no trace at all.
- **Cause.** Repair replaced each unreadable copy on the same disk, and the replacement counted without being read. The copies that nobody had asked for counted too.
- **Fix.** After a read that fails, or a second in which none finishes, the node reads up to 16 random copies, or its marker file if it has none. Until one of them is read within 5 s, it reports a problem, and from 30 s on a failed disk.
- **Rejected.** Reading back each replacement, which would repair the same copies without end. Counting errors, which cannot tell a bad sector that is requested often from a failed disk.
- **Cost.** Two atomic additions per read. A node that gets no read finds the fault only at its next scrub.
- **Test.** `TestNodeWhoseReadsFailIsFailedAlthoughRepairReplacesItsCopies`, `TestNodeWhoseReadsStallIsFailedUntilOneIsTimely`, `TestBadSectorDoesNotFailANode`.
