# `disputed_ttl_outlasts_outage` (open)

- **Found by:** A comparison of docs/guarantees.md with promise G29, and confirmed on real processes.
- **Symptom:** The control nodes restarted an hour ahead, and a put with a TTL of 30 s got an `expires_at` that was an hour late. After the correction and an outage of 35 s, the key got 200 until 42 s after its TTL (G8, G29).
- **Cause:** While the time is in doubt, a TTL counts from the later time, so that it cannot end early. Only its elapsed expiry is punctual, and elapsed time stands still without a leader. The key is late by the outages during its TTL, and at most by the clocks' error.
- **Open:** The attempts below only narrow the bug, and none is in the product. Adding outages to elapsed time would let wrong clocks end write deadlines and stored results. Refusing every TTL in a dispute would let a wrong clock block writes (I16). A rewrite of those keys' expiries when the dispute ends was not built: it could not see an outage before that end either.
- **Test:** The script, which is expected to fail.

## Attempts

All three log a record for each disputed time from which TTLs counted, at most 16. A head matches a record if its `expires_at` minus its elapsed expiry equals that time's offset, within 1 s.
It gets 503 from an estimate of its true expiry until its elapsed expiry or its `expires_at` removes it. No head, deadline or sweep changes.

`TestExpiryFollowsTrueTime` tolerates this bug, because it lets a key live until its reported `expires_at`. The patches add `-require-true-expiry`, which does not.
The table counts failed runs of 1,050 (`-clock-seed-count 150`); a run ends at its first failure.

| estimate of the true expiry | unchanged model: a refusal that it forbids | strict model: expired key served |
|---|---|---|
| None (ece0f68f) | not run | 255 |
| 1. The earliest time at the put, plus the TTL | 35 | 78 |
| 2. As 1, but a change of that time in the put's term is a correction (`experiments/disputed-ttl/count-outages-from-put.patch`) | 9 | 75 |
| 3. The elapsed expiry, converted at the end of the dispute (`experiments/disputed-ttl/correct-after-dispute.patch`) | 0, and 0 of 10,500 | 94 |

**Attempts 1 and 2 make things worse:** they refuse keys after every clock is right. In the five failures of attempt 1 that were read, the earliest time was wrong too, and its correction counted as an outage, of up to an hour.
The remaining failures of attempt 2 were not analyzed. Neither ran on real processes.

**Attempt 3** has about 90 lines, and passes this bug's script. Of 37 other scripts that change clocks or test expiry after an outage, 34 passed, and 3 open bugs failed as expected.
No new refusal or early expiry was observed. It still serves expired keys:

- **If the outage precedes the end of the dispute** (89 of the 94 runs), as when an operator corrects the clocks while the nodes are down. On real processes, the patch's `ttl_outlasts_outage_in_dispute` got 200 until 38 s after a TTL of 30 s.
- **If the outages after the correction add up to the clocks' error** (the other 5, from their logs). New heads would then match the record, so it is dropped.
- By reading, not run: after a range move, which does not carry the records, and after more than 16 disputed times.

It was not adopted because the wrong answer remains, and it adds replicated state to code whose changes have often regressed. It had no independent review, and no run with the race detector, the simulation, the fault tests or mixed releases.
A complete fix probably needs the earliest expiry in each head, and must accept 503 for live keys after a correction, which the model now forbids.

An independent model tester repeated the third attempt's results. The strict counts of the first two omit 33 and 9 runs that ended at a refusal, so they may be too low.
