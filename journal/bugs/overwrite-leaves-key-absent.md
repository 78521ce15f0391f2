# `restore --overwrite` left saved keys absent

`overwrite_leaves_key_absent` was found by an independent model tester of backup and restore.

- **Symptom.** Keys that expired between the listing and the put stayed absent, and were counted as different and kept.
- **Cause.** Every 412 of a put with `If-Match` counted as a later write, but an absent key also gives 412.
- **Fix.** After that 412, the put is repeated with `If-None-Match: *`.
- **Cost.** One more put for each key that changes during the restore.
- **Test.** `TestOverwriteRestoresAKeyThatExpiresAfterTheListing`.
