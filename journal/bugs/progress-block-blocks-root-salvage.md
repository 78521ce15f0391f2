# One block of progress records made the root group unsalvageable after a crash

`progress_block_blocks_root_salvage`. Left open by [an earlier fix](root-salvage-refused-after-crash.md), and then shown on real processes.

**Symptom.** After SIGKILL, with one block of the placement groups' progress damaged on every voter, `salvage` refused with "the cluster map is incomplete".

**Cause.** The commands of the map read the progress, so no entry was replayed, and each made the header unknown.

**Fix.** The replay treats members with unknown progress as not reconciled. An entry may then release a previous member at another time, or a later one may be refused for its epoch, so the salvage reports a loss.
That is like a loss of entries: the salvage's own entry issues every record again, and storage nodes report their unassigned copies before they delete.
Such a replay does not count toward a later store, which must establish the map by itself.

**Cost.** The result needs `--accept-loss`.

**Tests.** `TestSalvageReplaysTheMapWithoutProgress`; `TestSalvageNeedsTheMapButNoProgressOrCurrentTenant` guards the last rule.
