global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # Each controller exports only the clusters that it owns, so list every controller.
  - job_name: ackctl
    scheme: https
    authorization:
      credentials_file: /etc/prometheus/ackctl/read-only.token
    tls_config:
      ca_file: /etc/prometheus/ackctl/ca.pem
      cert_file: /etc/prometheus/ackctl/prometheus.pem
      key_file: /etc/prometheus/ackctl/prometheus.key
    static_configs:
      - targets: ["ctl-01.example.com:7300"]
