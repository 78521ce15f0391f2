# `restore_skips_unnoticed_damage`

- **Found by:** an independent model tester of the fixes to backup and import.
- **Symptom:** Every copy of a value was damaged, and no node had read it since. `restore --overwrite` exited with 0, and the key got 503.
- **Cause:** An equal key was put again only if the cluster listed its body as missing.
- **Fix:** With `--overwrite`, the restore has the storage nodes hash each equal key's copies, through `/locate`, and puts the keys without an intact one.
- **Rejected:** Putting all equal keys, which gives each a new version and repeats all of an interrupted restore.
- **Cost:** One request and three disk reads per equal key, with `--overwrite` only.
- **Test:** `TestOverwritePutsAnEqualKeyWithoutAnIntactCopy`.
