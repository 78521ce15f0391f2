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
