# A restore refused the saved settings

- **Found by:** an independent model tester of the tools, as a lead.
- **Symptom:** The backup of a cluster that was initialized with `--reconcile-interval 500ms` could not be restored into a new cluster.
- **Cause:** `init` accepts durations that a change of the settings refuses.
- **Fix:** The restore uses the nearest accepted duration. A stricter `init` would not help existing clusters. Also, `restore --tenant` with an unknown name now exits with 3, as documented.
- **Cost:** None.
- **Test:** `TestRestoreLimitsSettingsToWhatTheClusterAccepts`, `TestRestoreOfAnUnknownTenantIsNotFound`.
