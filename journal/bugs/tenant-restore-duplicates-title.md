# `tenant_restore_duplicates_title`

- **Found by:** an independent model tester of [the fix for renames](concurrent-renames.md).
- **Symptom:** `tenant restore`, and `tenant create` with another namespace's title as the name, gave two namespaces one title.
- **Cause:** The check covered only explicit titles.
- **Fix:** It takes the title that the tenant would have after a creation, update or restore.
- **Cost:** These commands get 409 until the other title is changed.
- **Tests:** `TestRestoreAndDefaultTitlesDuplicateNoTitle`.
