# Overload excluded healthy nodes as slow

`kb31_overload_excludes_healthy_nodes` was found by an independent model tester (area: storage).

- **Symptom.** `KB31`: up to 6 of 6 nodes with equal links were excluded, and their groups moved.
- **Cause.** A put returns at two receipts, so the backlog collects on one member. It was exempt only with 8 MiB in flight from one gateway.
- **Fix.** While writes queue for 25 ms even at the fastest member, a gateway reports only the nodes with under a quarter of the highest throughput. In the script, the mean time to the first receipt was 57 to 299 ms.
- **Rejected.** Judging by throughput always, which never finds a node with a high latency in an idle cluster.
- **Cost.** Under overload, a node with a high latency and a normal throughput stays up.
- **Open.** Puts beyond the bandwidth can still get 503.
- **Test.** `TestLaggingNodeIsLateUnlessItKeepsUpWithAnOverloadedCluster`.
