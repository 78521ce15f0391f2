# Voters that were declared lost went on acknowledging writes

`kb6_declared_nodes_acknowledge_writes` and `declared_nodes_outlive_partial_partition` (`KB6`). Found by a model's audit of the code, and reproduced by an independent model tester of recovery.

**Symptom.** Two of three voters were declared lost behind a partition. They acknowledged 30 of 30 later puts, which then got 404. That continued after the storage nodes could reach the survivor again.

**Cause.** A loss changes the epoch of every placement group, so a storage node with the new map signs no receipt for the old side. But a node follows one control node for as long as that has a root leader,
and the lost voters had one. Only their own contact with a survivor ended it.

**Fix.** Control nodes announce a later generation to each storage node that is silent in their map, and to each gateway whose report they hold. The node then fetches the map from the address that its own map has.
The old side acknowledges no put once all storage domains but one reach a survivor, and nothing through a gateway that does.

**Cost.** After a loss or a restore, each control node calls each silent storage node twice a second, until it answers.

**A complete partition cannot be fixed.** While it lasts, the old side has a majority and two storage domains, and receives what it would if the other domain had failed. It must then serve.
The survivor receives what it would if those domains were destroyed, which is what `declare-lost` exists for. So no rule on either side separates the cases.
Requiring an answer from all storage domains but one would refuse every declaration after the loss of two domains. A lease would stop the majority whenever one minority is away.
The same holds for gets and deletes, which need no receipt, through a gateway that reaches only the old side.

**Tests.** `TestLaterGenerationIsAnnouncedToSilentStorageNodesAndToGateways` and `TestGatewayFetchesTheMapOfAControlNodeWithALaterGeneration`.

## Silence is now a refusal

`declare_lost_ignores_silent_storage`, from a model's review of lost data: the command succeeded without a word about two silent storage domains and a silent gateway, and 30 of 30 later puts were lost.
The proof above holds for a rule without the operator, who knows whether the machines are gone. So the command now fails until `--stopped` names them, and prints that command line.

- **Which nodes.** Every silent gateway, because one suffices for a delete. Storage nodes only if they span two domains, which a put needs; a gateway may start on that side later. Nothing is asked if no group can lose writes.
- **Probing a gateway.** It listens for no calls. Its pending `ReportCommits` proves nothing, because it lasts 10 s and the script declares 8 s into the partition. The control node answers it, and waits 1 s for the next.
  That call also announces the loss, so a gateway that passes the probe will learn of it.
- **What remains** is an operator who names running nodes as stopped. The two older scripts now do that.
- **Test:** `TestDeclarationNeedsTheNamesOfSilentNodesThatCouldAcknowledgeWrites`.
