# `retried_move_undoes_later_move`

- **Found by:** an independent model tester of [the fix for restarts](restarted-range-move.md).
- **Symptom:** A move whose target had no majority for 13 s undid a later acknowledged move.
- **Cause:** The root leader repeats a failed move by itself, and only a gateway's attempts were checked.
- **Fix:** The leader checks before each repetition, and ends a superseded move with 504.
- **Cost:** None.
- **Tests:** `TestLeaderRepeatsNoSupersededMove`.
