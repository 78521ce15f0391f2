# A correction during an outage is taken for the old jump

`corrected_clocks_continue_jump`, a regression of a fix in [wrong-clocks.md](wrong-clocks.md). Found by an independent model tester of that fix.

- **Symptom:** The control clocks stepped 40 s back, and were corrected during an outage of 5 s. For 10 minutes, keys got 503 in their last 40 s, and the status named the right clocks (against G30).
- **Cause:** The voters show the same time after a correction and a short outage as after a longer outage without one. `continueJump` always assumed the latter.
- **Fix:** If both explanations fit and gateways had contradicted the step, the log marks it as `may_be_corrected`. It then counts 30 s after they withdraw the contradiction. For a step back that none contradicted, the leader assumes the shorter outage.
- **Undone:** A leader also stayed unsynchronized after a step back that it had recorded itself, so that a later correction counted at once. An independent model tester showed that keys then expired up to 39 s early
  (`step_after_clocks_behind_counts_at_once`, `first_ttl_after_outage_expires_early`). Without that, the correction of clocks that started behind waits for 10 minutes, with 503s (`election_delays_clock_correction`).
- **Cost:** One field in the log. Keys get 503 within the step for those 30 s. If the gateways follow a wrong step of up to about 60 s after an election, it counts after 30 s instead of 10 minutes.
  A step forward that no gateway contradicted, or one of over 60 s, still takes 10 minutes or `confirm-time` if it is corrected during a longer outage.
- **Replaced** by [one rule for outages](../clock-outages.md): the gateways choose between the two explanations at once, and `may_be_corrected` is gone.
- **Tests:** `TestCorrectionDuringAnOutageEndsAPendingJump` and `TestCorrectionDuringAnOutageEndsAnUncontradictedStepBack`.
