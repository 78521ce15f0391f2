# A scrub's retry superseded a slow voter's scan every time

- **Found by:** an audit, as a lead, and shown in a simulated group.
- **Symptom:** A wrong replica was never replaced if the voter with the deciding digest needed 10 minutes more than the leader for its scan.
- **Cause:** A conflict schedules a retry after 10 minutes, whose entry cancels the scans in progress. The interval also ran during the leader's own scan, so in a large group any slower voter was canceled.
- **Fix:** The interval counts from the end of the leader's scan. It doubles, up to 6 hours, each time that a scrub supersedes the scan of a responsive voter.
- **Cost:** While a responsive voter delivers no digest, retries become less frequent.
- **Test:** `TestRetriesLetASlowVoterFinishItsScan` fails without the fix.
