# KB43 and KB44: a revoked token works behind a partition

`kb43_partitioned_gateway_accepts_revoked_token` and `kb44_minority_accepts_revoked_admin_token`. **Both stay open: no fix keeps the other promises.**

- **Found by:** the fault tests of partitions, as limits of [the design](token-revocation.md).
- **Symptom:** A gateway that is cut off with a majority of half of the index groups serves a token whose revocation got 504. A gateway that is cut off with one control node shows the status to a revoked admin token.

## Why no fix exists

Take the set S of nodes that the gateway reaches, directly or through others, and two runs that are equal until S is cut off.
In run A, all other nodes have crashed. In run B, they continue and commit the revocation. No message enters S in either run, so the gateway acts alike in both.

- **KB43.** S has a majority of every index group, and not of the root group. In run A, only the root group lacks a majority, and tenant requests must continue without a time limit. So the gateway serves the token in run B.
  An independent model reviewer noted that this proves nothing for an S with only half of the index groups. Refusing there is possible, but the loss of the root group and one index group would then stop every tenant after 60 s, so it was not done.
- **KB44.** S has no majority. In run A, the status must work for an admin token that one control node vouches for, because the operator needs it to recover. So the gateway shows it in run B.

## Options that were weighed, and not built

| option | result |
|---|---|
| Refuse tokens 60 s after the last contact with the root group | Closes KB43, and turns each longer outage of the root group into an outage of all tenants. |
| Commit the revocation only once every index group has prepared it | The token then works on both sides instead of one. |
| Check the directory's version in each index group's log | The group on the gateway's side cannot receive the new version either. |
| Require a majority for the status | Closes KB44, and removes the status and all metrics in the outages that they must diagnose. |
| Acknowledge an admin token's revocation only once every control node has it | The token still works behind the partition, and one stopped node makes every revocation report a failure. |

In both cases the token stops working once any node of S hears from the other side. In KB43 the operator is told, by 504 `revocation_unconfirmed`. In KB44 the token reads no key or value, and changes nothing.
