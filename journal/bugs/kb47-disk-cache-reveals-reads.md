# KB47: `kb47_disk_cache_reveals_reads` (open)

- **Found by:** the design of [reads without the page cache](../page-cache.md), as its limit.
- **Symptom:** With a cache below the filesystem, a get of 100 KiB took a median of 2.97 ms after another tenant had read the same bytes, and 3.62 ms otherwise.
- **Cause:** Tenants share the blocks of equal bytes. `O_DIRECT` bypasses only the node's own kernel, and a process cannot bypass or empty the cache of a hypervisor or a disk.
- **Failed attempt:** The gateway held each fetched body until 1 ms after the start of its fetch. The script passed, but the same script with larger values did not. Runs on a busy machine; a z-score above 4 shows the leak:

  | minimum duration | value size | z-score of each run |
  |---|---|---|
  | none | 100 KiB | 5.7 |
  | 1 ms | 100 KiB | 0.7, -3.1, 0.1 |
  | 5 ms | 100 KiB | 1.5 |
  | 1 ms | 1,000 KiB | 7.7, 6.2 |

  The delay would slow every uncached get, and hides only the reads that the device finishes within it. So it was not kept.
- **Why no delay suffices** (reasoned): It must exceed an uncached read of any size on any device, and the prober can lengthen those reads by filling the disk's queue with its own gets, while a cached read does not wait in that queue.
  A delay that follows recent reads is shortened by repeating cached ones. Reading from another member helps until the other tenant has read from all three.
- **What would close it:** Separate blocks per tenant. That ends the promise that equal values share one body, and the required deduplication.
