# Salvaging a group

## Problem

A replica with one unreadable block sets aside its whole store. If every replica has one, the group never elects a leader, although nearly every record is
readable somewhere.

## Reading a damaged store

| option | result |
|---|---|
| Drop the damaged table, and open the rest | The older tables then show overwritten values and deleted keys. Rejected. |
| Pebble's iterator, with a seek after each error | It does not say where the damage ends, and fails on keys whose newer version is intact. Not built. |
| Merge the tables directly | Chosen. A bad block is a gap up to its separator in the table's index. A key in a gap counts only if its sequence number exceeds all of that table's. |

Wrong guess: with the consistency check off, Pebble would list the tables of a store that lacks one. `SSTables` fails instead; 2 of 24 random seeds then had no usable store.
The file system that it gets now lists the missing names.

Without a MANIFEST, nothing shows a missing or obsolete table. Such a store is used only on request.

## Combining replicas

Stores stop at different log indexes. Filling the newest store's gaps from an older one would return values that were since replaced.

| option | result |
|---|---|
| Replay each store to the end of the log, then merge | Five working copies, and each needs its own counters and request results intact. Not built. |
| Advance one state along the log, and merge each store at its own index | Chosen. The state tracks its unknown keys. An entry that cannot be applied exactly makes the keys that it may write unknown. |

An index entry carries the leader's copy of each previous head, so even a conditional write to an unknown key replays exactly. Stores are compared on every key that
both know, which also finds a store that is readable but wrong.

Wrong guess: replay could require the whole journal. One old journal block that all five replicas lacked then cost the 3,006 keys written since the last flush.
Replay now needs only the last journal record. It still needs every stored request result, because without one it could apply a retry twice.

## Installing

Installing on one voter and sending snapshots from it would need an exception to rejoin, and the damaged replicas could elect a leader without it. So every voter gets
the same store, at a term and index above all earlier ones. Its log holds the entry that `declare-lost` also applies. That happens even if nothing is lost, so there is one path.
