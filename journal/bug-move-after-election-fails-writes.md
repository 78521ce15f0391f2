# `move_after_election_fails_writes` (open)

- **Found by:** an independent model tester of recorded histories, in two histories. Seven runs of a script that drained voters during moves did not repeat it, so it has no test.
- **Symptom:** With only a drain and a range move, a write waited 9 s and got 504. No answer was wrong.
- **Cause,** from reading: After an unanswered commit, every attempt keeps the first group's deadline (`routeWrite`). The range's new group can only return a stored result.
- **Seen again** by another tester, for two puts during a move's freeze, 2 s after an election. 79 moves under stalls did not repeat it.
- **Weighed, not built:** A new deadline in the new group. It is safe only if the moved result outlives that deadline, and the first attempt cannot apply after the range has moved back. An error there would apply a write twice.
