# `stalled_requests_block_declare_lost`

- **Found by:** a model tester of [the fix](declare-lost-refused-after-restart.md) that caused it, as a lead; then shown on real processes.
- **Symptom:** While a gateway had no tenant directory, clients without a valid token kept the signed `declare-lost` at 503 for as long as they stalled 16 requests.
- **Cause:** At most 16 bodies of up to 64 KiB were read before authentication, and anybody could occupy those slots.
- **Fix:** There are no slots. Such a body may have 16 KiB, which any connection can already hold in its headers.
- **Cost:** In that state a larger declaration gets 413.
- **Test:** `TestStalledDeclarationsDoNotBlockOthers`.
