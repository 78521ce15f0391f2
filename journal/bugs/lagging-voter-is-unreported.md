# `lagging_voter_is_unreported`

- **Found by:** an independent model tester of the storage layer, as a lead; then shown on real processes.
- **Symptom:** The link between an index leader and one of its 2 other voters was cut. The status stayed healthy and `status --wait` succeeded, although the group could lose no other voter.
- **Cause:** A control node counted as recovering only until its rejoin ended, and its heartbeats go to the root leader.
- **Fix:** Each leader reports the voters that are up, but for 5 s have been silent or have lacked an entry that it had applied. Their nodes are `recovering`.
- **Remaining:** A follower whose apply has stalled is reported only once it stops storing entries. Until then it votes and counts toward commits. The status does not name the link.
- **Cost:** Each leader reads its voters' progress twice a second.
- **Tests:** `TestOnlyVotersThatAreUpAndStayBehindOrSilentAreLagging`, `TestNodeIsRecoveringWhileALeaderThatIsUpReportsItsLag`.
