# `garbage_stalls_drain`

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** After a fifth of the keys were overwritten, a drain stopped for good, although its live data would have left the other nodes 28% free. 77eb4b2 does the same.
- **Cause:** A destination needed a fifth of its space free, while compaction frees the last garbage only below a tenth. A node between the two neither compacted nor accepted a group.
- **Fix:** Groups of a draining node that fit nowhere else may leave their destination with a fifteenth free, which starts its compaction. Moves off full nodes keep the stricter rule, because they [once never ended](overwrites-cause-endless-moves.md).
- **Rejected:** Compacting below a fifth, which would rewrite segments for little garbage on every node that is over 80% full.
- **Cost:** A drain can fill the other nodes to 93% instead of 80%. With overwrites during a drain that did not fit, an independent model tester saw 58 of 128 placement groups unwritable in one of four samples; no put failed.
- **Limit:** A drain that does not fit waits, and the status says only that the node is draining. So does one whose groups each take over a 30th of a destination with garbage.
- **Tests:** `TestDrainUsesFillingNodesButDoesNotFillThem`, and the script.
