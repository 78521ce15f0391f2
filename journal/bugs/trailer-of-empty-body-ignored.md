# `trailer_of_empty_body_ignored`

- **Found by:** An independent model tester of the [fix for trailers](digest-trailer-ignored.md).
- **Symptom:** A delete with `If-Match` in a trailer applied regardless, and so did an empty put with a wrong digest behind nginx.
- **Cause:** Trailers were checked only while a body was read. A key's delete reads none, and nginx forwards an empty chunked body as no body.
- **Fix:** Every write checks the announcement in `Trailer`, and a delete first reads a chunked body.
- **Failed attempts:** None. A trailer that is not announced and that a proxy drops cannot be seen.
- **Cost** (not benchmarked): A delete with a chunked body above 8 KiB gets 413.
- **Test:** `TestWritesWithoutABodyRefuseATrailer`.
