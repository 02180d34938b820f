# Prometheus alert rules. Each Tercet cluster is one job, whose name starts with "tercet".
groups:
  - name: tercet
    rules:
      - alert: TercetSlotsUnavailable
        expr: sum by (job) (tercet_controller_slots{state=~"without_owner|without_quorum"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} slots are not served"
          runbook: docs/runbook.md#slots-are-unavailable
      - alert: TercetNoControllerLeader
        expr: max by (job) (tercet_controller_is_leader or 0 * tercet_compute_served_slots) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so takeovers wait"
          runbook: docs/runbook.md#no-controller-leads
      - alert: TercetReplicaRecoveryPending
        expr: tercet_controller_replica_recovery_pending == 1
        labels: {severity: critical}
        annotations:
          summary: "The controllers have lost changes, so no storage node can start before tercet recover-replicas"
          runbook: docs/runbook.md#slots-are-unavailable
      - alert: TercetCommandCrashedNode
        expr: tercet_controller_crashing_slots > 0
        labels: {severity: critical}
        annotations:
          summary: "A command has crashed a compute node, and its slot is or was quarantined"
          runbook: docs/runbook.md#a-command-crashes-nodes
      - alert: TercetMovesFrozen
        expr: tercet_controller_moves_frozen == 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "Moves have been frozen for a day, so restarted nodes get no slots back"
          runbook: docs/runbook.md#a-node-is-down
      - alert: TercetUpgradeNotFinalized
        expr: max by (job) (tercet_controller_upgrade_pending) == 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "An upgrade began a day ago and is not finalized, so some of its fixes are inactive"
          runbook: docs/runbook.md#an-upgrade-is-not-finalized
      - alert: TercetCertificateExpiring
        expr: max by (job, kind) (tercet_controller_certificates{state="expiring"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} certificate of {{ $value }} nodes expires soon"
          runbook: docs/runbook.md#a-certificate-expires
      - alert: TercetCertificateExpired
        expr: max by (job, kind) (tercet_controller_certificates{state="expired"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.kind }} certificate of {{ $value }} nodes has expired, so new connections fail"
          runbook: docs/runbook.md#a-certificate-expires
      - alert: TercetDiskFull
        expr: tercet_storage_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full"
          runbook: docs/runbook.md#a-disk-is-full
      - alert: TercetReplicasDiffer
        expr: tercet_storage_digest_mismatches > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} and a peer hold different data"
          runbook: docs/runbook.md#a-disk-is-damaged
      - alert: TercetWritesFail
        expr: sum by (job, code) (rate(tercet_compute_errors_total{code=~"UNKNOWNOUTCOME|CLUSTERDOWN|DISKFULL|OOM"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Clients keep getting {{ $labels.code }}"
          runbook: docs/runbook.md#clients-get-errors
      - alert: TercetNodeDown
        expr: tercet_controller_nodes{state="down"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.node_role }} nodes are down"
          runbook: docs/runbook.md#a-node-is-down
      - alert: TercetScrapeFails
        expr: up{job=~"tercet.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves no metrics"
          runbook: docs/runbook.md#a-node-is-down
      - alert: TercetSlotsUnderReplicated
        expr: tercet_controller_slots{state="under_replicated"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} slots have fewer than three reachable replicas"
          runbook: docs/runbook.md#a-node-is-down
      - alert: TercetReplicaBehind
        expr: tercet_storage_lagging_slots + tercet_storage_stale_slots + tercet_storage_unverified_slots > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up"
          runbook: docs/runbook.md#a-replica-does-not-catch-up
      - alert: TercetCopyBlocked
        expr: max_over_time(tercet_controller_copy_blocked[1m]) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A storage node that should get slots lacks room or reaches no peer"
          runbook: docs/runbook.md#a-replica-does-not-catch-up
      - alert: TercetDiskAlmostFull
        expr: (tercet_storage_wal_bytes + tercet_storage_run_bytes) / tercet_storage_disk_capacity_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full"
          runbook: docs/runbook.md#a-disk-is-full
      - alert: TercetDiskErrors
        expr: increase(tercet_storage_io_errors_total[15m]) + increase(tercet_storage_repaired_slots_total[15m]) + tercet_storage_corrupt_slots > 0 or tercet_storage_blocked_io == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has I/O errors, blocked I/O or corrupt data"
          runbook: docs/runbook.md#a-disk-is-damaged
      - alert: TercetSlowRequests
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(tercet_compute_request_duration_seconds_bucket[2m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Request p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#latency-is-high
      - alert: TercetSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tercet_compute_commit_duration_seconds_bucket[2m]))) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commit p99 is {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#latency-is-high
      - alert: TercetSlowDisk
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(tercet_storage_wal_write_seconds_bucket[2m]))) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "WAL write p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#latency-is-high
      - alert: TercetNodeDegraded
        expr: tercet_controller_nodes{state="degraded"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} compute nodes are evacuated for latency"
          runbook: docs/runbook.md#latency-is-high
      - alert: TercetMemoryPressure
        expr: rate(tercet_compute_evicted_bytes_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps evicting values"
          runbook: docs/runbook.md#memory-is-full
      - alert: TercetConnectionsNearLimit
        expr: tercet_compute_connected_clients / tercet_compute_max_clients > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near --max-clients"
          runbook: docs/runbook.md#clients-get-errors
      - alert: TercetExpiryStopped
        expr: max by (job) (tercet_compute_import_clock_held) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Keys do not expire, which is correct only during tercet import"
          runbook: docs/runbook.md#keys-do-not-expire
      - alert: TercetBackupStale
        # 10 minutes for a continuous backup, and 26 hours for daily snapshots.
        expr: time() - (tercet_controller_backup_restorable_timestamp_seconds > 0) > 600 + 93000 * (1 - tercet_controller_backup_is_continuous)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The last restorable moment is {{ $value | humanizeDuration }} old"
          runbook: docs/runbook.md#the-backup-is-stale
      - alert: TercetNoBackup
        expr: max by (job) (tercet_controller_backup_restorable_timestamp_seconds) == 0
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "No backup of this cluster has ever completed"
          runbook: docs/runbook.md#the-backup-is-stale
      - alert: TercetBackupGap
        expr: increase(tercet_controller_backup_gaps[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Log records expired before they were archived"
          runbook: docs/runbook.md#the-backup-is-stale
      - alert: TercetReaderStalled
        expr: time() - (tercet_controller_log_reader_advance_timestamp_seconds > 0) > 600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A change feed, export or backup has not advanced for {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#a-reader-of-the-log-is-stalled
      - alert: TercetStandbyLagging
        expr: time() - max by (job) (tercet_compute_standby_complete_timestamp_seconds) > 30 and max by (job) (tercet_compute_standby_following) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The standby lacks writes that are over 30 s old"
          runbook: docs/runbook.md#the-standby-lags
