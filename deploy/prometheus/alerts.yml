# Example Prometheus alert rules. Adjust the thresholds to your payroll volume.
groups:
  - name: payoutdb-payouts
    rules:
      - alert: PayoutdbLateReceipt
        expr: payoutdb_node_late_receipts > 0
        labels: {severity: page}
        annotations:
          summary: "The bank reported a payout of shard {{ $labels.shard }} after an operator had closed it with another result."
      - alert: PayoutdbUncertainPayouts
        expr: payoutdb_node_payouts_uncertain > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} payouts of shard {{ $labels.shard }} may have reached the bank, and have no receipt."
      - alert: PayoutdbUnresolvedPayouts
        expr: payoutdb_node_payouts_unresolved > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} payouts of shard {{ $labels.shard }} lack their bodies. Submit their payroll again."
      - alert: PayoutdbLedgerAwaitsSignOff
        expr: payoutdb_node_awaiting_sign_off == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} pays nothing until its gap ledger is signed off."
      - alert: PayoutdbOutboxPaused
        expr: payoutdb_node_outbox_paused == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "An operator paused the outbox of shard {{ $labels.shard }}."
      - alert: PayoutdbSiteDeclaredLost
        expr: max(payoutdb_coordinator_lost_sites) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "A site is declared lost, so the witnesses keep no evidence for it. Withdraw that once it is back."
      - alert: PayoutdbOutboxBacklog
        expr: payoutdb_node_payouts_pending > 10000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} payouts of shard {{ $labels.shard }} wait for the bank."
      - alert: PayoutdbNoGateway
        expr: payoutdb_node_gateways_pulling == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No gateway pulls from shard {{ $labels.shard }}."
      - alert: PayoutdbBankUnreachable
        expr: payoutdb_gateway_provider_ready == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no connection to the bank."
  - name: payoutdb-replication
    rules:
      - alert: PayoutdbShardWithoutPrimary
        expr: max by (shard) (max_over_time(payoutdb_node_primary[1d])) unless max by (shard) (payoutdb_node_primary) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no primary, and refuses writes."
      - alert: PayoutdbFailover
        expr: max by (shard) (payoutdb_node_epoch) > max by (shard) (payoutdb_node_epoch offset 10m)
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} has a new epoch. Review its gap ledger."
      - alert: PayoutdbWitnessDegraded
        expr: payoutdb_node_witnesses_healthy < 3
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} healthy witnesses. It needs 2 to commit and to fail over."
      - alert: PayoutdbWitnessFilling
        expr: payoutdb_witness_used_capacity_ratio > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot trim its journal, and refuses appends when it is full. Restore the lagging region."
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
  - name: payoutdb-processes
    rules:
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
          summary: "The certificate of {{ $labels.instance }} expires within 60 days."
      - alert: PayoutdbPeerRejected
        expr: increase(payoutdb_transport_closed_connections_total{reason="rejected"}[10m]) > 10 or increase(payoutdb_transport_dropped_messages_total{reason="unauthorized"}[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} rejects connections or messages. Its log names the peer."
