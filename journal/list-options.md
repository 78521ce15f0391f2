# Lists in reverse, between bounds, and with values

## Problem

The latest 20 of 20,000 posts took 20 pages and a batch of gets, or keys with inverted numbers.

## Reverse

| option | verdict |
|---|---|
| the gateway scans forward and keeps the tail | Not built: its cost grows with the prefix. |
| leaders scan in reverse, without the list cache | Not built: a feed reads its last keys most often, and would meet each tombstone there every time. |
| **leaders fill and read the same cache in either order** | Chosen. A run stays ascending, and a page reverses a copy of each. |

A reverse position is an exclusive end, so a group is selected by the keys just before it. With that, `next_start` and the rule that a group states where its range ends serve both orders, and `as_of` too.
The delimiter's seek became an operation on the same span, which replaced the construction of the largest key with a prefix.

A cursor names its order, because one that is used in the other would silently list the wrong half. `start_after` is refused in reverse, since it could mean either bound.

## Values

A list entry has a hash, but not the placement of a small body.

| option | verdict |
|---|---|
| add the placement to list entries | Not built. Every list and the cache would pay for it, and a body may be collected between the list and its fetch, so a get is needed anyway. |
| a get for each entry | It is simple, but spends a lookup on each value that the gateway has. |
| **the gateway's cache by the listed hash, and a get for the rest** | Chosen. |

That get may find a later version. The entry is then replaced, or dropped if the key is gone. A scan permits both, and repeating the page instead might never end on a busy prefix.

## Measurements

`BenchmarkListOptions`, the whole cluster's CPU time per key in µs, 3 runs on 8 cores of a shared host. Only 8 requests are in flight, so a small page mostly pays for its read round.

| values | request | µs per key |
|---|---|---|
| 500 B | 20 keys, forward | 31, 30, 33 |
| | 20 keys, reverse | 26, 29, 34 |
| | 20 keys, reverse, not in the list cache | 44, 10, 35 |
| | 20 keys with values, not in the gateway's cache | 85, 33, 30 |
| | 20 keys with values | 35, 31, 29 |
| | 1,000 keys, forward | 1.6, 2.0, 2.2 |
| | 1,000 keys, reverse | 1.2, 1.4, 1.2 |
| | 1,000 keys with values | 4.7, 4.1, 3.6 |
| | one get for each key, from 64 connections | 102, 96, 110 |
| 32 KiB | 64 keys with values | 44, 44, 45 |
| | one get for each key | 113, 101, 105 |

These runs are short, and reverse always ran second, so they do not show that it is cheaper.

Through the TypeScript client, on 20,000 posts of 500 bytes, in 3 runs. The machine's load average was about 190 on 24 cores, so only the ratios mean anything.

| task | before | now |
|---|---|---|
| the latest 20, with values | 696, 1,123, 418 ms | 11.4, 8.8, 8.9 ms |
| all, with values | 10.9, 12.1, 7.3 s | 2.1, 1.8, 1.3 s |

## Tests

The simulation draws the order, the bounds and values for its scans. It caught a reverse scan that passes the start of its group's range at the first seed.
