# `ignored_write_input`, `KB19`, `KB21`, `KB22`, `KB25`

- **Found by:** Audits of an earlier release.
- **Symptom:** Writes ignored `Content-Encoding`, some digests, `If-Unmodified-Since` and unknown members of a bulk put. Null metadata was stored, and a range beyond 64 bits got 416.
- **Cause:** The list of write headers was incomplete, and the parsers lacked these cases.
- **Fix:** A native put checks MD5, SHA-256 and SHA-512. The other input gets 400. Null means no metadata, and a range is clamped.
- **Failed attempts:** Refusing `?` after a key broke valid requests with an empty list of parameters, so `a?` still names `a`.
- **Cost** (not benchmarked): Clients that sent the ignored input must omit it.
- **Test:** `test/api/ignored_input_test.go`.
