# KB43 and KB44: a revoked token works behind a partition

`kb43_partitioned_gateway_accepts_revoked_token` and `kb44_minority_accepts_revoked_admin_token`. **Both stay open: no fix keeps the other promises.**
The same holds for `gateway_with_half_of_groups_accepts_revoked_token`, whose fix was built and undone.

- **Found by:** the fault tests of partitions, as limits of [the design](../token-revocation.md).
- **Symptom:** A gateway that is cut off with majorities of half of the index groups serves a token whose revocation got 504. A gateway that is cut off with one control node shows the status to a revoked admin token.

## Failed attempt with half of the index groups

An independent model reviewer noted that G23 proves nothing for a gateway that reaches only some of the index groups.

- **Attempt** (`experiments/revocation/require-every-index-group.patch`): A gateway refuses tokens 60 s after it last reached the root group or a majority of every index group.
  It also probes each leader, because a survey does not count a group whose change of voters the root group has not recorded.
- **Result:** With one of two index groups on its side, the gateway refused the token 62 s after the partition.
- **Why it was undone:** An independent model tester showed with `root_and_one_group_stop_all_tenants` that crashes alone then stop every tenant, also in groups that have a majority. Two or three control nodes suffice, in a cluster of any size.
  That breaks G15, and T8 permits the refusal only below half of the groups. The two runs of the argument below look alike here too, so no build can both serve after crashes and refuse behind a partition with the same set of groups.

## Why no fix exists

Take the set S of nodes that the gateway reaches, directly or through others, and two runs that are equal until S is cut off.
In run A, all other nodes have crashed. In run B, they continue and commit the revocation. No message enters S in either run, so the gateway acts alike in both.

- **KB43.** S has a majority of every index group, and not of the root group. In run A, only the root group lacks a majority, and tenant requests must continue without a time limit (G23). So the gateway serves the token in run B.
  The other side cannot help: it can only refuse the revocation, which leaves the token valid on both sides.
- **KB44.** S has no majority. In run A, the status must work for an admin token that one control node vouches for, because the operator needs it to recover. So the gateway shows it in run B.

## Failed attempt with all index groups

`experiments/revocation/require-root-contact.patch`, which applies after the other patch, refuses tokens 60 s after the last contact with the root group. On real processes, with 6 control nodes:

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
