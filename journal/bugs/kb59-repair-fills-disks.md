# Small nodes counted as full for good

`kb59_repair_fills_disks` was found by an independent model tester (area: storage).

- **Symptom.** `KB59`: after a repair, nodes of 400 MiB stayed full with 35 MiB free.
- **Cause.** Compaction keeps a tenth of the usable space free, but a node was full below a tenth of its capacity.
- **Fix.** That threshold is a twentieth, and audits follow the fall of the free space.
- **Cost.** None above 1,280 MiB, where the threshold is unchanged.
- **Related.** [Overwrites](kb59-overwrites-outpace-collection.md) that use up the free space within seconds.
- **Test.** `TestNodeWithTheSpaceThatCompactionKeepsFreeIsNotFull`.
