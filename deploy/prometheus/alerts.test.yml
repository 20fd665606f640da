rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: A failover fires without 10 minutes of history, and a node that starts is none
    interval: 10s
    input_series:
      - {series: 'payoutdb_node_epoch{shard="0"}', values: '1 1 1 2x10'}
      - {series: 'payoutdb_node_epoch{shard="1"}', values: '0 0 1x11'}
    alert_rule_test:
      - eval_time: 1m
        alertname: PayoutdbFailover
        exp_alerts:
          - exp_labels: {shard: '0', severity: ticket}
            exp_annotations: {summary: Shard 0 has a new epoch. Review its gap ledger.}

  - name: A critical condition pages once, however many routers and shards have it
    interval: 10s
    input_series:
      - {series: 'payoutdb_health_condition{instance="east", code="no_primary", level="critical", subject="shard 0"}', values: 1x12}
      - {series: 'payoutdb_health_condition{instance="west", code="no_primary", level="critical", subject="shard 0"}', values: 1x12}
      - {series: 'payoutdb_health_condition{instance="west", code="no_primary", level="critical", subject="shard 1"}', values: 1x12}
      - {series: 'payoutdb_health_condition{instance="west", code="outbox_paused", level="critical", subject="shard 2"}', values: 1x12}
    alert_rule_test:
      - eval_time: 90s
        alertname: PayoutdbProblem
        exp_alerts:
          - exp_labels: {code: no_primary, severity: page}
            exp_annotations: {summary: "no_primary holds for 2 subjects. 'payoutdb status' and the console say what to do."}

  - name: An unknown health pages
    interval: 10s
    input_series:
      - {series: payoutdb_health_status, values: 0 0 stale}
    alert_rule_test:
      - eval_time: 2m
        alertname: PayoutdbHealthUnknown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No router reports the health of the cluster.}

  - name: A slow process is named at once
    interval: 10s
    input_series:
      - {series: 'payoutdb_health_condition{instance="east", code="disk_slow", level="warning", subject="witness-a-east"}', values: 1x2}
    alert_rule_test:
      - eval_time: 0s
        alertname: PayoutdbProcessDegraded
        exp_alerts:
          - exp_labels: {code: disk_slow, subject: witness-a-east, severity: ticket}
            exp_annotations: {summary: "witness-a-east has disk_slow. 'payoutdb status' and the console say who sees it."}
