# Releases in one cluster

## Problem

Protobuf decoders keep unknown fields without an error. A 0.1.0 index replica applied an entry with an unknown command as if it were empty, and a root replica
returned a refusal while newer replicas executed it. Either diverges silently. Two unit tests with one unknown field showed it.

## From 0.1.0

| option | result |
|---|---|
| Roll, and send no new command until every node is upgraded | Every safeguard of this release would need a second path for 0.1.0 peers. Not built. |
| Refuse 0.1.0 in the TLS handshake, and raise the directory's version | Chosen. On a local cluster of 13 nodes with 2,400 keys, the new release was healthy 6 s after its start, and every key was correct. |

`consensus.json` used to be overwritten in place. 0.1.0 rewrites a torn one and continues, so it is now renamed into place.

## Finding unknown data

| option | result |
|---|---|
| A hand-written check per message | Free, but a new nested message is easily forgotten. Not built. |
| Walk the Go structs, with the field indexes cached per type | Chosen. 153 ns per write with its encoded head, and no allocation (`BenchmarkCheckEntryOf256Writes`). Looking up the head's fields in its descriptor took 217 ns. |

A leader copies a gateway's `Condition` and a whole `StepMoveRequest` into its log. With only the check on apply, one newer gateway would have stopped every replica
of a group, again at each restart. So the leader makes the same check on requests.

An unknown record kind in the write-ahead log used to count as damage, which set aside every store. The frame's checksum has matched, so it now stops the node.

Restore checks the record kinds and the small records of a store, but not each head: a release that extends `Head` must raise `Ownership.format_version`.

## Feature levels

The state machine raises the level in the entry that registers or removes the last older node. A command from the scheduler would have raced the registration of an older
node. A node that is down holds the level back, because it may return with its old binary.

## Running beside releases before 33871786

About 40 tests of the map for level 2, and a check of deadlines by the wall clock, existed only so that 77eb4b2 could run beside this release. Their removal deleted 161 lines of Go and added 74, besides 83 and 47 in tests.
The refusal of 33871786 below added about 30 more. An estimate had been 250 deleted lines; the branches were mostly single conditions. The state machines keep theirs, because stored logs have entries of level 1.

A leader now stamps at least level 2 on its first entry, also while the map of old data says 1. The genesis entry is unchanged, because each control node builds it itself, and 33871786 must build the same bytes.

The handshakes of 77eb4b2 and 33871786 use one protocol name, so a change of it would end the rolling upgrade. But the map has each registered incarnation with its level. A connection from that incarnation is an old process, and one from any other is not, so old data alone refuses nobody.
An old process that has yet to register is refused then.

Wrong guesses, both found by `upgrade_skips_a_release` on real processes:

- **That the refusal's error would reach an operator.** Only the old peer got it, and the new control node advised `declare-lost`. The refusing node now logs it.
- **That refusing 77eb4b2 is enough.** A new gateway still reached a leader of 33871786, and both voters of 77eb4b2 exited, probably at an entry with that gateway's clock samples. A model reviewer also noted that 33871786 omits the routes epochs of deadlines under a map of level 1.
  So 33871786 is refused too while the map has a node of level 1.

What remains: a map of 33871786 also stays below level 2 while a control node of the genesis has never started. Ranges that its leader moves then, like those moved before level 2, do not end older deadlines.

## The check of the upgrade from 33871786

- **A move had no rate limit in a mixed cluster.** The pause had moved from the driver to the source's leader, which may be old. Restoring the driver's 8 ms per chunk would not restore the rate, because chunks now overlap.
  Turning the overlap off below level 3 would have left it untested, since most tests of moves have no level. So the driver gives each step at least 50 µs per key there.
- **The upgrade test moved only half of the tenants,** so that the feeds of the others kept their cursors through the migration. That is now a third case, and both orders of roles move all tenants again.
  In one run of each case, the scrub at level 3 began with about 3,000 unmigrated keys. The test logs that count and does not require it, because an idle machine converts them in 2 s.
- **Twelve calls of level 3** go to every gateway before each node's upgrade. All were refused, except that a gateway of 33871786 ignores `requests=true` and answers with the plain usage. The Go client returned a nil pointer for that, and now fails.
- **Earlier releases on real processes** (`data_and_go_client_of_each_release`, `command_line_of_other_release`): killed clusters of 33f4980, 77eb4b2 and 33871786, the backups of the last two, and the Go clients and command lines of all three needed no fix.

## Format 4 is frozen at 467ac71f

That commit wrote `version-4.tar.gz`. A test reads its flushed tables and requires each kind of record that an undisturbed cluster keeps, so the fixture cannot lack one unnoticed.
It has no uncertain times, no rewind, no migration or move in progress, and no comparison or rebuild entry.

Its history lasts 366 days, the longest period. After that the test no longer reads the past, and only decodes the stored records.
It is also the first fixture whose storage nodes need `allow-move` to start at the test's new addresses.
With the test's clock ahead by an hour, 30 days and 400 days, it opened whole once each.
