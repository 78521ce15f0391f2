# A released node could be removed with a last copy

Found by a model's reading of [the inventory after a loss](released-node-drops-last-copy.md), and reproduced in the scheduler's simulation.

**Symptom.** A storage node was down, with copies that it had yet to drop, when an index group lost entries. `node remove` checked only the placement groups that still listed it.

**Cause.** The check covered all placement groups only after a loss in the root group.

**Fix.** For a node that has reported no inventory in this generation, it also covers all of them while collection is paused, and afterwards those with a known missing body.

**Rejected.** Covering all of them for good: every later removal of a dead node would wait for every placement group.

**Cost.** Such a removal waits for a pass over every placement group while collection is paused.

**Test.** `TestStoppedNodeMayHoldAnyGroupAfterALossInAnIndexGroup`.
