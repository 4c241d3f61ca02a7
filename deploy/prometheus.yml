# An example Prometheus configuration. The alert rules expect the job name "sheafmesh".
global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: sheafmesh
    static_configs:
      - targets: ["127.0.0.1:7400"]
    # For nodes that have a token_file:
    # authorization:
    #   credentials_file: http.token
  # The whole fleet, from any one node. This job alone suits an operator who cannot reach the others.
  - job_name: sheafmesh-mesh
    metrics_path: /v1/mesh/metrics
    static_configs:
      - targets: ["127.0.0.1:7400"]
