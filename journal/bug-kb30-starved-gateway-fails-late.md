# `kb30_starved_gateway_fails_late` (KB30, KB49; open)

- **Found by:** A [run from disk](disk-run.md), in which gateways lost their CPU time to the host.
- **Symptom:** The script gives a gateway a 25th of a core, and 4,000 uncached gets/s of 64 to 256 KiB. In 3 runs of 30 s, 16,888 to 19,738 gets got 503; the sampled error of each run was the deadline. Another tenant's slowest reply took 6.7 to 10.2 s. With a tenth of a core, correct gets fell from 830 to 107 per second. The replies after 15 s and the EOFs of KB58 were not seen among that tenant's requests.
- **Cause** (from reading): Admission bounds the requests and the memory in progress, but not the time that their fetches wait. Once that exceeds 9 s, the gateway spends its CPU time on the bytes of requests that have expired.
- **Fix:** None has been tried. A lead is to refuse a get's first fetch while every source's `fetchBacklog` is older than half of the remaining time. That must not refuse gets after a short pause of the storage nodes. No deadline can cover the time in which the process does not run.
- **Test:** The script, which is expected to fail.
