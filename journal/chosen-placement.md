# The writer chooses the placement of small bodies

## The problem

The hash selected a body's nodes, so on 600 nodes no two puts shared a message or an fsync: 1.1 copies per fsync at 320,000 requests/s ([where-the-time-goes](where-the-time-goes.md)).
Storage nodes cost the most of all roles, although a tenth of the requests reached them.

## The design

The gateway replaces the first 16 bits of the hash of a body of up to 8 KiB, with one prefix for up to 64 bodies of a round. Everything behind the gateway treats the result as a name.

| question | chosen | alternatives |
|---|---|---|
| Where does a segment record keep the prefix? | In the spare bits of its size word, which the header's checksum covers. No byte is added, and old and new records share a file. | A longer header needs a second layout in every read and in compaction. Without the prefix, recovery renames the body; that is a planted defect now. |
| When does the directory become version 4? | Before its first record whose id differs from its hash, in place, so a full disk cannot prevent it. | At the first start: no downgrade before feature level 3. At the map's level: a node's map can be behind its gateway's. |
| What if the leader's map is below level 3? | It answers that its map is behind. | Its entry would have had the old form, which is not meant to carry a placement. |
| Which group? | The emptiest of 4 healthy ones, drawn at random. A node's share is its number of groups, and it makes up at most 4 MiB after an outage. | A uniform draw gave the prototype's fullest node 1.18 to 1.26 times the mean. |
| Which members are unhealthy? | Not up, draining, in maintenance, full in the last 10 s, failed in the last 0.5 s, or silent for 20 ms plus 4 times the mean time to a receipt. | Only the map's states: they follow seconds later. |
| What if two members fall silent during a round? | The put leaves after 100 ms, doubling, and only if they count as unhealthy and a healthy group exists. So an overload is not multiplied. | Waiting, as a larger body must. The first version asked only for a healthy group. From a mean time to a receipt of 20 ms on, the put's own group still was one after 100 ms, so an overload repeated its stores. |
| What if a fence makes the receipts stale? | The placement stays while a holder and one more holder or healthy member remain, and holders only verify their copies. | The first version chose again in every round. A put on disks with writes of 5 s then wrote twice, and got 503 (`returned_member_fails_slow_put`, 7 of 7 runs; 33871786 passed 3 of 3). Keeping it only after a complete round failed 4 of 4: the fence had let the faster holder collect its copy. Keeping it first broke increments, whose next attempt has another value: the old holders answered that it was absent, which counted as damage. |
| How does `from_hash` find the id? | A hint of 14 bytes that names only the prefix. The references decide the answer, so a collision costs one seek. | A record that answers by itself needs the size, the expiry and 64 bits against other tenants: 19 bytes or more. With the key: about 46. A seek per placement group: 16,384 for each miss, because the size is unknown. |
| Which threshold? | 8 KiB | The prototype on `writes`: 644 to 648 µs at 8 KiB, 561 to 609 at 32 KiB and 565 to 674 at 64 KiB. With 80% duplicates the copies took 41 MB at 8 KiB and 64 MB at 64 KiB, against 19. |

On 60 nodes with 6 gateways and 79,000 copies, the fullest node has 1.04 times the mean and the emptiest 0.95. Hashes gave 1.05 and 0.95 (one run each).

## Measurements

Three alternating runs of 3 s on 4 server cores, with the generator of 33871786 over HTTP; it found no wrong answer, and its own CPU time was alike for all versions (1.0 to 1.6 s per run of puts). CPU time is µs per operation over all servers, with idle cost.
Other work shared the disk and the host, so a p99 often has a stall of 100 ms or more in either version, and only CPU time and medians compare well.

**Each change alone**, with 3 index groups and without PGO. Steal time was at most 7%.

