# A salvage cannot name a key of which nothing is readable

`salvage_cannot_name_keys`. Found by an independent model tester of the operating procedures.

**Symptom.** Every voter lost the only table with the heads and references of 100 keys, and no log had their puts. `lost-keys.jsonl` listed none of them.

**Attempt.** The first script did leave the puts in the logs, and [that case is fixed](salvage-omits-readable-keys.md). It now restarts the voters until the logs have dropped them.
A search of every file in every node's data directory then found none of the names, in 3 of 3 runs.

**No fix is possible for that.** Only heads, references and log entries contain a key's name; storage nodes have hashes, and gateways only caches.
Two clusters that stored the same values under different names inside that table's bounds leave the same readable bytes, so no program can list the names.
Another copy of each name would only move the case to the loss of that copy too. The salvage does print the range and require `--accept-loss`.

Remnants may name a few such keys by chance, and are not read: the bounds of tables and blocks, frames of recycled log files, and a leader's log archive.
