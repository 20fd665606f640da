# Scrapes the processes of deploy/topology.example.json. List the monitoring_address of every process.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: payoutdb
    scrape_interval: 10s
    scheme: https
    tls_config:
      # A copy of secrets/clients/https-ca.pem.
      ca_file: payoutdb-https-ca.pem
    static_configs:
      - targets:
          - coordinator-east.payoutdb.example:9100
          - witness-a-east.payoutdb.example:9100
          - gateway-east.payoutdb.example:9100
          - node-0-0.payoutdb.example:9100
      # The routers have the health assessment, so their interval delays its alerts.
      - targets:
          - router-east.payoutdb.example:9100
        labels: {__scrape_interval__: 1s, __scrape_timeout__: 1s}
