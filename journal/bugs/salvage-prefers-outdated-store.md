# The salvage's last resort depended on the order of the directories

`salvage_prefers_outdated_store`. Found by an independent model tester of [that last resort](salvage-refused-without-applied-index.md).

**Symptom.** No store had a readable applied index, and the first directory was of a voter that had missed 1,000 puts. These keys got 404 and were not listed, although two stores had them.

**Cause.** The salvage took the first such store.

**Fix.** It takes that of the node with the highest saved commit index, and then the newest log.

**Equal logs.** Two logs can be equal while one store lacks the last entries, because a store has no log of its own and a crash loses its memtables. The salvage then refuses, names the stores,
and needs `--exclude` for all but one (`TestLastResortsWithEqualLogsNeedAnExclusion`). This also happens after a clean stop of all voters, where any choice is right.

**Cost.** None.

**Test.** `TestLastResortIsTheStoreOfTheNewestLog`.
