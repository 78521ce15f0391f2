# `backup_restore_duplicates_title`

- **Found by:** an independent model tester of the tools.
- **Symptom:** A restore recreated a deleted namespace under a title that another had taken since.
- **Cause:** The import of a tenant checks no title.
- **Fix:** The restore gives such a tenant the title `NAME (restored)`, and says so. Duplicates that the backup itself has are kept.
- **Rejected:** An unconditional refusal by the root group. It would fail the restore of a backup of 77eb4b2 with duplicate titles.
- **Second fix:** A rename between that check and the creation still gave a duplicate. From feature level 3 on, the root group refuses the title unless only tenants that had it in the backup have it, which the request names. The restore then reads the catalog again.
  A flag without names would have left the race open for a backup's own duplicates. The command line of 33871786 sends neither, and is served as before.
- **Cost:** One more read of the catalog.
- **Test:** `TestRestoreReplacesOnlyATitleThatWasReusedSinceTheBackup`, `TestRestoreReplacesATitleThatIsTakenDuringTheRestore`, `TestImportSharesATitleOnlyWithTheNamedTenants`.
