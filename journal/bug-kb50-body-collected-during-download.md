# `kb50_body_collected_during_download` (KB50)

- **Found by:** An audit of the code, and a fault test.
- **Symptom:** A download of a value above 128 KiB ended early after status 200, if its key was replaced and the body collected meanwhile.
- **Cause:** A download fetches its pieces as the client reads, and nothing referred to the body in between.
- **Fix:** The gateway holds the body on the members and previous members of its placement group: for 30 s, renewed every 5 s, and released at the end. Collection skips a held body. A range of up to 1 MiB is held only after 50 ms, by which most such downloads have ended. This applies from feature level 2 on.
- **Failed attempts:** None. Epoch pins do not fit, because `certkv reconcile` can fence at any rate. A download can still end early if every copy is collected before the hold arrives, if its gateway is paused or cut off for about 30 s, or if its placement group moves to other nodes after the key was replaced. The client then sees a short response, never wrong bytes.
- **Cost** (not benchmarked): Six small requests for each download above 1 MiB or 50 ms. A slow download keeps a replaced body's space, which counts against no quota.
- **Test:** `TestDownloadHoldsItsBodyOnEachMemberUntilItEnds`, `TestBodyIsHeldUntilEachDownloadIsReleasedOrHasExpired`, and the fault test `TestBodyIsCollectedOnlyAfterItsDownloads`, which replaces one that required the truncation.
