# A short rollback had no witness after the gateways restarted

`kb4_rollback_with_gateway_restart`, with `KB4`, `KB5`, `KB13` and `KB17`. Found by an independent model tester of [the gateways' positions](short-rollback-undetected.md).

**Symptom.** All control disks lost 5 acknowledged puts but no fence, and every node restarted. The keys got 404 under a healthy status.
So they did when only one index group's voters went back (`kb17_partial_restore_without_gateway`).

**Cause.** The only evidence of a write since the last fence was in the memory of a gateway.

**Fix.** The members of one placement group are an index group's witnesses (`control/storage_witnesses.go`). A leader answers an entry with writes once 2 of the 3 have written its position to their file `COMMITS`.
A control node reads 2 of them before it serves or confirms the history, and all of them every second. A position that a replica lacks is a rollback, as one from a gateway is.
Each side ignores a process that its map lacks, so a copy of the cluster cannot stop the original.

**Rejected on paper.**

- A sync before the answer: it would add a second disk flush to every write. The file is synced within 200 ms, so a power loss erases at most that much evidence.
- Refusing writes without witnesses: deletes would then need storage nodes, and an index leader that is cut off from three of them would stop its group.
- Positions in heartbeats: they are a second old, and reach only the root leader.

**Cost.** One round trip to the storage nodes per log entry with writes, and 3 calls. [All fixes together](../cost-of-fixes.md) cost about 12% of the operations per CPU-second on `writes`. If two witnesses hang, writes wait 500 ms once.
A restarted control node serves up to 2 s later while two witnesses are silent.

**Remaining.** A rollback that loses no fence is missed while the witnesses and the gateway are all down, or if they were during the lost writes. The first witness that returns reports it.
Changes of tenants and tokens [got witnesses later](rollback-revives-revoked-token.md).

`KB13` had [a cause of its own](kb13-single-voter-rollback.md).

**Tests.** `TestStorageNodesWitnessWritesAcrossARestart`, `TestWriteIsAcknowledgedAfterTheWitnessesHaveItsPosition` and `TestFileKeepsTheLatestPositionOfEachIntactRecord`.
