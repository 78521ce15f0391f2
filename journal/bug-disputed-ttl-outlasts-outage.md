# `disputed_ttl_outlasts_outage` (open)

- **Found by:** A comparison of docs/guarantees.md with promise G29, and confirmed on real processes.
- **Symptom:** The control nodes restarted an hour ahead, and a put with a TTL of 30 s got an `expires_at` that was an hour late. After the correction and an outage of 35 s, the key got 200 until 42 s after its TTL (G8, G29).
- **Cause:** While the time is in doubt, a TTL counts from the later time, so that it cannot end early. Only its elapsed expiry is punctual, and elapsed time stands still without a leader. The key is late by the outages during its TTL, and at most by the clocks' error.
- **Open:** No fix was built. Adding outages to elapsed time would let wrong clocks end write deadlines and stored results. Refusing every TTL in a dispute would let a wrong clock block writes (I16). A fix needs a third replicated time, or a rewrite of those keys' expiries when the dispute ends.
- **Test:** The script, which is expected to fail.
