# Members share reference scans

## Problem

In 0.1.0, a repair of 10 million bodies cost the control layer 26 CPU seconds: each of three members listed every reference. [Two lists per member](two-replica-deletion.md) then doubled the scans, to six per reference.
A deletion needs two replicas, so two scans are the minimum without new state.

## Options (reasoned; only the last was built)

| option | verdict |
|---|---|
| The second replica sends a digest | It saves a transfer, and no scan. On a small cluster under writes, the digests mostly differ. |
| Each replica maintains a digest per prefix on apply | One scan less per member, but every write pays, and range moves change what a digest covers. |
| One member passes its lists to the others | One storage node's memory could then delete all three copies. |
| **Chosen:** a replica keeps a scan for the other members | Each member still hears two replicas, after its own read barriers and history checks. |

## Why an older scan is safe

A request names the floor of its sender's map, so its scan started after that fence. To another member, the scan is like one that it had requested under that floor and received late,
which the protocol always allowed. That member deletes and reports under the lower floor.

The first draft missed one case. A pulled copy has no pin, so an older list would delete what a newer one had just brought. A node therefore accepts only scans from after a fence that none of its earlier lists had seen.
`test/planted` removes each of the three conditions.

- All members must ask the same replicas. They choose those on nodes that lead no index group, which also keeps the scans away from lookups.
- The second list is read during the pulls, not after them; otherwise the new member of a large group would come minutes late.
- Audits run at a different time on each node ([idle-cpu.md](idle-cpu.md)), so they share nothing, and still ask random replicas.

## Measurements

12 storage nodes and 3 index groups of 2 million keys, without requests, on shared cores. A node with 1.5 million bodies is killed. CPU seconds of the repair, in alternation; the later binary also has other changes of that hour.

| | control, less its idle use | storage |
|---|--:|--:|
| six scans | 2.1, 2.1, 2.0 | 21.6, 19.3, 18.3 |
| two scans, and a counting sort | 1.3, 1.2, 0.8 | 11.2, 10.6, 9.1 |

That is 7.5 s for 10 million bodies (extrapolated), or 14% of the 3.07 cores and 17 s of the storm in [scale.md](scale.md): the target of 10% is missed on that cluster. Six transfers remain, besides the two scans.
The sort alone took the lists' cost on storage nodes from 4.7 s to 1.0 s, in one profile each at 8,000 requests/s.

At that rate, with all 19 processes on 6 cores, get p99 was 5 to 12 ms in most seconds, and 42 to 88 ms in the 3 s of copying (two runs; 200 and 370 ms at worst in two earlier ones on a busier machine).
The target of 25% is missed there: the storage nodes' 10 CPU seconds fall into those 3 s, on the cores of the gateway and the leaders. It was not run on separate machines.
Both runs also had 3 s with up to 79 ms shortly before the kill, whose cause was not found.

## On separate machines

24 storage nodes on 6 machines, one index group of 80 million keys, and 32,000 requests/s. A node with 10 million bodies is killed. Bodies were still read from the page cache.
The control nodes were compacting the freshly filled index, which flatters the percentage. The lists of this run count as wrong, because they return the filler's keys.

| seconds after the kill | control cores | get p99 of the median second |
|---|--:|--:|
| before | 6.9 | 38 ms |
| 0 to 10, before the node counts as dead | 8.8 | 39 ms |
| 10 to 35, the repair | 8.3 | 51 ms |

So 19 of 54 CPU seconds preceded the repair. Puts had failed on the node before it was suspect, and their reports started a reconciliation of all its placement groups.
Such a report now waits until each member has sent a heartbeat. In a repeat, control CPU stayed at 2.1 cores in those 10 s. A root leader that fails in that second loses the report, and the hourly audit then supplies the copy.

That repeat listed 107 million references and scanned 103 million, partly for [nodes that became suspect](repair-rate.md#small-bodies-took-all-of-a-disks-operations). **Sharing failed there.** By calculation, the lists of one node
take 360 MB, and a control node keeps 128 MiB of them until their third reader comes. With 5 cells each node would need 72 MB. A larger cache was not tried.
