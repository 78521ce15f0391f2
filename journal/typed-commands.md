# Typed commands, and a storage id apart from the hash

## The problem

One message, `wire.Write`, encoded a put, a delete, an expiry update, a copy's 404, a cancellation and a query for a stored result. Which one it was followed from
empty fields and flags: a query was a put without receipts, and was answered with "stale epoch". An empty `Commit` read the time or delivered a clock sample, and `NOT_OWNED` stood for
a moving range, an uncertain time and diverged replicas. Atomic writes, increments, history and a change feed would each have added flags to it.

The leader also took each write apart and encoded it again, so a bit that flipped there was checksummed as if it were right, and every replica stored it.

## The fingerprint came first

The fingerprint of an `Idempotency-Key`, and the content id of an SDK's write, were SHA-256 of the marshalled `Write`. Any new schema would have answered 422 to a retry across the upgrade.
`gateway/writeid` now encodes those bytes by hand. `TestWriteIdentitiesAreFrozen` has the values of 16 kinds of request, printed by the code of 33871786.

It caught a mistake at once: I had assumed that a copy's source is hashed with SHA-256 too. It is BLAKE3.

## The command travels as bytes

| option | result |
|---|---|
| A nested `Command` in the request and the entry, with a checksum over a canonical encoding of its fields | Not built. Every replica would allocate 7 messages per put and encode them again to verify, and a new field would be unprotected until someone added it to that encoding. |
| **The gateway encodes the command once. The leader logs those bytes and the CRC-32C, beside its verdict on the receipts.** | Chosen. The checksum covers every present and future field. |

Receipts stay outside the command, because the log does not need them. Their epoch is inside, because the fence compares it.

`wire.CommandBuffer` holds the messages of one put inline, so decoding allocates nothing. `CheckKnown` walks a message by reflection, so an unconditional put sums its six lengths of unknown fields instead.
A test follows the schema and plants a field in every message, so that this shortcut cannot fall behind.

Each replica builds the head itself. So a later level can change heads and references without touching commands.

### What each verifier does on a mismatch

| verifier | action | why |
|---|---|---|
| the leader, on receipt | fails the request as unavailable | Nothing is logged, and the gateway encodes its next attempt again. |
| every replica, at apply | refuses that command with `CHECKSUM_MISMATCH`; it takes no version and stores no result | The consensus layer verifies the entry's own checksum before and after apply, so the damage preceded the proposal, and all replicas have the same bytes. |

Stopping at a mismatch, as for a damaged entry, would have stopped every replica for good. `TestNoReplicaAppliesACommandThatWasDamagedInTheLeader` flips each bit of a command in the leader's queue.

Not covered: a flip in the gateway before it encodes; the leader's own additions to an entry (its time, its verdict and its copies of the previous heads) before the entry's checksum; and anything below feature level 3.

What one flipped bit in those additions does. Only the last row was tested.

| field | effect |
|---|---|
| `time_ms`, `elapsed_ms`, the accepted clock | **Can lose data.** Group time never goes back past a removed head, so a later time expires keys that have an expiry. A later elapsed time also drops stored results, so a repetition can apply twice. |
| `latest_time_ms`, `earliest_time_ms` | The entry's TTLs end late, or their keys get 503 for a while. |
| the verdict on the receipts | A put is refused and repeated. A put with too few copies passes only if its gateway also sent too few receipts. A changed node id misdirects a reader's first attempt. |
| a previous head | **It could lose a delete**, which reading had missed: a flip that made the version 0 left the hash, so the copy passed for another body and for an absent key at once. `TestFlippedBitInACopyOfAHeadLosesNoWrite` flips every bit. Now conditions, deletes of a seemingly absent key and puts of the same body read the replica's own head, and a sweep verifies the expiry. A reference, an expiry record or the usage can stay wrong. |

No check was added for the times. They are encoded microseconds after they are read, and a checksum taken at the reading would miss a flip in the leader's clock state, which stays in memory for a whole term.
Followers could refuse a time far from their own clocks, but wall clocks would then decide whether a group accepts entries.
[time-checksums.md](time-checksums.md) has the later fix.

