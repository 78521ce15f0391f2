# `revoked_admin_token_returns_after_crash`

- **Found by:** An independent model tester of the fix of `declare_lost_refused_after_restart`.
- **Symptom:** After a crash of all nodes and a restart without a quorum, a revoked admin token opened the status and the preview of `declare-lost`.
- **Cause:** That fix left the token check to a replica that had not rejoined. It can lack committed entries, also on an intact disk.
- **Fix:** The gateway forwards only `declare-lost` in that state, and only with the authority's signature. The command line signs the preview too.
- **Rejected:** Asking every reachable voter. The only one with the revocation may be down.
- **Cost:** The status gets 503 in that state, as before that fix. An older command line needs `--yes` there.
- **Test:** `TestDeclareLostWorksAfterEverySurvivorHasRestarted`.
