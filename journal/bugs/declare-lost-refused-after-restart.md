# `declare_lost_refused_after_restart`

- **Found by:** An independent model tester of recovery.
- **Symptom:** One of three domains was lost and the other machines restarted. `declare-lost` and the status got 503, and nothing ended the outage.
- **Cause:** A root replica serves the tenant directory only once it has caught up, which needed the declaration. Without the directory, the gateway refused the admin token.
- **Fix:** A gateway without a directory, or without contact for 60 s, forwards a declaration that the authority has signed. The control node checks the token.
  A token that the gateway's own copy lacks is still refused.
- **Rejected:** Serving the directory of a replica that has not caught up. An old disk would then revive revoked tenant tokens.
- **Cost:** None. The status, metrics and profiles still get 503 in that state, because [no replica can vouch for a token](revoked-admin-token-returns-after-crash.md).
- **Test:** `TestDeclareLostWorksAfterEverySurvivorHasRestarted`, `TestAuthenticationIsDelegatedOnlyWithoutContactAndNeverForARevokedToken`.
