# `backup_restore_duplicates_title`

- **Found by:** an independent model tester of the tools.
- **Symptom:** A restore recreated a deleted namespace under a title that another had taken since.
- **Cause:** The import of a tenant checks no title.
- **Fix:** The restore gives such a tenant the title `NAME (restored)`, and says so. Duplicates that the backup itself has are kept.
- **Rejected:** A refusal by the root group. It would fail the restore of a backup of 77eb4b2 with duplicate titles.
- **Limit:** A rename to that title between the check and the creation still gives a duplicate.
- **Cost:** None.
- **Test:** `TestRestoreReplacesOnlyATitleThatWasReusedSinceTheBackup`.