| load | by hash | chosen, with hints | and [rounds from 500 writes/s](write-rounds.md#one-wait-and-an-interval-that-follows-the-load) |
|---|---|---|---|
| 60 storage nodes, 1 gateway, 2,000 puts/s of 1 KiB | 1,358, 1,376, 1,330 | 1,289, 1,339, 1,266 | **388, 423, 384** |
| its put p50, ms | 7.8, 7.5, 7.7 | 6.8, 5.6, 4.8 | 15.7, 13.1, 14.9 |
| default cluster, `writes` at 4,000/s | 250, 245, 296 | 236, 249, 306 | 236, 266, 266 |
| at 10,000/s | 145, 172, 170 | 149, 173, 178 | 150, 170, 191 |

So a choice gains 4% without rounds, because a lone put has nothing to share, and **nothing on 6 nodes**: the few bodies above 8 KiB reach every node in each round anyway, and the hints cost the control nodes what the storage nodes save.
The prototype measured the converse: rounds without a choice saved about a fifth on 60 nodes, and with one over half.

## The rival: the index leader as the writer

`experiments/placement/leader-writer.patch` (against 0f9ffdb0) sends the body with the command. The leader collects for 1 ms, stores with the gateway's own client, checks the receipts, and proposes.
All checks of a put are on. It lacks the report of failed third writes and a recent pass after a leader's crash, and it encodes the command again, which would break I21.

| gateways to leaders | load | 33871786 | gateway writes | leader writes | steal |
|---|---|---|---|---|--:|
| 6 to 1 | 60 nodes, 3,600 puts/s | 897, 883, 918 | 403, 390, 393 | **367, 331, 356** | 1% |
| | its put p50, ms | 36, 27, 36 | 16.5, 15.4, 16.0 | 9.2, 8.6, 8.9 | |
| 6 to 3 | 60 nodes, 4,000 puts/s, 8 ms | | 629, 646, 632 | **531, 551, 515** | 4% |
| | the same, 24 ms | | 518, 446, 461 | **388, 351, 371** | 11% |
| 1 to 1 | 60 nodes, 3,600 puts/s | 430, 465, 420 | 217, 216, 230 | 213, 209, 230 | 1% |
| | its put p99, ms | 39, 49, 40 | 22, 23, 22 | 23, 22, 22 | |
| | default cluster, `writes` at 4,000/s | 260, 274, 256 | **221, 230, 205** | 234, 251, 236 | 20% |
| | at 9,000/s | 153, 163, 156 | **138, 143, 147** | 153, 159, 160 | 23% |
| | `dominant` at 12,000/s, 8 cores | 185, 167, 163 | **137, 140, 131** | 142, 150, 143 | 25% |
| 1 to 3 | 60 nodes, 2,000 puts/s, 8 ms | | **608, 568, 577** | 682, 703, 722 | 25% |
| | default cluster, `writes` at 4,000/s | 303, 364, 368 | **299, 318, 329** | 395, 402, 407 | 26% |

Steal time is the highest of the row. 33871786 has 3 index groups in every row, and the other two columns include every change up to their commits. The rows with 3 leaders are from b567d046.

**Whoever is fewer should write.** The leader is 9 to 25% cheaper, and can have half the latency, with several gateways for each leader. Otherwise it is equal, or up to 32% dearer.
The default cluster has one of each, and the aim is about 10 large gateways that each serve one cell. The leader would also send three copies of every body from the one node that a group cannot scale.
So the gateway writes. A deployment with 60 small gateways would be better served by the rival.

## Costs

- A hint is two more records in an overwrite, and the reason that a small key [misses 110 bytes](compact-references.md).
- Equal small values are stored again, and keys that were written together are read from, and lost with, the same three nodes.
- The recorded fault tests raced deduplication with collection almost only on small values, which no longer share a body. Half of those values are now larger, and so are a third of the simulation's.

## The gateway's cost per put

A profile at 8,000 puts/s is flat. Of the gateway's 60 µs, the client's socket and HTTP take about 35%, encoding and sending the stores 9%, BLAKE3 5%, the wait for receipts 5% and the caches 5%.
The write path's own bookkeeping is about 3% of a put's cost over all roles, so a round that keeps one record for all its bodies was not built. Four allocations were removed (counted in the code, not timed).

The control nodes take 90 µs, half of it in five replicas' apply, and the storage nodes 38. So `writes` and `dominant` gain 1.06 to 1.35 times at a fixed rate, and **miss the target of 2**: what remains is per key, not per round.

## Wrong guesses

- That the choice alone would show the prototype's gain. The prototype forced rounds, and a gateway had none below 3,000 requests/s.
- That my test of hints tested them. Its search spanned two tenants, which a later change answers by a scan. The planted defect showed it.
- That the get p99 of 35 to 110 ms in some runs came from the new pacing. A trace showed steady intervals and 4.2 to 7.6 ms in six runs of eight, and in the other two the gateway's own loop ran up to 50 ms late. The new version had more such runs than the old one, and I did not prove the host to be the cause.
