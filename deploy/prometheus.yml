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
