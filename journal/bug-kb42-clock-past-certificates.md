# `kb42_clock_jump_refuses_certificates` (KB42)

- **Found by:** an audit, as a contradiction of "a wrong clock never blocks writes" (G30).
- **Symptom:** After the control nodes' clocks had jumped 3 years ahead, a restarted gateway could not connect, and puts were refused.
- **Cause:** TLS verified certificates by the wall clock, by which all of them had expired.
- **Fix:** While the wall clock is past the node's own certificate, the node verifies by the time of its start plus its monotonic clock. Certificates still expire by that time.
- **No fix exists** for `kb42_start_with_clock_past_certificates`. A node that starts with such a clock has the same inputs as one whose certificates have expired, and must then refuse its peers (O45).
  A peer's word on the time is no evidence, because the peer is not authenticated yet. One such node counts as down; a majority of voters blocks writes until the clocks are corrected.
- **Cost:** A process that was suspended across the end of its own certificate accepts expired ones for as long as it was suspended.
- **Test:** `TestClockJumpPastTheCertificateDoesNotExpireIt`.
