# `kb42_clock_jump_refuses_certificates` (KB42)

- **Found by:** an audit, as a contradiction of "a wrong clock never blocks writes" (G30).
- **Symptom:** After the control nodes' clocks had jumped 3 years ahead, a restarted gateway could not connect, and puts were refused.
- **Cause:** TLS verified certificates by the wall clock, by which all of them had expired.
- **Fix:** While the wall clock is past the node's own certificate, the node verifies by the time of its start plus its monotonic clock. Certificates still expire by that time.
- **No fix exists** for `kb42_start_with_clock_past_certificates`. A node that starts with such a clock has the same inputs as one whose certificates have expired, and must then refuse its peers (O45).
  Take two runs with the same disks and the same reading of the node's clock. In the first, the clock is 3 years ahead and the peers are right. In the second, the clock is right, the node was down for 3 years,
  and its peers hold expired keys and have clocks that are 3 years behind. The node receives the same bytes in both, so it accepts or refuses both, and O45 requires it to refuse the second.
  A stored time, the group's log and the [gateways' clocks](../clock-outages.md) are equal in both runs too. Only an authenticated time source outside the cluster distinguishes them, which is what corrects the clock.
  No data changes meanwhile. One such node counts as down; a majority of voters blocks writes until the clocks are corrected.
- **Cost:** A process that was suspended across the end of its own certificate accepts expired ones for as long as it was suspended.
- **Test:** `TestClockJumpPastTheCertificateDoesNotExpireIt`.
