# `unconfirmed_history_blocks_admin_revocation`

- **Found by:** An independent model tester of [the fix that caused it](bug-newest-disks-leave-old-tenants.md).
- **Symptom:** All control nodes restarted while no storage node ran. The revocation of an admin token got 503, while that token could change settings. It ends when a storage node starts.
- **Cause:** No token changes until storage nodes have confirmed the history.
- **Open:** A revocation raises the directory's version. On restored disks, that can hide a revocation on the newest ones from the gateways, which is the worse bug: it is silent, and this one is refused. No other fix was built.
- **Test:** The script, which is expected to fail.
