# Replacing a voter of a large group

## A scrub at the budget's floor

In a [rehearsal](offline-fill.md), two replacements had not begun their snapshots after 66 s, with 84 MB each. A killed follower of a filled group reproduced that: with under a quarter of the cores idle,
`certkv_control_background_share` stayed at 1/32 on both remaining voters. The scrub before the snapshot then had 1/64 of the cores, and a quarter of that while they were saturated. With idle cores, the same code replaced a voter of 10 million keys in 67 s.

| option | verdict |
|---|---|
| The urgent priority | Only twice the floor, and at normal thread priority (reasoned). |
| A fixed quarter of the cores | A small store would be copied in the burst that [failed requests](background-bursts.md) before (reasoned). |
| **A floor that doubles every 4 s, up to a quarter of the cores** | A small store is done before its floor matters. |

With 700,000 keys, all processes on 2 cores and 8,000 requests/s, the voter had its snapshot 64 s after the kill, of which 12 s were the detection. Beside it, the old code had not begun the transfer after 120 s (one run each).

**Wrong guess:** that the floor was the only limit. On cores that are 92% busy, a thread of low priority gets 0.2 cores whatever its share, and 10 million keys were still being scanned after 130 s. That is intended: requests come first.

## Files in place of records

The [last measurement](log-archive.md) was a scrub of 220 s on one core, and then a transfer of 360 s at 50 MB/s, for 80 million keys. Any change of leader repeated both.
The sender merged and encoded every record, and the receiver built every table again. A checkpoint's files need neither.

### Resuming (reasoned; only the last was built)

Replicas with equal records have different files, so no other replica can continue a transfer of files.

| option | verdict |
|---|---|
| All voters keep a checkpoint at the scrub entry, and any of them continues from a key | That needs records again, or tables that are cut at a key in every level. |
| The sender continues as a follower | Its successor has not archived the log since the checkpoint. The receiver could also acknowledge, to a deposed leader, an index that a later term committed. The gate would have to run on followers. |
| The sender keeps its checkpoint across restarts | The log after it must then be kept too, by whoever leads. |
| **The receiver keeps files under their hashes, and the leadership returns to their sender** | Every attempt takes a new checkpoint, and sends what has changed. Only a leader sends, so no rule of Raft or of the gate changes. |

A file's hash is that of its page checksums, which the sender has in memory, and the receiver computes as it writes. An interruption loses the file in transit.
A sender that never returns costs the whole transfer. A sender that restarts or loses the leadership before the gate opens costs another scrub.

### The scrub

I11 forbids installing a state that no second voter has confirmed, but not sending it. So a **prefetch** sends the files while the gate waits, and the admitted snapshot is an ordinary resumption.
The other way, to hold back the last chunk, would install a checkpoint from before the scrub, without the scrub's findings, and with minutes of log to replay.

The digest was one hash over the records in key order, so one core computed it. From feature level 3 it is a sum, and workers take key ranges. An entry's own checksum shows that level, so there is no new kind of entry.

A failed read of a checkpoint does not mark the store as damaged. A prefetch reads tables that no scrub has verified, and two of three replicas that become empty together cannot rejoin. The failure ends the gate's permit, and the next scrub decides.
Pebble copies the MANIFEST up to the first record that looks like its end, which is the [loss of 33f4980](replica-integrity.md) again, so the sender verifies the MANIFEST after each checkpoint.

File sizes depend on the timing of compactions, and at first a seed of the consensus simulation did not replay. Simulations now cut every snapshot into a fixed number of chunks.

### Measurements

One group of 10 million keys (1.2 GB) with 3 voters, at 10,000 requests/s of which 6.5% are writes. All 10 nodes and the generator shared 8 cores, from which the host withheld up to a tenth.
A follower is killed, and counts as dead after 12 s. One run each; the seconds are from then on.

| state | scrub | transfer | until installed |
|---|--:|--:|--:|
| records, before this work (with 4 threads per process, and idle cores) | about 38 | about 15, afterwards | 54 |
| files, 4 workers, a floor of a quarter of the cores | 56 | about 10, meanwhile | 57 |
| and tables verified by reads of 256 KiB | 54 | | 55 |
| and an audit without allocations, 6 workers, a floor that doubles every 3 s up to half of the cores | 30 | | 31 |

The admitted snapshot sent 6 to 9 MB, and was installed 0.4 to 1.1 s after the gate opened.

**Wrong guess:** that workers would divide the scrub's time. The throttle bounded it, not one core: the leader's scan got 12.6 CPU-seconds in its first 25 s. The floor was still rising, and a slice that waits for a core is charged twice.
A scan costs several microseconds per key, half of it in the audit, which computes two SHA-256 sums for each head.

### Not built

- **Resuming within a file**, and reusing the tables of the receiver's own old store.
- **A faster confirmation.** The scrub after a snapshot still runs at the budget's share. Until it ends, the receiver counts toward no deletion.

**The target of 3 minutes for 133 million keys is missed.** Linearly, 30 s become 6.6 minutes (extrapolated). That includes the floor's rise 13 times, and two scans that shared 8 cores with the load, so it is probably high. The transfer alone would take about 2 minutes.

## A comparison in place of the gate's scrub

In the [second large run](large-runs.md#the-second-run), the followers' scrubs took 243 to 293 s and the loaded leaders' 10 minutes. The files need about 290 s at that link's 56 MB/s.
A profile of one worker on a filled store of 2 million keys (two scans of each kind, on a busy machine) gave these CPU times per key:

| part | µs |
|---|--:|
| verifying the tables | 0.2 |
| iterating and hashing | 0.65 |
| the audit | 1.1 |

| option | verdict (reasoned) |
|---|---|
| The leader hands over to a follower that has finished | The new sender has other files, so the transfer would start again, on a cold leader. |
| The leader hands over first, and sends as a follower | See "Resuming". |
| Hashing only the heads | A wrong reference would spread. |
| No verification of the tables | An eighth less, but a damaged table would stop the leader, perhaps the group's second last replica. |
| **No audit, and the page cache stays** | 0.85 µs in place of 1.95, so about 4.4 minutes on that leader (extrapolated). |

The audit finds what two equal stores have wrong. Copying such a store loses no evidence, because the copy counts for nothing until a full scrub, which follows every snapshot.
So the new entry's digests have a table of their own, and can only open the gate. Any difference, an unreadable table, a timeout or an earlier doubt leads to the old scrub.

The scrub also dropped every table from the page cache, to verify the disk. On a leader whose index exceeds its memory, that evicts the busy heads, which may explain why its refusals ended after 160 s although the scan went on.

**Found on the way:** with the new schedule, a seed of the consensus simulation stopped replaying in about one run of seven. After a power loss, a table sometimes had no checksum file.
Pebble syncs the directory only if a table was created since the last sync, and the checksum file is created when the table is closed. Closing now syncs the directory; 28 runs then replayed.
