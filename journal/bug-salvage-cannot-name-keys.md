# A salvage cannot name a key of which nothing is readable

`salvage_cannot_name_keys`. Found by an independent model tester of the operating procedures.

**Symptom.** Every voter lost the only table with the heads and references of 100 keys, and no log had their puts. `lost-keys.jsonl` listed none of them.

**No fix is possible.** Only heads, references and log entries contain a key's name; storage nodes have hashes, and gateways only caches.
Two clusters that stored the same values under different names inside that table's bounds leave the same readable bytes, so no program can list the names.
Another copy of each name would only move the case to the loss of that copy too. The salvage does print the range and require `--accept-loss`.
