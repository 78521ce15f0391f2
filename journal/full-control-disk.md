# A full disk under a control node's stores

## Problem

The log and Pebble's tables already waited for space. Pebble calls `Fatalf` when a write of its MANIFEST fails, and our logger panicked. On a full tmpfs,
adding an index group reproduced it at once: the node creates a store, as it does for every snapshot that it receives. A node with a full disk falls behind, so it would get snapshots.

## Options

| option | verdict |
|---|---|
| Fail the host and close it | `Fatalf` must not return and holds the database's mutex, so the close would hang (reasoned). |
| Always exit | Safe, but the node needs a supervisor and a rejoin for a condition that the log survives (reasoned). |
| Recover the panic around every `pebble.Open` | Failed: reopening a store writes its MANIFEST on a flush goroutine. Only a new store's first MANIFEST is written by the caller. |
| Repeat a failed fsync too | After a failed fsync the kernel may have dropped the pages, and the next one succeeds (reasoned). |
| **Chosen:** an error while a store is created; a repeated write once it is open; otherwise a logged exit with status 1 | |

A failed creation also left its directory until the next start, once per retry. It is now removed.
`TestControlNodeWithFullDiskRecoversWithoutRestart` panics on the earlier code. It ends by killing two other voters, so that every quorum needs the recovered node.
A store that was removed while the log could not be written also stayed until the next start, and is now deleted when the write succeeds.

## A stall that all disks share

`TestFullLoadCausesNoElection` failed on a machine whose one disk stalled for about 1 s. Two leaders handed over to a follower on the same disk, because it had
an entry that they had not applied. A follower that finished one more sync before the stall satisfies that. It must now also have the entries that were proposed
in the first 400 ms of the stall (`TestCommonDiskStallCausesNoHandover`).
