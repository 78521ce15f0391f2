# `declare_lost_refused_after_restart`

- **Found by:** An independent model tester of recovery.
- **Symptom:** One of three domains was lost and the other machines restarted. `declare-lost` and the status got 503, and nothing ended the outage.
- **Cause:** A root replica serves the tenant directory only once it has caught up, which needed the declaration. Without the directory, the gateway refused the admin token.
- **Fix:** A gateway without a directory, or without contact for 60 s, forwards these two routes unchecked, 16 requests at a time. The control node already checked the token, and the declaration's signature.
  A token that the gateway's own copy lacks is still refused.
- **Rejected:** Serving the directory of a replica that has not caught up. An old disk would then revive revoked tenant tokens.
- **Cost:** In that state, a restored control disk can show the status to an admin token that was revoked after its backup. Metrics and profiles still get 503.
- **Test:** `TestDeclareLostWorksAfterEverySurvivorHasRestarted`, `TestOnlyFewRequestsAreDelegatedAndNoneWithARevokedToken`.
