# Purging one tenant on request

**Problem.** Purging one tenant needed a lower retention for the whole cluster, which purged every other deleted tenant too.

**Design.** `POST /tenants/{id}/purge` proposes the existing change from deleted to purging, with a flag that skips only the check of the retention.
The root leader's loop does the rest, so a paused collection, an unconfirmed history and the second replica's confirmation apply unchanged.
The client polls `GET` on the same path, and then calls `/reconcile`.

| option | why not |
|---|---|
| one long request on the server | It needs its own timeouts in the gateway and both proxies, and resumption after a leader change. `/reconcile` has these already. |
| backdating the tenant's deletion | The tenant stays restorable after the response, and a raised retention cancels the purge. |
| accepting a name | Several deleted tenants can share one, so a repeated command would purge the next. |
| "purged" once the directory drops the tenant | That only means that every group has its tombstone. The sweeps follow, and a reconciliation before their end keeps the bodies. |
| "purged" for every unknown id | A wrong id would report success. The index groups' tombstones tell the two apart. |

The keys count as removed when the usage is complete and 0, and no range move overlaps the tenant, since usage omits heads that a group stores without owning them.

**Measured**, once each, on 13 processes of a busy machine with 2 index groups and a history: 2.9 s for 1 key, and 24.5 s for 50,000. The storage nodes then counted 0 bodies, from 9 and 150,003.

**Limits.**

- Tombstones hold only serial numbers. A wrong id whose low bits are those of another purged tenant looks like a repetition, so the command then says that it started no purge.
- The later of two deleted tenants with one name cannot be purged first. The first version allowed it, and a repeated script then purged the other one too.
- The request is in neither the simulation nor the recorded fault tests, and no test runs it during a range move.

## `--wait` returned while copies remained

In 6 of 49 purges at peak load, one storage node still had a body when the command succeeded. A pass counts as complete although it skips bodies that a download holds, and whole shards whose base pin has reached its floor.

| option | verdict |
|---|---|
| Count such a pass as incomplete | One slow download would block a repair. |
| Require one reconciliation that skips nothing anywhere | Any tenant's download of an overwritten value would fail it. |
| **Report `is_collected` for each pass, and keep its highest floor per member** | Each member needs one clean pass since the first fence, not all of them at once. |

The client repeats the reconciliation up to 5 times, and then fails instead of claiming success.
