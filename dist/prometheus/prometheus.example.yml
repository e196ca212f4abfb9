rule_files: [alerts.yml]
scrape_configs:
  - job_name: daybreak
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/daybreak/credentials/ca.pem
    authorization:
      # Any team's token will do, so make one for a team that runs nothing.
      credentials_file: /etc/prometheus/daybreak.token
    static_configs:
      - targets: [c1.example.net:7400, c2.example.net:7400, c3.example.net:7400]
