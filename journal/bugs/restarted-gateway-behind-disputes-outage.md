# `restarted_gateway_behind_disputes_outage`

- **Found by:** An independent model tester of the clock fixes; a cost of the [rule for outages](../clock-outages.md).
- **Symptom:** All nodes restarted after 20 s, and the only gateway started 15 s behind. Each key got 503 for 15 s after its expiry, until a correction or `confirm-time`. G29 admits that only for control clocks.
- **Cause:** A gateway that shows a shorter outage than the voters disputes it.
- **Open:** The leader's inputs equal those of control clocks that start 15 s ahead after 5 s, where trusting them removes keys early and for good. A 503 that an operator can end is the lesser harm; the tester agreed.
- **Test:** The script, which is expected to fail.
