# How a node judges its disk

## Problem

- A node whose directory was removed kept appending to its open segment and signing receipts, and the cluster was healthy with one durable copy.
- `EIO` counted as corruption. One failed read selected the segment for compaction, which then dropped all 100 intact copies of the test and removed the file.
- Both copies of the identity share a sector, so one bad sector stopped every start.
- A node whose mount was missing saw an empty directory, and was rebuilt onto the root filesystem.

The rejected options below were ruled out by reasoning, and not built.

## Read errors

Retrying for some time and then dropping the copy only moves the limit: an outage of any length may end. Ignoring the error never repairs a bad sector.
So the store does not decide. An unreadable copy stops counting, which starts its repair, and keeps its bytes until it is replaced or reads again.

Recovery used to seal a segment without its unreadable records, which hid them for good. Such a segment now gets no footer and no compaction, and each
scrub reads it again. A block that stays unreadable there holds up to 64 MiB until the disk is replaced.

## Removed and replaced files

inotify is limited to 128 instances per user by default, and would need polling as a fallback. The store compares inodes instead: one `stat` before each group commit
and each reuse of a stored copy, two per heartbeat, and a pass over all files at no more than 1,000 per second.

A changed data file is compacted, which keeps exactly the copies that its path still yields. Dropping its copies outright would destroy intact data
when a tool replaces files by equal ones. A changed directory ends the process, because only a start can tell a wiped disk from a missing mount.

## Missing mounts

| option | verdict |
|---|---|
| Refuse an empty directory without a flag | Breaks the replacement of a disk, and restarts after a wipe. |
| Refuse the root filesystem | Breaks local clusters and small deployments. |
| Read `/etc/fstab` | Misses mount units and mounts by hand. |
| A file beside the credentials | That directory is read-only under the systemd units. |
| Record the mount point in the map | Chosen. It cannot protect a node's first start. |

The first version took any file for data. A control node saves its incarnation before it gets a map, so the fault test found 1 MB written below the mount point.

## The committed rapid failure

`TestStoreMatchesModel` had a failure file with "4 of 5 bodies are lost" after a power loss. It does not replay on the commit that added it. With the fsync
of segments removed there, it replays with the same counts, so it records a planted defect. The unchanged store passed 20,000 random runs.
