# A verification promised the repair of a key list

- **Found by:** an independent model tester of the tools, as a lead.
- **Symptom:** `backup verify` called a damaged key list a value that the next backup repairs. After that backup, the older ones that share the list still failed.
- **Cause:** A key list is named by its hash, and describes the keys of an earlier time. The cluster can supply it again only while none of them has changed.
- **Fix:** The message and the manual say so. The list has one copy, like a value, so nothing else in the repository can rebuild it. New backups do not depend on a damaged list.
- **Cost:** None.
- **Test:** `TestVerificationPromisesNoRepairOfAChangedKeyList`.
