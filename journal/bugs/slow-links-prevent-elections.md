# `slow_links_prevent_elections`

- **Found by:** An independent model tester of the storage layer and the control disks.
- **Symptom:** With round trips of 450 to 800 ms between the control nodes, a group never recovered from the loss of its leader. The documented limit is 1 s.
- **Cause:** The library checks for a quorum every 4 ticks (400 ms), and a new leader hears its first response only after a round trip. So each one stepped down.
- **Fix:** Until its first entry is applied, and for at most 10 ticks, a new leader sends heartbeats without advancing that check. No safety rule depends on it, because there are no leases.
- **Rejected:** A longer period for every check, which is also the followers' vote lease and would delay each failover.
- **Cost:** A leader that is cut off before its first commit steps down up to 1 s later. The others elect its successor as early as before.
- **Test:** `TestFailoverCompletesWithRoundTripsBelowOneSecond`.
