# `missing_temporary_directory_truncates_list`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** Without temporary space, a slow HTTPS list ended early after status 200.
- **Cause:** The second timed write failed on the unsent rest of a TLS record, and had a total limit of 10 s.
- **Fix:** A timed write first sends that rest. The response continues from memory unless other requests wait for memory.
- **Failed attempts:** None.
- **Cost** (not benchmarked): The response holds its reservation for longer.
- **Test:** `TestTimedWriteContinuesARecordAfterATimeout`, `TestSlowClientGetsTheWholeResponseWithoutATemporaryDirectory`.
