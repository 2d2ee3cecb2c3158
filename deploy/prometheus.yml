# A Prometheus configuration for a node on the same machine. The alert rules expect the job name "laketon".
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  # - gateway-alerts.yml

scrape_configs:
  - job_name: laketon
    # For an API with TLS:
    # scheme: https
    # tls_config: {ca_file: ca.pem}
    static_configs:
      - targets: ["127.0.0.1:7001"]
  # For a gateway, with the second rule file:
  # - job_name: laketon-gateway
  #   static_configs:
  #     - targets: ["127.0.0.1:7003"]
