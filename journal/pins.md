# Pins on a storage node

## Problem

A put pins its body at the put's epoch, and collection spares every body pinned at the pass's floor or later. There is one pin per stored body per put, in memory.
Fences stop while an index group is down, so the pins need a bound that does not depend on them. A pin below the current floor cannot simply be forgotten:
a running pass may have started with an older floor and an older list.

## Options

All but the last were reasoned about and not built.

| Option | Outcome |
|---|---|
| Exact map; forget pins below the floor while no pass of their placement group runs | Couples the put path to the scheduling of passes, and needs a second mechanism for the bound. |
| An epoch in each index entry | No bound is needed, but 4 to 8 more bytes for each of 10 million bodies, and a pin must exist before its entry does. |
| Fixed array of epochs indexed by hash bits | Never forgets, so it is safe. With 65,536 slots and 30,000 puts since the floor, 37% of the garbage survives each pass. |
| Fixed set-associative table of 1 MiB | Exact for about 80,000 pins. At 20,000 puts/s that is 4 s, shorter than a pass, so nothing would be collected under load. |
| Sharded map that merges old pins into a base pin per shard | Chosen. |

A merge raises the shard's base pin to the highest epoch that it removes, so no body's pin ever decreases. That one invariant replaces the rule about running passes,
gives the bound (256 shards of 4,096 pins), and is also the pin after a restart. Shards follow hash bits and not placement groups, so a doubling needs no code.
The cost: a merge during a pass can postpone that shard's garbage to the next pass.

## Measured

`go test -bench StoreBodies ./internal/storage`, batches of 16 bodies of 1 KiB, without the disk: 2.7 µs per body for hash, membership, pin and signature, and
4 allocations per batch (one run, load average 40 on 32 cores). Decoding the request allocates one more object per body.
In a profile of a real node at 900 stored bodies/s, hashing was 7% of the samples; system calls and futex wakeups were 56%.

## Evidence that the tests detect a missing safeguard

`interleaving_test.go` runs the production code through all 11,550 orders of the steps of a put, a fence and a pass, for uploads and for renewals. It finds a loss
when the index group does not enforce the fence. `collection_test.go` has one trace per safeguard. Each of these edits was applied, and made a test fail:

| Edit | Interleavings fail | Directed tests fail |
|---|---|---|
| No pin | yes | yes |
| A pin at exactly the floor does not count | yes | yes |
| Delete below the map's epoch instead of the floor | yes | yes |
| Read the floor again at deletion | yes | yes |
| A pin can decrease | no | yes |
| A merge does not raise the base pin | no | yes |
| No pin after a restart | no | yes |
| Delete outside the lock | no | yes |
| Delete with an incomplete list | no | yes |
| Ignore a snapshot's floor | no | yes |
| Ignore the coverage of the key space | no | yes |
| Overlapping passes and drops | no | yes |
| A drop ignores pins | no | yes |
| Accept an epoch below `changed_epoch` | no | yes |

A wrong first version: `VerifyBody` deleted a copy that failed its hash by name, which could have removed the intact copy that a concurrent put had just written.
The store now drops it by location.
