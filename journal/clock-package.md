# One package for clocks, and a limit on what is accepted as downtime

## Problem

The logic was in ten files of five packages, as methods of the index group, which read the replica, the map and the clocks from inside each decision. Nothing stated the rule that they shared.
A review also found that clocks that all start years ahead look like downtime, and expire every key with an expiry after 30 s.

## Options for the structure

| option | verdict |
|---|---|
| A model reviewer's rule of three inputs, in 37 lines | It passed 2,100 model runs only without one expectation: a majority of wrong gateways would cause 503 after each election. Not taken. |
| **The same decisions as a state machine without I/O** | `Leader.Update` takes one `Input`, and the other methods act at that instant, so no function passes times around or takes a lock. The old model and all example tests passed with their checks unchanged, and the model failed on the same 7 of 700 seeds as before (see below). |

| lines without tests | 33871786 | now |
|---|---|---|
| the ten files; now the five that connect the package | 1,215 | 580 |
| `internal/cluster/clocks` | | 1,160 |
| `bootclock`, the sampling of uptimes, and a request's check | | 170 |

So the code did not shrink: it grew by about 700 lines. About half of that is new behavior, [stopped clocks](stopped-clocks.md), [the earliest expiry](bugs/disputed-ttl-outlasts-outage.md) and the limit below.
The rest is the types and comments of the boundary.

## A wrong answer that the model already knew

[clock-outages.md](clock-outages.md) says that 1,500 seeds pass. On 33871786, `wrong_voters_after_drift` failed 17 of 1,500, with early expiry or expired keys served; the default of 8 seeds hid that.
After a drift of the voters by 3 s, the right gateways are logged as wrong. "A clock that was wrong outvotes none that was right" then let one gateway that went wrong decide the next outage alone.

| change | result |
|---|---|
| Such clocks cannot confirm, but may dissent | The model passed 700 seeds. `TestWrongGatewaysShortenNoOutageThatARightOneShows` failed, because they moved the dissenters' median. |
| **The range also covers the medians with and without them** | All example tests pass, and 2,500 seeds of each of the model's 8 kinds of run. |

## Steps of over a week

| option | verdict |
|---|---|
| Wait for an operator after every outage | Each restart after a night would need one. |
| Limit only outages | Clocks that all jump years ahead under a leader would still be accepted after 10 minutes. |
| **Limit every step forward** | One comparison. Keys still expire by the accepted clock, which is a lower bound, and new TTLs work. |

After a real outage of over a week, keys that expired in it get 503 until `group confirm-time`, as do the list pages with them. `cluster up` confirms by itself, so a local cluster has no such protection when it starts.
