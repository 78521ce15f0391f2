# An empty voter kept the replica id of an old map

`empty_voter_keeps_stale_replica_id`. Found by an independent model tester of [the fix that introduced it](readded-voter-deletes-restored-replicas.md).

**Symptom.** A voter that had taken its groups back under new ids lost its disk. All control nodes restarted, and it got its first map from a node that had been down. No group elected a leader.

**Cause.** It started empty replicas with the old ids. Their replacement waited for a confirmed removal, which a replica without a membership never has.

**Fix.** Any map that assigns another id replaces an empty replica, which has nothing to keep.

**Cost.** None.

**Test.** `TestMapOfAnEarlierProcessReplacesAnEmptyReplica`.
