# `kb30_starved_gateway_fails_late` (KB30, KB49; open)

- **Found by:** A [run from disk](../disk-run.md), in which gateways lost their CPU time to the host.
- **Symptom:** The script gives a gateway a 25th of a core, and 4,000 uncached gets/s of 64 to 256 KiB. After 15 s, nearly every get failed at its deadline, and correct gets fell below 30 per second.
- **Cause:** Admission bounded the requests and the memory in progress, but not the time that their fetches wait. Once that exceeded 9 s, the gateway spent its CPU time on the bytes of expired requests.
- **Attempt, built and undone** (commit "Bound the bytes that gets are fetching"): Gets above 32 KiB shared a window of at least 32 MiB, which grew while fetches took under 1 s. The excess waited unsent, and got 503 `overloaded` once the queue had persisted while fetches finished.
  The script passed 7 of 7 runs. In three of them, 313 to 468 gets/s were correct, against 153 in one run before. A first version, whose waiters bypassed the window after a second without progress, collapsed in one of two runs.
- **Why it was undone:** An independent model tester showed that it refused gets of a gateway that was not overloaded: behind many gets of a value with paused holders (`silent_value_fills_fetch_window`), and in the backlog of a storage pause of 4 s.
  Both were narrowed, by exempting gets that add no fetch and by requiring 4 s of evidence. But a get also held its part of the window while it waited for memory or its fair share, so one tenant could delay others. A next attempt must take the lease where the fetch is sent.
- **What no fix covers (KB49):** A reply needs the process to run. A refusal also costs CPU time: with 8,000 connections, the script's requests waited up to 8 s to be read and looked up. The replies after 15 s and the EOFs of KB58 were not reproduced.
- **Test:** The script, which is expected to fail.
