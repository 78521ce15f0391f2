# `put_ignores_returned_member`, `returned_member_fails_slow_put`

- **Found by:** An independent model tester of the core, in a recorded history.
- **Symptom:** One member was suspect when a put began, and another's disk stalled. The put got 503 after 9 s, although the first was up again a moment later. 77eb4b2 does the same.
- **Cause:** A round asks only the members that are up at its start, and waited for them until the deadline.
- **Fix:** Once the map offers a member that the round skipped, the round asks it too.
- **Failed attempt:** The round was cut short, and the next one asked all members. An independent model tester showed with `returned_member_fails_slow_put` that this discarded stores of 5 s in progress, and failed a put that used to succeed.
- **Limit:** If that member refuses, as it does once it has been fenced past the round's epoch, the put still waits for the stalled one, and can get 503. Receipts must have one epoch, so the alternative is that failed attempt.
- **Cost:** One more store request.
- **Tests:** `TestPutUsesAMemberThatReturnsWhileAnotherIsSilent`, `TestMemberThatReturnsAndFailsRestartsNoSlowStore`, and the scripts, including `returned_member_fails_put_on_slow_link`.
