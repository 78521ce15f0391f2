# Repair at full density

## The problem

A fifth of the deployment ran with 400 million keys, 120 storage nodes of 10 million 8-byte bodies, and placement groups of 195,000 bodies. Five nodes shared 2 cores and 8 GiB. It lost a domain at 48,000 requests/s.

| finding | cause |
|---|---|
| Nodes grew from 0.65 to 2.1 GB, and three were killed for it | A node served any number of comparisons at once, and began with 12 passes of its own. Each held several copies of a group's ids. |
| 250,000 bodies/s, and 700 on some nodes; many unfinished passes | All of those shared one throttle of 0.03 to 0.1 cores, so they timed out together. A failed comparison costs four more lists. A failed query of positions costs a disk read for each body, which probably explains the 700. |
| No group finished for minutes, and then 794 stayed degraded with "0 bodies to copy" | A node did all its pulls first, and its comparisons for other groups afterwards. So no scan was shared either: two replicas had listed what they had scanned, to within 0.1%. |
| 7 minutes to become healthy after a restart of everything | The first pass failed, because the index was still starting, and a repeated pass shared no scan. One scan worker took 2.7 µs per reference, of which 0.2 were CPU time. Its queue of 16 outlasted the callers' timeouts. |
| "131 placement groups have no confirmed copy of some bodies" | Untrue. Those groups had a pending pass for a failed third write, so no single member was known to be complete. But each put had reached one of the two remaining members. |

## The changes

- **Admission.** A node serves comparisons of 262,144 ids at a time, and refuses others as busy; their callers wait without failing the pass. A scan that has queued for a second is refused likewise. Timeouts grow with the group's size.
- **One unsorted walk.** The digest of the matches is a sum of 128 more bits of the keyed hash that the fingerprint needs anyway. Ids are sorted only if digests differ. The walk follows 2,048 hash chains in step and returns the sizes,
  a table by leading bits replaces the binary search, and the deletion takes the ids that did not match.
- **Only a repair starts before its second list.** Under writes that list nearly always adds something, and each member then matched everything twice.
- **One order.** Members that only compare take the groups in the new member's order, behind last copies. A report no longer reorders the passes after a restart. The price is that copying ends later than it could, at the end of the whole repair.
- **Scans** of large groups rotate over the replicas by prefix, with two workers. A pass that has listed nothing may still share.
- **The budget** lets scans and comparisons rise to half of their rate while a quarter of the cores is idle, whatever the latencies do. The byte rates still follow the latencies, which protect disks and links.
- **Pulls** batch their lookups, and sort 262,144 positions at a time by radix. A refused asynchronous read is repeated as a whole.
- **The status** estimates the bodies of all groups that a node is receiving from the average group. Of 9 million bodies, it was at most 1.3 million too high in the runs below, because the copies of running passes raise the average.

## Measured

One machine: 12 million keys in one index group, 64 placement groups of 187,000 bodies, and 8 storage nodes with `GOMAXPROCS=1`. Two nodes are killed, and 9 million bodies are copied. There were no requests.
Each column is one run. The first had 8 reserved cores; the others shared 24 cores at load averages of 60 to 190, so their durations say little. Steal time was not recorded.

| | before | admission, order and a faster walk | the sum digest, and whole reads | batched lookups |
|---|--:|--:|--:|--:|
| restart: seconds until healthy | 97 | 86 | 70 | 70 |
| restart: storage CPU seconds | 222 | 159 | 102 | 110 |
| restart: references scanned, millions (24 suffice) | 89 | 33 | 35 | 33 |
| restart: largest resident size, MB (about 300 at rest) | 1,273 | 435 | 425 | 422 |
| loss: seconds from the kill until healthy, of which about 22 precede the repair | 129 | 169 | 94 | 114 |
| loss: seconds until the first group is healthy, to within 10 | 92 | 102 | 41 | 41 |
| loss: storage CPU seconds | 275 | 302 | 129 | 112 |
| loss: GB read | 12.6 | 11.4 | 4.4 | 4.4 |
| loss: largest resident size, MB (380 to 490 just afterwards) | 688 | 551 | 522 | 539 |

The changes within a column were not measured singly. The second scan worker was in none of these runs but the last.

The last version also ran once under each of two loads, whose generator shared the cores. The earlier version did not.

| | 12,000 requests/s on 8 reserved cores | 4,000 requests/s on the saturated shared cores |
|---|---|---|
| restart, without requests | 50 s | 81 s |
| loss | healthy after 132 s; the load ended at 118 s. About 30% of the cores were idle, and 7% stolen. | 2.2 million bodies after 225 s, and the first only after 95 s: the throttle leaves a node 0.004 cores |
| unfinished passes; largest resident size | 0; 598 MB | 16; 540 MB |
| requests | None was wrong. 12,600 were refused in 5 s near the repair's start, and none in the 85 s after that. Cold caches had caused 56,000 refusals before the kill. | not evaluated |

So **the target of no displaced request is missed** at the start, and the cause of that burst was not found.

## Wrong guesses

- That cheaper matching would shorten the copying. The second column took longer: three quarters of a source's time went into single reads, because the batches' asynchronous reads failed, and each of their bodies was then read alone.
  The kernel refuses such a read if it would wait. Why it did so for a minute was not found; the disk was shared, and the files were fresh copies.
- That removing the lookups for sizes and readability would halve a comparison. It saved a quarter. The sorts and the second walk for the deletion were as large.

## Not built

- **A recent pass for a failed third write.** It still starts a full pass on three members, so the target of 10 s is missed if a node has failed writes in all of its groups. The existing recent pass covers the whole cluster. A node that keeps failing writes
  would extend it beyond the 2 minutes that replicas remember, and all groups would then get a full pass. A pass for one group needs its own start floor in the root group's state, and a new meaning of `done` in the model.
- Digests of all stored ids by bucket, which need no fingerprints. Members collect their garbage at different times, so an audit would find every bucket different.
- Fingerprints in the node's index: 80 MB for each key in use.
