# Erasing deleted data within a period

16 minutes after a purge, a tenant's keys and values were still readable in segments, index tables and logs. Every compaction is driven by space, and a quiet cluster never needs any.

## Options

| option | verdict |
|---|---|
| A key per tenant, which a purge destroys | Covers no single deleted key, and puts a cipher on every get. Not built. |
| Punch or overwrite each dead record | Overwrites sealed files beside live records, and needs a log of deletions, which the store lacks. Not built. |
| Track the age of each deletion, and rewrite a file just in time | Needs stored state on every node. With random deletions, nearly every file is due in each period anyway. Not built. |
| **Passes at fixed times of the wall clock, with the existing compactions** | No stored state but the setting, and nothing on the request path. |

A pass erases what was deleted before its start. Three per period leave room for one that a restart interrupts, and for their duration. A timer from the process's start would never fire on a node that restarts often.
The times are spread by node id, so the voters of a group do not compact together. A node whose last complete pass is older than the period reports a problem. That age starts again with each process.

## What each kind of file needed

- **Segments.** The compaction's estimate of garbage includes padding, so it cannot tell one dead record from none. A flag now does. It is also set for a relocated copy that was deleted before it was indexed, and after the scan of a torn segment.
  A pass takes 16 segments at a time, because it holds the mutex that ordinary compaction needs on a filling disk.
- **The log.** Truncation is not enough: it renames old files to spares, and a new file is a spare that is overwritten from its start. A pass deletes the spares, starts a new file, and deletes the older ones after a checkpoint.
- **Tables.** `Compact` does not rewrite the last level, and *moves* a table that overlaps no other, so a tombstone, which has the key, can arrive there intact. Pebble removes it only from a table with over 10% of them.
  A pass therefore compacts, looks for old tables that still have tombstones, and deletes an impossible key inside each, which forces a rewrite.
  A range key would be the cleaner marker, but the salvage does not read those. `Compact` also selects its levels before it flushes, so the pass flushes first.
  Ranges of 1 GiB bound the temporary space, and each waits for the background budget.

## A restart undid a collection

The first version assumed that the reconciliation after a restart deletes the copies again that the restart has indexed. It does not: a restarted node pins every copy, so they stayed until the hourly audit, as an independent model tester found.
The root leader now repeats a node's audit under a new fence until its process has reported `is_collected` for each placement group. It does so only if a sixth of the period is shorter than the reconcile interval.
With such a period, a new root leader, which lacks those reports, starts one audit on every node. A log of deletions would avoid that, and change the store's format.

## What remains

A `MANIFEST` names the first and last key of every table that has existed since it was started. Pebble starts a new one at 128 MiB or after a restart, keeps the previous one, and has no call to force that.
A tiny `MaxManifestFileSize` would rotate it often, though not at a known time, and would change the files that the integrity checks rely on in every cluster. It is a documented exception instead.

## Evidence

`deleted_data_stays_on_disk` searches all data directories of real processes for random keys, values and metadata. With a period of 30 s, they were gone after 11 s and 9 s in two runs, and without a period they stayed.
Without the marker, the tests with a moved table and with a snapshot fail. After an import of 300,000 keys, the first pass of a control node took up to 9 s on a saturated host, and the next 1 s, which is the schedule's resolution (one run).
The cost of a pass over a large store, and its effect on the latency of requests, were not measured. The simulation has no erasure.
