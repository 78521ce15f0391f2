# Deletion needs two replicas

## Problem

One flipped bit in a Pebble MANIFEST hid a table from one replica. That replica answered reference lists with a read barrier, a valid floor and
full coverage, and storage nodes deleted every copy of up to 18,000 of 24,000 bodies. A scrub finds such damage only later, and a deletion cannot be undone.

## Reference lists

These options were compared by reasoning; only the last was built.

| option | verdict |
|---|---|
| Require equal lists or digests | Two snapshots are at different log indexes. Under writes, some group nearly always differs, and collection would starve. |
| Read both at one log index | Needs retained snapshots, and a lagging replica delays every pass. |
| A digest first, and the list on a mismatch | Saves 36 bytes of traffic per reference but not the scan, and adds a second path. |
| The union of two complete lists from disjoint replicas | Chosen. One damaged replica contributes to at most one list, so the other is right by itself, whatever spans the damaged one claims. |

The second list is read after the pulls of the first, so repair starts as early as before, and works with one reachable replica. What only the second list
names is pulled before the pass reports. The fresh list that excuses a missing body is confirmed too, because that excuse releases previous members.

The simulation, in which all replicas of one node omit references, found a gap in 1 of 60 seeds: a range moved between the two lists, and that node
answered for it in both. Such a pass now counts as incomplete.

The price is two scans of the reverse index for each pass. Its effect on the duration of a large repair has not been measured.

## Other deletions on one replica's word

Reading the code for the same pattern found four more.

| path | damage | guard |
|---|---|---|
| Dropping a placement group | A root replica has an old placement record under a current epoch, and a starting node fetches its whole map there. | Two root replicas list the node's holdings from their own state. It costs two calls per epoch, and only if there is a copy to drop. |
| Purging a tenant | The root leader has lost the restore of a deleted tenant. Followers refuse its command, but it acts on its own result. | A second root replica confirms the state `purging`. |
| A range move | The exporter omits heads, and the release purges them on every replica. | A second replica compares each chunk with its own heads, except keys that changed since the export. Equal chunks cannot be required, because one hot key would block the move. |
| The leader's copy of previous heads in a log entry | An old head with a TTL makes every replica sweep the live head. An old head with the new hash makes every replica skip the reference. An absent one turns a delete into a no-op. | In these cases each replica reads its own record. Reading it for every write would add a random read per write on each follower. |

A damaged leader can still decide a condition wrongly, and leave a stale reference on all replicas, until it is found.

## A wrong guess

With the chunk check, the test that crashes the driver at every call ran out of time. The new retry loop was blamed first, wrongly. The test now made
32 moves of one range back and forth, and each import stored every request result again, so the export grew with each move. Imports now skip
the results that the target has, and the package's tests went from a timeout at 60 s to 4 s.
