# `sdk_refusal_unprotects_other_call`

- **Found by:** An independent model tester of the [fix for refused attempts](sdk-retries-refuse-later-calls.md).
- **Symptom:** A delayed first attempt replaced a later write, if a put of another value with the same key and length had got 429 shortly before.
- **Cause:** The gateway remembered a refused attempt without its body, so the other call's retry did not count as having a first attempt in transit.
- **Fix:** The hash includes the body, its type and the conditions. An attempt whose body has not arrived with its header is not remembered.
- **Failed attempts:** None. An identical call can still match, if the refused call's own retry went to another gateway.
- **Cost** (not benchmarked): The retry of a larger body, or of a form with a new boundary, always counts, so up to 2 later equal calls can get 504.
- **Test:** `TestRefusedCallDoesNotUnprotectOneWithAnotherValue`.
