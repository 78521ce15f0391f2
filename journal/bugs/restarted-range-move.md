# `KB52`: a range move restarted at any later time

- **Found by:** an audit of the code.
- **Symptom:** An interrupted move gets a new deadline, so it could undo a later acknowledged move, or move a new tenant of the same name.
- **Cause:** Nothing recorded the request, so each attempt was a new one.
- **Fix:** The first attempt records its span and group for a day. A restart uses that span, and gets 504 if the record is absent or a later request moves any of its keys to another group. A move that nothing supersedes still restarts, also after its caller has left.
- **Rejected:** No restart after 9 s: half of the moves under failovers got 504 even with 3 restarts (range-moves.md).
- **Cost:** One entry of the root group per requested move.
- **Tests:** `TestRestartedMoveKeepsItsSpanAndUndoesNoLaterMove`.
