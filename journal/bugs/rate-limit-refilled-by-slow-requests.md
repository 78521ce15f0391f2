# `rate_limit_refilled_by_slow_requests`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** A tenant got 13 times its limit.
- **Cause:** The limiter was given the time of a request's first byte, and credited the interval since then again.
- **Fix:** It gets the current time, under a mutex.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A mutex per request of a limited tenant.
- **Test:** `TestRequestsThatArrivedSlowlyDoNotRefillTheRateLimit`.
