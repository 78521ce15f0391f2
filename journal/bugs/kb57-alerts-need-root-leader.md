# No cluster-wide alert could fire without a root leader

`KB57` was a documented limit, which the list of known bugs recorded.

- **Symptom.** An incident that began during such an outage raised only RootLeaderless.
- **Cause.** Only that leader exports the cluster's metrics.
- **Fix.** ProblemsReported, GroupsLeaderless and NodesDown fall back to the metrics of the other nodes. With Prometheus and 2 of 3 control nodes killed, GroupsLeaderless fired, and NodesDown counted a storage node that was killed later.
  For `kb57_degraded_groups_raise_no_alert`, a root replica without a leader probes the storage nodes, and counts the degraded, unwritable and unconfirmed placement groups as if the silent ones were suspect. Its status and its metrics share those counts.
- **Rejected.** Exporting a follower's last known state, which cannot show a new incident.
- **Cost.** One gauge per node. Without a leader, each status and each scrape of a root replica calls every storage node, and takes up to 900 ms.
- **Limit.** No pass is ordered without the leader, so neither the status nor the metrics count missing bodies.
- **Test.** `TestAlertsHaveAnAlternativeWithoutTheRootLeader`, `TestAlertsUseExportedMetrics`, `TestStatusAndMetricsShowASilentStorageNodeWithoutARootLeader`.
