# Bounding the overshoot of a quota

## Problem

The root leader measures usage every 1 to 5 s and sets a flag in the tenant directory. Until the flag arrived, a writer could store whatever its bandwidth allowed.

## Options (reasoned, except the chosen one)

| option | verdict |
|---|---|
| Measure more often in the root leader | The overshoot stays proportional to the writer's rate, and idle tenants cost more. |
| Refuse in the index's state machine | Exact for a tenant in one group, but it needs the quota in the log entry, which an older release would apply differently. It needs a new format version. |
| Measure before every put | One more round trip for each put of a tenant with a quota. |
| **Chosen:** each gateway measures after every 1% of the quota that it accepts | One atomic addition per put. Concurrent puts share a measurement. A tenant without a quota pays nothing. |

A put is admitted only if it fits into that 1% or was in progress during a measurement below the quota. So each gateway adds at most 1% and the puts in progress at its
last such measurement. The flag remains: it refuses a put before its upload, and covers gateways that have just started.

- A Workers KV bulk put is admitted as a whole. Otherwise a quota would stop it midway, with 504 in place of 403.

## Result

Stored bytes divided by the quota once every writer had got 403. 16 writers on one gateway of a local cluster, on a busy machine; 3 runs each.

| quota and value size | before | after | bound |
|---|---|---|---|
| 100 MiB, 1 MiB | 1.76, 3.20, 2.05 | 1.06, 1.11, 1.13 | 1.17 |
| 4 MiB, 8 KiB | 2.03, 1.77, 1.23 | 1.008, 1.016, 1.018 | 1.04 |

## Usage during a range move

Each group reported the heads that it stored, so a moving range counted twice from the first imported chunk to the end of the purge. `GET /v1/usage` was wrong for those seconds,
and a tenant near its quota got 403. A tenant inside the range was not affected, because only its owner is asked. The two tenants at the range's boundaries were.

| option (reasoned, except the chosen one) | verdict |
|---|---|
| Subtract a scan of the range on each request | A tenant could start scans of 500,000 keys at will. |
| Scan in the state machine, when the move begins | It would stall the group's writes, and again after each restart. |
| Store the target's count in the move's record, and subtract it at the source | The target drops expired heads that the source still has, so the result is inexact. It also changes the format. |
| **Chosen:** a running sum of the changes to the two tenants' unowned heads, and one scan for its origin | Exact. The scan runs on the throttled workers, once per move, leader and boundary, and only if that tenant's usage is requested. |

That alone left a second way to count twice: the source answers just before its release, and the target just after its activation. So each response names the spans
that it covers, and the caller accepts a sum only if they partition the tenant. The gateway and the root leader had a function each for that sum; they now share one.
The request also passes a read barrier now. Before, a deposed leader could report old usage.

The unit test compares every phase with a model, with and without restarts. It fails without the running sum, or if the scan's result is reused across a restart or across moves.
The last of these passed at first: the running sum stays valid into a move that imports, so the test needed a group that releases twice. The conformance test fails on a cluster without the subtraction.

## A group that does not answer

At first it counted as empty after 500 ms, so a tenant in two groups could store a whole quota in one of them while the other was down.

| option (reasoned, except the chosen one) | verdict |
|---|---|
| Use the group's last answer | A gateway or root leader that has just started has none, and a gateway with little traffic has an old one. |
| Ask any surviving replica | It still needs a rule for a group with no reachable replica. |
| Refuse at once with 503 | One group's outage would stop the tenant's puts to all groups, possibly at the first put. |
| **Chosen:** renew the 1% once after an incomplete measurement, and then answer 503 | The overshoot is bounded, at 2% per gateway. Only large tenants span groups, and 1% of a 1 TB quota on each of 50 gateways outlasts most outages. |

The timeout rose to 3 s, so that a failover does not use up the renewal. A put that needs a measurement waits that long during an outage.

## Keys and metadata

Only values counted, so empty values with 1,000-byte keys and metadata passed any quota. A quota of 1 KiB now admits 8 such puts from 8 writers.

| option | outcome |
|---|---|
| A fixed charge per key | Not built. It is either 2.3 KiB, which is 10 times a typical small pair, or no bound. |
| Compute the size from the stored head | Not built. Format 1 never added it, so a delete would subtract too much, and a log entry has only the start of the previous head. |
| Count again at the upgrade | Not built. It is a scan of every head inside one apply. |
| Each head records what it was charged | Chosen. It costs 2 or 3 bytes per head and a second journal row. Old heads are charged from their next put. |
