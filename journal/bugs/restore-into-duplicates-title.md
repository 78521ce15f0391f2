# `restore_into_duplicates_title`

- **Found by:** an independent model tester of the fixes to the tools. [An earlier fix](backup-restore-duplicates-title.md) missed this case.
- **Symptom:** `restore --into staging` gave the new tenant the title `staging`, which another had since before the backup.
- **Cause:** Each title that its tenant had in the backup counted as a duplicate of the backup, but `--into` makes a new title. The replacement `NAME (restored)` was not checked either.
- **Fix:** With `--into`, every current title counts as taken. The replacement is numbered until no current or restored tenant has it.
- **Cost:** None.
- **Test:** `TestRestoreIntoANewTenantSelectsAnUnusedTitle`, `TestReplacedTitleDiffersFromThoseOfOtherRestoredTenants`.
