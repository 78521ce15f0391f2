# `drifted_gateway_disputes_downtime` (open)

- **Found by:** An independent model tester of [the fix that caused it](small-steps-discredit-right-gateways.md).
- **Symptom:** A gateway that was 50 s behind lost another 4 s during 70 s of downtime. Lists then got 503 for all 75 s that were observed, although every other clock was right.
- **Cause:** A gateway whose clock was wrong dissents unless it is within 2 s of the voters, with or without its logged error.
- **Why the fix stays:** Without it, keys expire early and for good. This refusal ends with a corrected clock or `group confirm-time`. A wider tolerance would widen the case of early expiry by as much.
- **A second trigger** (one run, without a script in the project, because its verdict takes 11 minutes): One of two gateways is 50 s behind, and every wall clock steps 70 s forward under a running leader. The leader then logs that gateway's error anew, so the step does not count after the usual 10 minutes.
- **Test:** The script, which is expected to fail.
