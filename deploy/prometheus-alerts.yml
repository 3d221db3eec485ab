# Alert rules for a Prometheus job named `worldcut` that scrapes every manager.
# Only the leader exports the cluster's series, so rules aggregate away `instance`.
groups:
  - name: worldcut
    rules:
      - alert: WorldcutNoLeader
        expr: absent(worldcut_manager_is_leader{job="worldcut"} == 1)
        for: 15s
        labels: { severity: page }
        annotations: { summary: "The managers have no leader, so no snapshot can complete." }
      - alert: WorldcutNotRunning
        expr: max by (job) (worldcut_state{state="running"}) == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The world takes no actions. `worldcut status` gives the reason." }
      - alert: WorldcutNoGateway
        expr: max by (job) (worldcut_gateways_up) == 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: "Every gateway is down, so no player can connect." }
      - alert: WorldcutCertificateExpiring
        expr: min by (job) (worldcut_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: ticket }
        annotations: { summary: "A certificate has {{ $value | humanizeDuration }} left. `worldcut status` names it." }
      - alert: WorldcutNotSaving
        expr: max by (job, cause, action) (worldcut_not_saving) == 1
        for: 15s
        labels: { severity: page }
        annotations: { summary: "The world is not saving ({{ $labels.cause }}): {{ $labels.action }}. `worldcut status` names the nodes." }
      # An idle world takes no snapshots. Raise the age if snapshot.interval_ms is above 10 s.
      - alert: WorldcutSnapshotsStalled
        expr: max by (job) (worldcut_snapshot_age_seconds unless worldcut_idle == 1) > 30
        for: 15s
        labels: { severity: page }
        annotations: { summary: "The world changes, but no snapshot has completed for {{ $value | humanizeDuration }}." }
      - alert: WorldcutRepeatedRollbacks
        expr: max by (job) (worldcut_recent_rollbacks) >= 3
        labels: { severity: page }
        annotations: { summary: "{{ $value }} rollbacks in 10 minutes. The dashboard lists their causes." }
      - alert: WorldcutDiskFailing
        expr: max by (job, node) (worldcut_store_disk_failing) == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} cannot write; its disk is full or failing." }
      - alert: WorldcutNodeDown
        expr: max by (job, node) (worldcut_node_up) == 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} is down." }
      - alert: WorldcutReplicaMissing
        expr: max by (job) (worldcut_replica_groups_degraded) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} replica groups lack a replica." }
      - alert: WorldcutZoneLossWouldStopWorld
        expr: >-
          min by (job) (worldcut_zone_loss_keeps_quorums) == 0
          or max by (job) (worldcut_zone_loss_missing_memory_bytes) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The loss of a zone would end a quorum or exceed the memory. `worldcut status` says what to add." }
      - alert: WorldcutZoneLossWouldExceedDisks
        expr: max by (job) (worldcut_zone_loss_missing_disk_bytes) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "After the loss of a zone, three replicas would need {{ $value | humanize1024 }}B more disk space." }
      - alert: WorldcutCorruptBlocks
        expr: max by (job, node) (worldcut_store_corrupt_blocks_total) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} has found corrupt blocks since it started. Check its disk." }
      - alert: WorldcutTransferLogLacksSpace
        expr: max by (job, node) (max_over_time(worldcut_store_transfers_lack_space[1h])) == 1
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} is expiring transfer records for lack of disk space." }
      - alert: WorldcutTransferLogDamaged
        expr: max by (job, node) (worldcut_store_damaged_transfer_segments) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} cannot repair {{ $value }} segments of the transfer log." }
      # This suits pushes up to 10 minutes apart. With `backup follow`, 120 s for 5m is enough.
      - alert: WorldcutBackupStale
        expr: >-
          max by (job) (worldcut_backup_age_seconds) > 1800
          or absent(worldcut_backup_age_seconds{job="worldcut"})
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The off-site backup is missing, or more than 30 minutes old." }
      # It needs kube-state-metrics, or node_exporter with --collector.systemd.
      - alert: WorldcutBackupJobFailed
        expr: >-
          kube_job_failed{job_name=~"worldcut-backup-.*", condition="true"} == 1
          or node_systemd_unit_state{name=~"worldcut-backup.*[.]service", state="failed"} == 1
        labels: { severity: ticket }
        annotations: { summary: "A job that pushes, prunes or verifies the backup has failed." }
      - alert: WorldcutSlowTicks
        expr: >-
          sum by (job, node) (increase(worldcut_server_tick_gap_seconds_count[5m]))
          - sum by (job, node) (increase(worldcut_server_tick_gap_seconds_bucket{le="0.1"}[5m])) > 3
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} has had several tick gaps above 100 ms." }
      # The mean of the tick gaps omits rollbacks, and the times in which a server has no shard.
      - alert: WorldcutTickRateLow
        expr: >-
          sum by (job, node) (rate(worldcut_server_tick_gap_seconds_count[1m]))
          / sum by (job, node) (rate(worldcut_server_tick_gap_seconds_sum[1m])) < 19
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} runs {{ $value | humanize }} ticks a second, instead of 20." }
      # Raise the bound, to that of another bucket, if snapshot.interval_ms is above 100.
      - alert: WorldcutSlowToDurable
        expr: >-
          1 - sum by (job) (rate(worldcut_gateway_durable_latency_seconds_bucket{le="0.25"}[1m]))
          / sum by (job) (rate(worldcut_gateway_durable_latency_seconds_count[1m])) > 0.01
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value | humanizePercentage }} of the actions take over 250 ms to become durable." }
      - alert: WorldcutOverloaded
        expr: sum by (job, node) (rate(worldcut_server_overloaded_total[1m])) > 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} refuses actions as overloaded." }
