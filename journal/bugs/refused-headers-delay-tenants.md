# `refused_headers_delay_tenants`

- **Found by:** An independent model tester.
- **Symptom:** Without a token, 10,000 connections that each sent 4,000 header fields delayed a tenant by 3 s.
- **Cause:** The limit of 128 fields was checked after the parser had allocated for each, on the event loop.
- **Fix:** Fields and the names in `Trailer` are counted as they are read, before the parser gets them. The same counter covers trailers and the frames of a batch, and a header that is incomplete or malformed.
- **Failed attempts:** None.
- **Cost** (not benchmarked): One more pass over each header.
- **Test:** `TestExcessFieldsAreRefusedBeforeParsing`.
