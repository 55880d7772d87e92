# Scrapes a secured neurocut cluster (docs/operations.md). Copy ca.crt and monitor.token from the
# cluster's client directory to this file's directory, and list every gateway under targets.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: neurocut
    scheme: https
    tls_config: {ca_file: ca.crt}
    authorization: {credentials_file: monitor.token}
    static_configs:
      - targets: ["gateway.example.com:8470"]
