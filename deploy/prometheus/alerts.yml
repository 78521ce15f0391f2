# Only the root leader exports the cluster-wide metrics. max() keeps an alert's identity when the leader changes.
# Without that leader, the expression after `or` takes over, from the metrics of the other nodes.
# A root replica that knows no leader exports its own view of the placement groups, and min() ignores one that is cut off.
groups:
  - name: certkv-data
    rules:
      - alert: CertkvBodiesMissing
        expr: max(certkv_cluster_missing_bodies) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} referenced bodies are on no reachable node."
          action: "Bring back the storage nodes that are down, with their disks. certkv missing lists the keys."
      - alert: CertkvProblemsReported
        expr: (max(certkv_cluster_problems) or sum(certkv_node_problems)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster reports {{ $value }} problems."
          action: "certkv status names the cause and the remedy of each."
      - alert: CertkvBodiesUnconfirmed
        expr: (max(certkv_cluster_unconfirmed_placement_groups and certkv_root_is_leader == 1) or min(certkv_cluster_unconfirmed_placement_groups)) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} placement groups have no confirmed copy of some bodies, which may be missing."
          action: "certkv missing names the nodes that do not answer. Check their disks and their network to the other storage nodes."
      - alert: CertkvPlacementGroupsUnwritable
        expr: (max(certkv_cluster_unwritable_placement_groups and certkv_root_is_leader == 1) or min(certkv_cluster_unwritable_placement_groups)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} placement groups have fewer than 2 writable members, so some puts fail."
          action: "Bring back or add storage nodes, or free disk space."
      - alert: CertkvPlacementGroupsDegraded
        expr: (max(certkv_cluster_degraded_placement_groups and certkv_root_is_leader == 1) or min(certkv_cluster_degraded_placement_groups)) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} placement groups are degraded, and some have been for 30 minutes."
          action: "Check for nodes that are down or in maintenance, and the repair progress on /status."
      - alert: CertkvRepairStalled
        # The backlog is 0 between failed passes.
        expr: >-
          (rate(certkv_storage_repair_failed_fetches_total[5m]) > 0 or certkv_storage_repair_backlog_bodies > 0)
          and rate(certkv_storage_repaired_bodies_total[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has bodies to repair and copies none."
          action: "Read the node's log, and check that it can reach the other storage nodes."
      - alert: CertkvCorruptCopies
        # increase() misses what a process counted before its first scrape.
        expr: >-
          increase(certkv_storage_corrupt_copies_total[1h]) > 0
          or (certkv_storage_corrupt_copies_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt or unreadable copies in the last hour."
          action: "Repair replaces them. If it happens again, drain the node and replace its disk."
      - alert: CertkvDiskFailed
        expr: certkv_storage_disk_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "Reads, writes or fsyncs fail on {{ $labels.instance }}, which is out of service."
          action: "Replace the disk and start the node with an empty data directory."
      - alert: CertkvDiskFilling
        expr: certkv_storage_disk_bytes / (certkv_storage_disk_bytes + certkv_storage_free_bytes) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          action: "Add storage nodes: repair after the loss of a domain needs free space."
      - alert: CertkvCollectionPaused
        expr: (max(certkv_cluster_is_collection_paused and certkv_root_is_leader == 1) or min(certkv_cluster_is_collection_paused)) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Garbage collection has been paused for 6 hours, so deleted values keep their disk space."
          action: "Run certkv settings --pause-collection=false."

  - name: certkv-control
    rules:
      - alert: CertkvRootLeaderless
        expr: absent(certkv_root_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No control node reports leading the root group. Repair waits, and missing bodies are not counted."
          action: "Bring back a majority of the root group's voters, and check that Prometheus can scrape the control nodes."
      - alert: CertkvGroupsLeaderless
        expr: (max(certkv_cluster_leaderless_groups) or count(max by (group) (certkv_consensus_is_leader) == 0)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} Raft groups have no leader, so their keys are unavailable."
          action: "Bring back a majority of each group's voters; /status lists them."
      - alert: CertkvFrequentElections
        expr: max by (group) (changes(certkv_consensus_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} changed its term {{ $value }} times in 15 minutes."
          action: "Check the network, CPU and disks of its voters."
      - alert: CertkvReplicaNotCaughtUp
        expr: certkv_consensus_is_caught_up == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The replica of group {{ $labels.group }} on {{ $labels.instance }} has not caught up for 30 minutes."
          action: "Read the node's log. Until it catches up, the group tolerates one failure fewer."
      - alert: CertkvControlStateDamaged
        expr: >-
          increase(certkv_consensus_damage_total[1h]) > 0
          or (certkv_consensus_damage_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} set a damaged log or store aside."
          action: "The node restores it from its peers. Check the disk."
      - alert: CertkvControlDiskFilling
        expr: 1 - certkv_control_free_bytes / certkv_control_filesystem_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          action: "Free space on it, or replace it with a larger one. A voter with a full disk cannot append to its log."
      - alert: CertkvSlowLogSync
        expr: histogram_quantile(0.99, rate(certkv_consensus_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of log syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          action: "Writes wait for this disk. Give the control node a faster one, or one of its own."

  - name: certkv-nodes
    rules:
      - alert: CertkvNodesDown
        expr: (sum(certkv_cluster_nodes{state=~"suspect|dead"}) or count(up{job=~"certkv-nodes|certkv-gateways"} == 0)) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are suspect or dead."
          action: "Restart them, or remove those that will not return. /status names them."
      - alert: CertkvGatewayDown
        expr: up{job="certkv-gateways"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot be scraped."
          action: "Restart it, or check the token that Prometheus uses."
      - alert: CertkvCertificateExpiring
        expr: certkv_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          action: "For https, replace the files of --tls-certificate and --tls-key. Otherwise run certkv credentials renew for the node, copy the file to it and restart it. If the date stays the same, the authority expires: run certkv credentials rotate-authority."

  - name: certkv-requests
    rules:
      - alert: CertkvHighErrorRate
        expr: sum(rate(certkv_gateway_errors_total[5m])) / sum(rate(certkv_gateway_request_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of tenant requests get a 5xx status."
          action: "Look for other alerts. If there are none, the gateways are probably overloaded; add one."
      - alert: CertkvHighLatency
        expr: histogram_quantile(0.99, sum by (kind, le) (rate(certkv_gateway_request_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of {{ $labels.kind }} requests is {{ $value | humanizeDuration }}."
          action: "Look for saturated CPUs or disks. Large values and bulk requests also raise this figure, but a slow client's upload does not."
