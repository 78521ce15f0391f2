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
- A group that does not answer within 500 ms counts as empty. Refusing would spread one group's outage to all of the tenant's keys.
- While a range moves, both groups count it, so a tenant near its quota can be refused for those seconds. That was already so, and **is not fixed**. Only the two tenants at the ends of the range are affected,
  because a group is asked only for the tenants that are routed to it. Subtracting a scan of the range on each request was rejected: a tenant could then start scans of 500,000 keys at will.
  The next step is a running sum of the changes inside the range, kept in the published state, and one scan per move and leader to find its starting value. That needs no new format.

## Result

Stored bytes divided by the quota once every writer had got 403. 16 writers on one gateway of a local cluster, on a busy machine; 3 runs each.

| quota and value size | before | after | bound |
|---|---|---|---|
| 100 MiB, 1 MiB | 1.76, 3.20, 2.05 | 1.06, 1.11, 1.13 | 1.17 |
| 4 MiB, 8 KiB | 2.03, 1.77, 1.23 | 1.008, 1.016, 1.018 | 1.04 |
