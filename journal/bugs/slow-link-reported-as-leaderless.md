# `slow_link_reported_as_leaderless`

- **Found by:** An independent model tester of the storage layer and the control disks.
- **Symptom:** An index leader with a round trip of 330 ms to the root leader served every put, but the status was critical and said that its group had no leader.
- **Cause:** Each attempt to read a group's statistics had 300 ms, so that a paused leader leaves time to find its successor.
- **Fix:** If those attempts fail, every replica is asked once, at the same time, with 1.2 s. `node remove` and `declare-lost` use the same function.
- **Rejected:** Longer attempts, which would delay the status of every leaderless group by 2.4 s.
- **Cost:** While a group has no leader and one of its replicas is silent, the status and those commands take 1.2 s longer.
- **Test:** `TestStatusFindsALeaderBehindASlowLink`.
