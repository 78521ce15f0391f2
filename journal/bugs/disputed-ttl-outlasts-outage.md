# `disputed_ttl_outlasts_outage`

- **Found by:** A comparison of docs/guarantees.md with the promises, and confirmed on real processes.
- **Symptom:** The control nodes restarted an hour ahead, and a put with a TTL of 30 s got an `expires_at` that was an hour late. After the correction and an outage of 35 s, the key got 200 until 42 s after its TTL.
- **Cause:** At an uncertain time, a TTL counts from the later time, so that it cannot end early. Only its elapsed expiry is punctual, and elapsed time stands still without a leader.
- **Fix:** From feature level 3 on, such a head has its earliest expiry and the group's count of outages. Once that count has changed, the key gets 503 from its earliest expiry on.
- **Cost:** If the later time was the true one, a live key gets 503 for up to the clocks' error, after an outage or a move.
- **Tests:** The script, `TestUncertainTTLIsNotServedAfterAnOutage`, and `TestExpiryFollowsTrueTime`, which no longer lets a key live until its reported `expires_at`.

## Why the earliest expiry alone is not enough

| version | result |
|---|---|
| 503 between the two expiries, always (reasoned) | While the clocks are an hour ahead, a new key with a shorter TTL would be refused from its put on. The count of outages keeps it readable while elapsed time is exact. |
| The earliest time is the start of the reading's range (reasoned) | For 30 s after real downtime, that lacks the whole outage. With right clocks, those TTLs would get 503 that much before their end. |
| It is the earlier of the voters' and the gateways' times | 40 of 150 runs with corrected gateways served an expired key: there the gateways contradict the pending step without winning the vote on the outage. |
| **That, or the accepted clock while the pending step is contradicted** | No expired key in 20,000 runs. |

A list entry has fixed fields, which gateways of 33871786 read. So the two numbers are only in the leader's cached entry, and are removed before it is sent.

## Earlier attempts, without a field in the head

All three log a record for each disputed time from which TTLs counted, at most 16. A head matches a record if its `expires_at` minus its elapsed expiry equals that time's offset, within 1 s.
It gets 503 from an estimate of its true expiry until its elapsed expiry or its `expires_at` removes it. No head, deadline or sweep changes.

`TestExpiryFollowsTrueTime` then tolerated this bug, because it let a key live until its reported `expires_at`. The patches add `-require-true-expiry`, which does not.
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
