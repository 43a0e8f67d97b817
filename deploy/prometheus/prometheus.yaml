# docs/reference/metrics.md describes the metrics. Put the cluster's token and CA beside this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: outstep
    scheme: https
    authorization: {credentials_file: token}
    tls_config: {ca_file: ca.pem}
    static_configs:
      - targets: ["server1.example.com:7400", "server2.example.com:7400", "server3.example.com:7400"]
