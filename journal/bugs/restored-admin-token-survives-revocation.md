# `restored_admin_token_survives_revocation`

- **Found by:** an independent model tester of backups.
- **Symptom:** After two restores with `--admin-tokens`, a revoked token still worked.
- **Cause:** The import recognized a token only by its id, which it changes on a collision. So one hash had two ids.
- **Fix:** The import recognizes the hash. From feature level 2 on, a revocation removes every id of its hash, which covers existing duplicates.
- **Cost:** None.
- **Tests:** `TestImportStoresNoTokenUnderASecondID`, `TestRevocationRemovesEveryIDOfAToken`.