## One apply path

`applyCommand` deduplicates, validates all mutations, mutates all keys and records. Mutating cannot fail. All mutations of a command share one version, so a stored result stays 57 bytes.
From level 3 on a delete takes a version too. The result under a content id still says 0 for it, because it is compared with the key's live version.

`wire.MaxMutationCount` is 1. An atomic write has to raise it, and also: count positions by keys (a damaged command cannot say how many it has, so `LoggedCommand` must), group the receipts by put, and write a change record for each key of a moving range.

The old forms are converted at three boundaries: `indexclient/feature_level.go`, `index/legacy_commit.go` and `state/legacy.go`. With `wire/legacy_write.go` and their schema they have 329 lines.
A converted put keeps the head bytes that its leader encoded. Decoding them and encoding again would have had to reproduce format 1, which lacks `attribute_bytes`.

**The proof** is a log that the code of 33871786 wrote (`index/testdata`): 1,546 entries of two groups with 3,610 outcomes, 13 statuses, 8 moves, entries of format 1 and a rise to level 2.
One test replays it and compares every outcome, and a digest of all records after every 16th entry. Another converts the recorded requests to commands and back, and compares the entries' bytes.
My first recording never reached level 2, because a map with an unchanged epoch is ignored. Only the level 3 tests, which failed for the same reason, showed that.

### Stored results have a kind in the code, not on disk

`resultKind` names the five kinds, and one function derives their ids. I planned to store the kind in the status byte from level 3 on, and did not: a group must find the results from before the level rose, and those that
a move brings, so the ids cannot change, and nothing would have read the stored kind. The kinds did show that nearly every write probed for a cancellation that did not exist. A bucket now knows whether it has one.

## Cost

`BenchmarkCommitOf64Puts` decodes a request, checks its receipts and applies it on 5 replicas in memory, without Raft. Both versions ran at once, on one core each, on a machine with a load of 15 to 50.

| | 33871786 | typed commands |
|---|--:|--:|
| ms per request, 5 runs | 3.16, 3.01, 3.33, 3.24, 3.37 | 3.07, 3.25, 3.44, 3.36, 3.49 |
| allocations | 482 | 444 |
| allocated KB | 446 | 398 |
| log bytes per put | 155 | 172 |

So it is **about 3% slower** here (0.3 µs per put and replica), and the log grows by 11%. The goal was no loss. Each replica now verifies and decodes a nested message and builds the head, which only the leader did.

| step | effect, from profiles |
|---|---|
| first version | +2 to +6%; decoding a command costs 0.26 µs |
| no probe for cancellations in a bucket without one | saves 0.2 to 0.3 µs per put and replica |
| the head appended directly, and the list of previous heads reused | 35 allocations fewer; the time is within the noise |

A hand-written decoder might recover the rest. It would be a second definition of the schema. The gateway was not measured: it allocates the encoded command, and no longer the request id.

Without generated code and tests, the commands added 1,828 lines and removed 743, including the 329 for old forms. `state/apply.go` went from 307 lines to 168.

## The storage id

A hash was the client's digest, the key of placement, and the name in receipts, pins and references. A writer that chooses the placement, and erasure coding, separate those.
`body.StorageID` is now a type of its own, `body.Ref` joins it with the hash and the size, and `body.Redundancy` replaces `CopyCount` and `MinDomainCount`. No format changed.
Two uses of `CopyCount` turned out to count the domains of voters, and have their own constant.

Outside `body/ref.go`, these places still derive one from the other, and are the list for a new placement:

| conversion | callers |
|---|---|
| `NewRef` | a head, a head's summary (with `SharesBody`), a put and an upload |
| `GetDefaultStorageID`, `ComputeStorageID` | the search for `from_hash`; the recovery of a segment without a footer |
| `GetExpectedHash` | a storage node's verification of uploads, reads, trees and pulls; the report of missing bodies |

The compiler cannot see through byte slices, so I made the id differ from the hash in 5 bits, through an overlay of `ref.go`. The simulation and the tests of `storage` and `test/api` passed.
