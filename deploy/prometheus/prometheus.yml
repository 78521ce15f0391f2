# Example scrape configuration. Replace the addresses with those of your gateways, and put the token of
# `certkv admin-token create --monitoring` into the file monitoring-token.
# For HTTPS, add `scheme: https` to the first two jobs and change the discovery URL.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # List every gateway by its own address: each has its own metrics.
  - job_name: certkv-gateways
    authorization: &monitoring_token
      type: Bearer
      credentials_file: monitoring-token
    static_configs:
      - targets: ["127.0.0.1:7400"]
        labels:
          node_role: gateway

  # Control and storage nodes have no HTTP port, so a gateway lists them and forwards their metrics.
  # The targets use the URL's host; name a load balancer there, so that no single gateway is needed.
  - job_name: certkv-nodes
    authorization: *monitoring_token
    http_sd_configs:
      - url: http://127.0.0.1:7400/v1/admin/scrape-targets
        authorization: *monitoring_token
        refresh_interval: 30s

  # The --api-listen address of each edge process; remove the job if you run none. With an edge token, that address is
  # local to its host and opens every tenant, so collect only /metrics from it, with an agent or a proxy on that host.
  - job_name: certkv-edges
    static_configs:
      - targets: ["127.0.0.1:7511"]
        labels:
          node_role: edge
