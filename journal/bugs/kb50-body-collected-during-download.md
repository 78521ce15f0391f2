# `kb50_body_collected_during_download` (KB50)

- **Found by:** An audit of the code, and a fault test.
- **Symptom:** A download of a value above 128 KiB ended early after status 200, if its key was replaced and the body collected meanwhile.
- **Cause:** A download fetches its pieces as the client reads, and nothing referred to the body in between.
- **Fix:** The gateway holds the body on the members and previous members of its placement group: for 30 s, renewed every 5 s, and released at the end. Collection skips a held body. A range of up to 1 MiB is held only after 50 ms, by which most such downloads have ended. This applies from feature level 2 on.
- **Failed attempts:** None. Epoch pins do not fit, because `certkv reconcile` can fence at any rate. A download can still end early if every copy is collected before the hold arrives, if its gateway is paused or cut off for about 30 s, or if its placement group moves to other nodes after the key was replaced. The client then sees a short response, never wrong bytes.
- **Cost** (not benchmarked): Six small requests for each download above 1 MiB or 50 ms. A slow download keeps a replaced body's space, which counts against no quota.
- **Test:** `TestDownloadHoldsItsBodyOnEachMemberUntilItEnds`, `TestBodyIsHeldUntilEachDownloadIsReleasedOrHasExpired`, and the fault test `TestBodyIsCollectedOnlyAfterItsDownloads`, which replaces one that required the truncation.

## `short_pause_loses_download_hold`

- **Found by:** an independent model tester of the core.
- **Symptom:** A download of up to 1 MiB ended early if its gateway was paused for 1.4 s within its first 50 ms, and the key was replaced and collected meanwhile.
- **Cause:** The pause delayed the hold. The write had then timed out, so the gateway discarded its window, which had the whole rest, and could not fetch it again.
- **Fix:** If the first hold request is more than 500 ms late, a window that has the whole rest is kept until the download ends. An immediate hold was rejected, because it adds six requests to each fast get. Bytes that were not yet fetched at the pause can still be lost to the download.
- **Cost:** A slow client of such a download keeps up to 1 MiB of its tenant's share of memory instead of one chunk.
- **Regression:** Hundreds of kept windows filled that share, and the tenant's puts got 503 (`late_holds_exhaust_tenant_memory`, found by an independent model tester of this fix). A gateway now keeps at most 32, and further downloads can still end early.
- **Tests:** `TestDownloadKeepsItsWindowIfItsHoldIsLate`, `TestDownloadFetchesAgainIfTooManyWindowsAreKept`, and both scripts.

## `restart_forgets_download_hold`

- **Found by:** an independent model tester of the core.
- **Symptom:** A slow download of a replaced value ended early if its storage nodes restarted one at a time, each followed by a reconciliation within 5 s.
- **Cause:** Holds are only in memory, and a restarted node collected its copy before the next renewal.
- **Fix:** A hold checks the map every 250 ms. After a holder has registered again, it is sent at four checks in a row. The node collects nothing before a fence, which follows its registration by at least 1 s. A gateway that learns of the registration later than that can still lose that node's copy.
- **Cost:** Four timer events per second for each held download, and 12 small requests for each restart of one of its holders.
- **Tests:** `TestHoldIsRepeatedAfterARestartOfAMember`, and the script.
