# No cluster-wide alert could fire without a root leader

`KB57` was a documented limit, which the list of known bugs recorded.

- **Symptom.** An incident that began during such an outage raised only RootLeaderless.
- **Cause.** Only that leader exports the cluster's metrics.
- **Fix.** ProblemsReported, GroupsLeaderless and NodesDown fall back to the metrics of the other nodes. With Prometheus and 2 of 3 control nodes killed, GroupsLeaderless fired, and NodesDown counted a storage node that was killed later.
- **Rejected.** Exporting a follower's last known state, which cannot show a new incident.
- **Cost.** One gauge per node.
- **Open.** The alerts on bodies and placement groups still need the leader, because no pass is ordered without it.
- **Test.** `TestAlertsHaveAnAlternativeWithoutTheRootLeader`, `TestAlertsUseExportedMetrics`.
