# KB43 and KB44: a revoked token works behind a partition

`kb43_partitioned_gateway_accepts_revoked_token` and `kb44_minority_accepts_revoked_admin_token`. **Both stay open: no fix keeps the other promises.**
The part of KB43 that no promise requires, `gateway_with_half_of_groups_accepts_revoked_token`, is fixed.

- **Found by:** the fault tests of partitions, as limits of [the design](token-revocation.md).
- **Symptom:** A gateway that is cut off with a majority of every index group serves a token whose revocation got 504; half of the groups used to suffice. A gateway that is cut off with one control node shows the status to a revoked admin token.

## The fixed part

An independent model reviewer noted that the argument below proves nothing for a gateway that reaches only some of the index groups.

- **Fix:** A gateway refuses tokens 60 s after it last reached the root group or a majority of every index group. A survey does not count a group whose change of voters the root group has not recorded,
  so after 4 s without such contact the gateway also sends each leader a lookup without keys. Without that, a root outage during one change of voters would stop all tenants.
- **Result:** With one of two index groups on its side, the gateway refused the token 62 s after the partition. Before, it still served it when the script ended.
- **Cost:** If the root group and any one index group lack a majority for 60 s, every tenant gets 503, not only that group's keys; a gateway that starts meanwhile refuses at once.
  Three control nodes of the root group's cell can cause that, in a cluster of any size. While one index group is down, each gateway reads from the root group once a second.
- **Test:** `TestGroupThatConfirmsNothingMustHaveALeader`, and the script. `TestFewIndexGroupsConfirmTheDirectoryFor60Seconds` required service with half of the groups; it now requires the refusal.

## Why no fix exists for the rest

Take the set S of nodes that the gateway reaches, directly or through others, and two runs that are equal until S is cut off.
In run A, all other nodes have crashed. In run B, they continue and commit the revocation. No message enters S in either run, so the gateway acts alike in both.

- **KB43.** S has a majority of every index group, and not of the root group. In run A, only the root group lacks a majority, and tenant requests must continue without a time limit (G23). So the gateway serves the token in run B.
  The other side cannot help: it can only refuse the revocation, which leaves the token valid on both sides.
- **KB44.** S has no majority. In run A, the status must work for an admin token that one control node vouches for, because the operator needs it to recover. So the gateway shows it in run B.

## Failed attempt

`experiments/revocation/require-root-contact.patch` refuses tokens 60 s after the last contact with the root group. On real processes, with 6 control nodes:

| script | with the patch | without |
|---|---|---|
| run B: `kb43_partitioned_gateway_accepts_revoked_token` | passes | fails |
| run A: `long_root_outage_stops_tenants` | fails: every put got 503 after about 60 s, against G23 | passes |

## Options that were weighed, and not built

| option | result |
|---|---|
| Commit the revocation only once every index group has prepared it | The token then works on both sides instead of one. |
| Check the directory's version in each index group's log | The group on the gateway's side cannot receive the new version either. |
| Give one index group the root group's voters | No such S exists then, but only because every root outage stops all tenants. Clusters of 3 or 5 control nodes have this layout, and no KB43. |
| Require a majority for the status | Closes KB44, and removes the status and all metrics in the outages that they must diagnose. |
| Acknowledge an admin token's revocation only once every control node has it | The token still works behind the partition, and one stopped node makes every revocation report a failure. |

In both cases the token stops working once any node of S hears from the other side. In KB43 the operator is told, by 504 `revocation_unconfirmed`. In KB44 the token reads no key or value, and changes nothing.
