# `put_ignores_returned_member`

- **Found by:** An independent model tester of the core, in a recorded history.
- **Symptom:** One member was suspect when a put began, and another's disk stalled. The put got 503 after 9 s, although the first was up again a moment later. 77eb4b2 does the same.
- **Cause:** A round asks only the members that are up at its start, and waited for them until the deadline.
- **Fix:** Once the map offers a member that the round skipped, the round gets the short, doubling timeout that follows a failed member. The next round asks that member too.
- **Rejected:** Ending the round at once, which would discard a large upload in progress whenever a slow node returns.
- **Cost:** A put that is slower than that timeout sends its body again.
- **Tests:** `TestPutUsesAMemberThatReturnsWhileAnotherIsSilent`, and the script.
