# A node with one free inode passed its probe

`write_probe_causes_endless_moves` was found by an independent model tester who reviewed the fixes of the status and the scheduler.

- **Symptom.** Groups moved onto it and off it without end.
- **Cause.** The probe for `unwritable_node_never_replaced` needed one inode, and a new segment needs two.
- **Fix.** The probe writes 16 files with up to 32 MiB. After each recurrence that the free bytes do not explain, the node waits 4 times as long for it, up to an hour.
- **Cost.** After repeated faults, a repaired node stays full for up to an hour, or until a restart.
- **Test.** `TestProbeFailsWithAFewFreeInodes`, `TestRecurringFaultDelaysTheProbe`.
