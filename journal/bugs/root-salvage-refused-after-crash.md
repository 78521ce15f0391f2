# One block of tenants made the root group unsalvageable after a crash

`root_salvage_refused_after_crash`. Found by an independent model tester of the salvage.

**Symptom.** After SIGKILL, with one block of tenants damaged on every voter, `salvage` refused with "the cluster map is incomplete", although the map's blocks and the logs were intact.

**Cause.** While any key was unknown, no entry was replayed, and each made the header unknown. After a crash the log has entries beyond the store.

**Fix.** The commands of the map read no tenant. Once the map, its progress and the move record are known, every entry is applied. The records that it writes still count as unknown, so a later store replaces them,
and a tenant that such an entry changed loses its tokens and is reported.

**Cost.** Those tenants need new tokens. Damaged progress records [were handled later](progress-block-blocks-root-salvage.md).

**Test.** `TestSalvageReplaysTheMapWithoutATenant`.
