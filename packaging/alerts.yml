# Example alert rules for Prometheus. They assume that one job, named tidewell, scrapes every node of one cluster.
groups:
  - name: tidewell
    rules:
      - alert: PoolHasNoCoordinator
        expr: max by (pool) (tidewell_pool_coordinator) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pool }} refuses targets, or is a shard with no leader. Run `tidewell status`, and bring its replicas back."
      - alert: PoolFallsShort
        expr: max by (pool, cause, origin) (tidewell_pool_finding_watts{severity="critical"})
        labels: {severity: critical}
        annotations:
          summary: &alarm >-
            {{ $labels.pool }} has the alarm {{ $labels.cause }}{{ if $value }}, and lacks {{ $value | humanize }}W{{ end }}
            {{- with $labels.origin }}, with units of {{ . }} silent{{ end }}. Run `tidewell status`.
      - alert: PoolIsAtRisk
        expr: max by (pool, cause, origin) (tidewell_pool_finding_watts{severity="warning", cause=~"at_risk|no_coordinator"})
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: *alarm
      - alert: NodeFindsItselfInTrouble
        expr: tidewell_findings{severity="critical"} > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a failing disk, a stuck replica or a dead certificate. Run `tidewell status`."
      - alert: NodeDown
        expr: up{job="tidewell"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart no other node until it is back."
      - alert: ReplicaWaitsAfterRestart
        expr: max by (instance) (tidewell_pool_waiting_for) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} waits to hear from another node. `tidewell status` says which."
      - alert: NodeNeedsAttention
        expr: tidewell_findings{severity="warning"} > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a warning, such as an expiring certificate. Run `tidewell status`."
      - alert: MakerOutage
        expr: |
          sum by (maker) (tidewell_pool_units{state="silent"})
            / sum by (maker) (tidewell_pool_units{state=~"answering|silent"}) > 0.25
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "More than a quarter of the units of {{ $labels.maker }} are silent. Call the maker."
      - alert: ReserveDoesNotCover
        expr: sum by (cause) (max by (pool, cause) (tidewell_pool_finding_watts{severity="advice", cause!="spending_reserve"}))
        for: 5m
        labels: {severity: advice}
        annotations:
          summary: "Pools are {{ $value | humanize }}W short of covering what they sold: {{ $labels.cause }}. `tidewell status` names them, and says what to do."
      - alert: ReserveIsBeingSpent
        expr: sum(max by (pool) (tidewell_pool_finding_watts{cause="spending_reserve"}))
        for: 5m
        labels: {severity: advice}
        annotations:
          summary: "After the loss of a maker, pools could not make up {{ $value | humanize }}W in time. Enrol quick units, or sell less."
      - alert: PoolIsOverridden
        expr: max by (pool, condition) (tidewell_pool_condition{condition=~"stopped|manual"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pool }} is {{ $labels.condition }}, and refuses its operator's targets. See `tidewell pools order`."
      - alert: OperatorSilent
        expr: min by (pool) (tidewell_pool_condition{condition="operator_silent"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pool }} has had no target for a minute. Check the operator's connection."
      - alert: TargetsAreSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(tidewell_target_accept_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow to accept targets. Check its disk, CPU and network."
      - alert: ReportsAreShed
        expr: increase(tidewell_report_messages_shed_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot keep up with reports. Add cores or nodes."
      - alert: BackupIsOld
        expr: min(tidewell_backup_age_seconds{copy="local"}) > 3 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No whole backup has been taken for three hours, or ever. Read `journalctl -u tidewell-backup` on the backup machine."
      # It stays silent until a first copy has been made.
      - alert: OffSiteCopyIsOld
        expr: min(tidewell_backup_age_seconds{copy="offsite"}) > 6 * 3600 < +Inf
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The newest off-site copy is {{ $value | humanizeDuration }} old. Read `journalctl -u tidewell-backup` on the backup machine."
      - alert: DiskFills
        expr: predict_linear(tidewell_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a week. Enlarge it, or set retention_days."
