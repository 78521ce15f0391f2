# Atomic writes

## The problem

A unique index needed two conditional puts. A crash between them blocked the address, and taking such claims over gave duplicates for 52 of 200.

## One command

[Typed commands](typed-commands.md) already validated all mutations before they changed a key. What was missing:

| need | choice | rejected |
|---|---|---|
| a key that is only checked | the mutation `Check` | a list of its own, which every check of ownership and time would have to visit too |
| the receipts of each put | `receipt_counts` beside the flat list, empty for one put | a nested message, which costs every put an allocation |
| the position of each key's previous head | counted while decoding. An entry with a damaged command ignores the leader's copies. | a count in `LoggedCommand`, as planned: no checksum would cover it before the entry's |
| a change record for each key of a moving range | the key's index in the high 32 bits of the record's position | counting positions by keys, which changes the formula that entries below level 3 need |
| the failed checks of a repeated 412 | a bit for each mutation, in the version and the expiry of the stored result | evaluating them again, which could name other checks, or none |

The request id comes from the tenant and the `Idempotency-Key`, without a key. With the first key in it, the same idempotency key on another set of keys would be applied, and not get 422.

`BenchmarkCommitOf64Puts` is unchanged. Both versions shared one core, five times, with 1,500 requests each:

| | before | after |
|---|--:|--:|
| user CPU, s | 6.10, 6.51, 7.11, 7.47, 7.96 | 6.10, 6.54, 7.12, 7.51, 7.93 |
| allocations per request | 419 | 419 |
| allocated KB | 236 | 240 |
| log bytes | 10,420 | 10,420 |

Wall times on separate cores ranged from 2.6 to 3.8 ms for one binary, and showed nothing.

## One group

The setting is only a flag. The planner gathers any flagged tenant that has several ranges, so a failover, a restore or a route repair needs no state of its own, and enabling waits by requesting the same move.
The target is the group of the tenant's first key. The group with most of its keys would often move less, but that choice changes while the move runs.

A suggestion of the planner is trimmed to whole flagged tenants. A large one at the start of a group's range would then be suggested and dropped for ever, so the planner asks again for the keys after it.

Apply trusts none of this, and checks every key. The simulation therefore divides tenants at random under atomic writes. With ownership checked for the first key only, 4 of 8 seeds fail.
With a change record for the first key only, **all 8 passed**, probably because few writes fall between a copy and its freeze. Only `TestRunningMoveCopiesEveryKeyOfAnAtomicWrite` finds that bug.

## What I missed

Salvage replays entries with its own list of keys, which had only the first of each command. It would have kept an outdated head of every other key without naming it.
It also replaces an unreadable head by the leader's summary, from which an increment took empty attributes. No test failed for either; I found both by searching for the users of `GetFirstKey`.

## Speed

`BenchmarkWritesOfOwnKeys` through the Go client, on cores with a load of 140, one run of 4 s each. Only the ratios mean anything.

| keys × bytes | 1 writer: atomic, ms | the same puts, concurrently | 16 writers: atomic, /s | the same puts |
|---|--:|--:|--:|--:|
| 1 × 100 | 22 | 25 | 626 | 679 |
| 2 × 100 | 16 | 12 | 601 | 668 |
| 100 × 100 | 23 | 34 | 175 | 82 |
| 100 × 10,000 | 57 | 44 | 67 | 80 |
| 1 × 1 MiB | 40 | 23 | 119 | 151 |

An increment of a key of its own ran at 702/s beside those 679 puts, and in three more pairs at 912, 867 and 811 beside 881, 1,090 and 889. One run gave 65/s, directly after puts of 1 MiB had taken 142 ms; I take that for a stall of the shared disk.
A run on 8 cores of their own is in `docs/atomic.md`, and also precedes the next change. The worst gap is JSON with base64. Vector instructions for base64 then lowered the gateway's decoding of 1 MiB from 3.1 to 2.2 ms (`BenchmarkLargestValue`, 3 runs).
The client's encoding takes 2.8 ms more, and an edge process decodes the body too, to find the keys that it must invalidate.
