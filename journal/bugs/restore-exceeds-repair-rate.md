# Restores of lost copies exceeded the repair rate

This was found by an independent model tester.

- **Symptom.** Removed copies of 10 MiB were restored at 2.5 times `--repair-rate`.
- **Cause.** The node does not know the size of a copy that it has dropped, and charged its limiter 64 KiB for each.
- **Fix.** It charges the difference once the bodies have arrived.
- **Cost.** Such restores are slower. The first fetches still start before any difference is known.
- **Test.** `TestRestoreIsChargedTheRealSizeOfItsBodies`.
