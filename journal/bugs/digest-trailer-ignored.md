# `digest_trailer_ignored`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** A put with a wrong digest in a trailer was stored.
- **Cause:** The trailer was parsed and discarded.
- **Fix:** A write header in a trailer gets 400. So does its announcement, because a proxy may drop the trailer.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A correct digest in a trailer is refused too.
- **Test:** `TestPutsRefuseInputThatTheyWouldDrop`.
