# Flipped bits in a leader's times

## Problem

A command has a checksum from its gateway on, but the leader adds the times ([typed-commands.md](typed-commands.md)). One flipped bit in elapsed time made every replica drop its stored results and
sweep every key with a TTL, and neither time goes back. The state that yields it stays in memory for a whole term.

## Options

Only the chosen one was built.

| option | verdict |
|---|---|
| Followers refuse a time far from their own clocks | Wall clocks would decide whether a group accepts entries. |
| Apply limits the advance per entry | A stopped process resumes with any advance, and confirmed steps are unlimited too. |
| Two `clocks.Leader`s in lockstep | Twice the work for each batch of lookups, and a gateway's sample between the two updates makes them differ. |
| A checksum in the entry alone | It misses the state, which is exposed for far longer. |
| **Checksums of the state and of the entry, and a repeated reading** | The protections overlap: the leader verifies the entry against the state *after* it has computed the entry's checksum. |

The voters' medians need no check. A synchronized leader follows them by at most 1.5 s, and a new one only as far as the gateways agree.

I first missed the committed elapsed time in each replica's memory, from which a leader starts, and to which it catches up. It now has three copies, because a checksum would need a way to recover.

A damaged entry is applied as an empty one. Stopping would stop every replica for good, and applying its commands without a time would skip their deadlines.
The decoder empties it, so that a salvage agrees with apply.

## Cost

An entry grows by 10 bytes. Each reading of the group's clock, which is one per batch, takes about 30 multiplications. Neither was measured.

## Tests

`TestNoReplicaAppliesAnEntryWithAFlippedTime`, `TestLeaderDiscardsStateWithAFlippedBit` and `TestFlippedReadingOfTheMonotonicClockIsRepeated` each failed with their check removed.

## Not covered

A flip that moves one reading by under 400 ms, which is within the tolerance of expiry. A flip in one replica's copy of group time acts like a wrong record: the others judge each sweep by their own.
