# `deadline_after_downtime`

- **Found by:** an independent model tester of the index.
- **Symptom:** After 45 s without a leader, a new `X-Write-Deadline` served one put, and the next got 409 `deadline_expired`.
- **Cause:** The deadline came from a sample before the outage, and was over 30 s ahead of the next sample.
- **Fix:** A deadline omits a group whose sample is older than 10 s, and a gateway refreshes each sample after 5 s.
- **Rejected:** Omitting alone, because the deadlines of an idle gateway would cover no group. Fetching samples in the request, because a get would wait for an unrelated group.
- **Cost:** Each gateway sends an idle index group one empty request per 5 s, and 4 per second while it has no leader.
- **Tests:** `TestOldSampleIsNotExtrapolated`, `TestRefreshLetsADeadlineCoverAnUnusedGroup`.
