# Prometheus alert rules. Test them with: promtool test rules alerts.test.yml
groups:
  # The routers' health assessment, which `payoutdb status` and the console show too.
  - name: payoutdb-health
    interval: 1s
    rules:
      - alert: PayoutdbProblem
        expr: count by (code) (max by (code, subject) (payoutdb_health_condition{level="critical", code!~"uncertain_payouts|outbox_paused|site_declared_lost"}))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.code }} holds for {{ $value }} subjects. 'payoutdb status' and the console say what to do."
      # Most uncertain payouts settle by themselves.
      - alert: PayoutdbUncertainPayouts
        expr: count by (code) (max by (code, subject) (payoutdb_health_condition{code="uncertain_payouts"}))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have payouts that may have reached the bank, and have no receipt."
      # An operator chose these, and may have forgotten them.
      - alert: PayoutdbOperatorOverride
        expr: count by (code) (max by (code, subject) (payoutdb_health_condition{code=~"outbox_paused|site_declared_lost"}))
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.code }} holds for {{ $value }} subjects. 'payoutdb status' and the console say what to do."
      - alert: PayoutdbWarning
        expr: count by (code) (max by (code, subject) (payoutdb_health_condition{level="warning", code!~"site_declared_lost|primary_degraded|process_slow|disk_slow|link_slow|link_cut"}))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.code }} holds for {{ $value }} subjects. 'payoutdb status' and the console say what to do."
      # The routers report these only after several seconds, so the alert does not wait again.
      - alert: PayoutdbProcessDegraded
        expr: max by (code, subject) (payoutdb_health_condition{code=~"primary_degraded|process_slow|disk_slow|link_slow|link_cut"})
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subject }} has {{ $labels.code }}. 'payoutdb status' and the console say who sees it."
      - alert: PayoutdbHealthUnknown
        expr: absent(payoutdb_health_status)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No router reports the health of the cluster."
      - alert: PayoutdbPayoutsUnpaid
        expr: max by (state) (payoutdb_health_owed_payouts{state=~"declined|cancelled"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} {{ $labels.state }} payouts are still owed."
  # Rates and thresholds. Adjust them to your payroll volume.
  - name: payoutdb-trends
    rules:
      - alert: PayoutdbFailover
        expr: changes((max by (shard) (payoutdb_node_epoch > 0))[10m:10s]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} has a new epoch. Review its gap ledger."
      - alert: PayoutdbOutboxBacklog
        expr: payoutdb_node_payouts_pending > 10000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} payouts of shard {{ $labels.shard }} wait for the bank."
      - alert: PayoutdbLargeGap
        expr: payoutdb_node_payouts_at_risk > 50000
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The standby of shard {{ $labels.shard }} lacks {{ $value }} payouts."
      - alert: PayoutdbReadsRefused
        expr: sum by (instance) (rate(payoutdb_router_reads_refused_total[5m])) > 0.001 * sum by (instance) (rate(payoutdb_router_reads_answered_total[5m]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses over 0.1% of reads."
      - alert: PayoutdbProcessDown
        expr: up{job="payoutdb"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: PayoutdbProcessRestarting
        expr: changes(process_start_time_seconds{job="payoutdb"}[15m]) > 2
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} restarts repeatedly."
      - alert: PayoutdbEventLoopDelayed
        expr: payoutdb_event_loop_delay_seconds_max > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} pauses for {{ $value }} s. A longer pause of a primary causes a failover."
      - alert: PayoutdbDiskLow
        expr: payoutdb_disk_usable_bytes < 10 * 2^30
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 10 GiB of free disk."
      - alert: PayoutdbCorruptStore
        expr: payoutdb_corrupt_stores > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} set corrupt data aside. Check its disk, and delete the corrupt-* directory."
      - alert: PayoutdbTopologyRejected
        expr: payoutdb_topology_rejected == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} rejected its topology file. Its log names the field."
      - alert: PayoutdbCertificateExpiring
        expr: payoutdb_certificate_expiry_time_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.purpose }} certificate of {{ $labels.instance }} expires within 60 days."
      - alert: PayoutdbPeerRejected
        expr: increase(payoutdb_transport_closed_connections_total{reason="rejected"}[10m]) > 10 or increase(payoutdb_transport_dropped_messages_total{reason="unauthorized"}[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} rejects connections or messages. Its log names the peer."
