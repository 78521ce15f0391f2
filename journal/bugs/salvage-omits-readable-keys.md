# A salvage omitted lost keys whose names were readable

`salvage_omits_readable_keys`. Found by a model's check of [the argument](salvage-cannot-name-keys.md) that no fix was possible: a search of the data directories found all 100 names in every log.

**Symptom.** 100 keys got 404 after a salvage, and `lost-keys.jsonl` listed none of them.

**Cause.** Names came only from the sources of values. Log entries before a gap or an earlier salvage, and stores that no log continues, were not read.

**Fix.** They now name each key whose head is unknown, unless its range has moved or its tenant was purged (`consensus/salvage/names.go`).

An independent model tester found that stores with a damaged MANIFEST were still omitted (`salvage_omits_keys_behind_damaged_manifest`). All their table files now name keys too.

**Cost.** One scan of each skipped store, only if heads are unknown. The list may name a key that was deleted after such a source was written, as it already could from a hidden record.

**Test.** `TestSalvageNamesLostKeysFromEntriesAndStoresThatItCannotUse`.
