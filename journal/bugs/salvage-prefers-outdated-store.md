# The salvage's last resort depended on the order of the directories

`salvage_prefers_outdated_store`. Found by an independent model tester of [that last resort](salvage-refused-without-applied-index.md).

**Symptom.** No store had a readable applied index, and the first directory was of a voter that had missed 1,000 puts. These keys got 404 and were not listed, although two stores had them.

**Cause.** The salvage took the first such store.

**Fix.** It takes that of the node with the highest saved commit index, and then the newest log.

**Remaining.** Two logs can be equal while a follower's store lacks the last entries. `--exclude` selects the other store.

**Cost.** None.

**Test.** `TestLastResortIsTheStoreOfTheNewestLog`.
