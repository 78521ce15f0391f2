# `admin_result_blocks_root_salvage`

- **Found by:** an independent model tester of [the fix](admin-change-applies-twice.md) that caused it.
- **Symptom:** `control salvage` of the root group refused correct stores as contradictory, if an admin change lay between their log indexes.
- **Cause:** An entry that the salvage cannot apply makes the records that it writes unknown. The new request results were not among them.
- **Fix:** Each such entry makes all results unknown, so a later store supplies them.
- **Cost:** None.
- **Tests:** `TestSkippedEntryMakesRequestResultsUnknown`.
