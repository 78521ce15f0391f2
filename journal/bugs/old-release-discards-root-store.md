# `old_release_discards_root_store`

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** At feature level 2, control nodes that were started once with 77eb4b2 set their root stores aside as damaged, and only then exited. The cluster answered 503 until the group was salvaged.
- **Cause:** Our regression. The results of admin changes are a new kind of checked record, and 77eb4b2 compares the checksum of the kinds that it knows before it looks for unknown ones. The format's rule, to raise the marker's version first, had not been followed.
- **Fix:** A control node raises `consensus.json` to version 3 as soon as its map has feature level 2. A failed write is repeated with the next map, so a full disk stops no node.
- **Rejected:** Leaving the results out of the checksum. That protects only against this one addition, and the stores that already have such a checksum would need a second rule.
- **Cost:** One file write. Until that level, a node can still return to 77eb4b2.
- **Tests:** `TestControlDirectoryRefusesThePreviousReleaseAtFeatureLevel2`. The script was removed once no running node could be older than 33871786.
