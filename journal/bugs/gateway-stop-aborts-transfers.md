# `gateway_stop_aborts_transfers`

- **Found by:** An independent model tester.
- **Symptom:** 28 s after SIGTERM, a gateway aborted transfers that progressed.
- **Cause:** The shutdown had a limit of 18 s.
- **Fix:** Only a superseded process keeps that limit.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A slow client delays a stop; the example unit allows 1 h.
- **Test:** `TestShutdownWaitsForATransferThatProgresses`.
