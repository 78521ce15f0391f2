# A halt outlived its second history

`newest_disks_halt_group`. Found by an independent model tester of operations.

**Symptom.** After a mistaken start on a backup, the operator returned the newest disks one node at a time. The groups stayed halted, although all voters had the true history.

**Cause.** The first node that returned saved its conflict with the restored ones, and passed it to each later one. Only `declare-lost` ended a halt.

**Fix.** A halted replica asks all voters, twice a second, for their commit positions and for their entries at each other's (`control/log_survey.go`).
It resumes if all answer, one log contains every committed entry, and no log without them can win an election. A checksum separates histories with equal terms.

**Failed attempt.** That alone left 4 of 16 test runs halted. The restored voters had elected the first returning node, which lacked the last true entry and now had an empty one of a higher term there.
A replica that differs from a majority only by uncommitted empty entries therefore sets its store aside, and receives a snapshot.
A witness also must not take the index of its conflict for committed on a disk that did not find it.

**Rejected on paper.** A halt that expires, and is found again by Raft: a majority of one history would serve in between.

**Cost.** None without a halt. A voter that is down, or runs the previous release, keeps the group halted until it answers or is declared lost.

**Tests.** `TestHaltNamesBothHistoriesAndEndsWithTheNewestDisks`, `TestLogSurvey`.
