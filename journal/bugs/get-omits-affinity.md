# `get_omits_affinity`

- **Found by:** An independent model tester of the clients.
- **Symptom:** No get returned `X-Affinity`.
- **Cause:** The suspension of a get discarded its response.
- **Fix:** The fields of `AddField` outlast a suspension.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A copy of that field.
- **Test:** `TestGetsReturnTheAffinity`.
