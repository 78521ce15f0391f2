# The maps of a lost domain filled the control nodes' links

`kb28_domain_loss_overloads_control_links` (`KB28`) was found by an independent model tester (area: repair).

- **Symptom.** With 600 storage nodes and links of 50 Mbit/s, the loss of a domain deposed 9 leaders and failed 184 requests. The control nodes sent 708 MiB.
- **Cause.** Counted by method, almost all of it was maps, and 5 MB were reference lists. Every node received all 8,190 changed placement groups, twice. Each heartbeat fetched an overdue map again, and discarded it after 750 ms.
- **Fix.** A storage node receives only the groups that concern it, now or in its previous map (`clustermap/filter.go`). It has one overdue fetch at a time, which does not time out while it arrives. Large maps share the send window of `KB73`.
  On 16 cores, 3 of 3 runs sent 103 to 108 MiB, and no request or leader failed.
- **Rejected.** Only pacing the full maps, because a put fails while its members lack the gateway's epoch.
- **Cost.** A storage node's records of other nodes' groups are outdated, and a control node encodes a delta per storage node. Nodes of 77eb4b2 still send and receive whole deltas.
- **Limit.** With all 600 processes on 6 cores, 2 of 2 runs still deposed a leader, without a failed request. In the run that counted them, no packet was dropped, so a lack of CPU is the likely cause.
- **Test.** `TestStorageNodeReceivesOnlyThePlacementGroupsThatConcernIt`.
