# Rules aggregate by cluster, so that an alert keeps its timer when the cluster moves to another controller.
groups:
  - name: ackctl
    rules:
      - alert: AckctlWriteGateClosed
        # A cluster that is still being created has no clients.
        expr: >-
          max by (cluster) (ackctl_cluster_write_gate_open) == 0
          and max by (cluster) (ackctl_cluster_completed_generation) > 0
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.cluster }} refuses writes; run: ackctl status {{ $labels.cluster }}"

      - alert: AckctlWritesUnavailable
        # A primary that is down has no gate, and one that keeps restarting resets the timer of the rule above.
        expr: max by (cluster) (ackctl_cluster_write_outage) == 1
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.cluster }} takes no writes; run: ackctl status {{ $labels.cluster }}"

      - alert: AckctlWritesUnknown
        # Neither rule above has a sample while the controller cannot reach the primary's agent.
        expr: >-
          max by (cluster) (ackctl_cluster_state{state=~"resizing|degraded|blocked|paused"}) == 1
          unless max by (cluster) (ackctl_cluster_write_outage)
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.cluster }} may take no writes, because its primary is not observed; run: ackctl status {{ $labels.cluster }}"

      - alert: AckctlClustersUnmonitored
        # Only its owner exports a cluster, so no other rule sees the clusters of a controller that is not scraped.
        expr: max(ackctl_fleet_clusters) - (count(max by (cluster) (ackctl_cluster_generation)) or vector(0)) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} clusters have no metrics; check that every controller is scraped"

      - alert: AckctlWritesExposed
        # This and the next three incidents can end between two scrapes, so their times are stored.
        expr: time() - max by (cluster) (ackctl_cluster_last_exposure_timestamp_seconds > 0) < 3600
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.cluster }} may have committed without enough copies; run: ackctl events {{ $labels.cluster }}"

      - alert: AckctlDataLoss
        expr: time() - max by (cluster) (ackctl_cluster_last_data_loss_timestamp_seconds > 0) < 3600
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.cluster }} may have lost committed transactions; run: ackctl events {{ $labels.cluster }}"

      - alert: AckctlFailover
        expr: time() - max by (cluster) (ackctl_cluster_last_failover_timestamp_seconds > 0) < 900
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.cluster }} started a failover; run: ackctl events {{ $labels.cluster }}"

      - alert: AckctlWritesInterrupted
        expr: time() - max by (cluster) (ackctl_cluster_last_gate_closure_timestamp_seconds > 0) < 900
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.cluster }} has refused writes; run: ackctl events {{ $labels.cluster }}"

      - alert: AckctlScheduledEventMissed
        expr: time() - max by (cluster) (ackctl_cluster_last_scheduled_event_timestamp_seconds > 0) < 3600
        labels:
          severity: warning
        annotations:
          summary: "A scheduled event of {{ $labels.cluster }} may not have run; run: ackctl events {{ $labels.cluster }}"

      - alert: AckctlClusterBlocked
        expr: max by (cluster) (ackctl_cluster_state{state="blocked"}) == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.cluster }} needs an operator; run: ackctl status {{ $labels.cluster }}"

      - alert: AckctlClusterDegraded
        expr: max by (cluster) (ackctl_cluster_state{state="degraded"}) == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.cluster }} is degraded; run: ackctl status {{ $labels.cluster }}"

      - alert: AckctlReplicaLagging
        expr: >-
          max by (cluster, replica) (ackctl_replica_lag_seconds)
          > on (cluster) group_left max by (cluster) (ackctl_cluster_max_replica_lag_seconds)
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.replica }} exceeds max_replica_lag; run: ackctl status {{ $labels.cluster }}"

      # A failover takes 3 s without a backlog, so a lower limit would always fire.
      - alert: AckctlFailoverSlow
        expr: >-
          max by (cluster) (ackctl_cluster_estimated_failover_seconds)
          > (clamp_min(max by (cluster) (ackctl_cluster_max_failover_lag_seconds), 5)
             or max by (cluster) (ackctl_cluster_estimated_failover_seconds) * 0 + 30)
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "a failover of {{ $labels.cluster }} would stop writes for {{ $value }}s; lower the load or max_failover_lag"

      # No cluster of a fleet with one zone can survive its loss.
      - alert: AckctlZoneLossStopsWrites
        expr: >-
          max by (cluster) (ackctl_cluster_survives_zone_loss) == 0
          and on () count(count by (zone) (ackctl_host_slots)) > 1
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "the loss of a zone would stop the writes of {{ $labels.cluster }}; run: ackctl rebalance {{ $labels.cluster }}"

      - alert: AckctlNoController
        expr: absent(max(ackctl_fleet_controllers) > 0)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No controller is running; clusters keep committing but cannot fail over"

      - alert: AckctlStoreUnavailable
        expr: max(ackctl_store_available) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No controller can write the store; clusters keep committing but cannot fail over"

      - alert: AckctlStoreFull
        expr: max(ackctl_store_full) == 1
        labels:
          severity: critical
        annotations:
          summary: "The store has no space; clusters keep committing but cannot fail over"

      - alert: AckctlCloneStalled
        # A retry starts from zero. The second term compares maximums, so repeated stalls alert too.
        expr: >-
          max by (cluster, replica) (ackctl_clone_attempt)
          and
          max by (cluster, replica) (max_over_time(ackctl_clone_copied_bytes[10m]))
          <= max by (cluster, replica) (max_over_time(ackctl_clone_copied_bytes[5m] offset 10m))
        labels:
          severity: warning
        annotations:
          summary: "The clone of {{ $labels.replica }} has not advanced for 10 minutes"

      - alert: AckctlHostUnreachable
        expr: >-
          max by (host) (ackctl_host_reachable) == 0
          unless (max by (host) (ackctl_host_cordoned) == 1 and max by (host) (ackctl_host_members) == 0)
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "No controller reaches the agent on {{ $labels.host }}"

      - alert: AckctlDiskLow
        expr: max by (host) (ackctl_host_disk_low) == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.host }} is low on disk space and gives up retained copies and logs"

      - alert: AckctlDiskFilling
        # A clone fills the disk quickly, but only up to its reservation.
        expr: >-
          min by (host) (predict_linear(ackctl_host_disk_free_bytes[1h], 86400)) < 0
          unless max by (host) (max_over_time(ackctl_host_disk_reserved_bytes[1h])) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "The disk of {{ $labels.host }} fills within a day at the present rate"

      - alert: AckctlRolloutHalted
        expr: max by (rollout) (ackctl_rollout_state{state="halted"}) == 1
        labels:
          severity: warning
        annotations:
          summary: "Rollout {{ $labels.rollout }} has halted and needs an operator"

      - alert: AckctlRolloutSlipping
        expr: max by (rollout) (ackctl_rollout_slipping) == 1
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "Rollout {{ $labels.rollout }} is not expected to meet its deadline"

      - alert: AckctlRepeatedDiscards
        # The count is stored, so it falls only after a restore of the store.
        expr: >-
          max by (cluster) (ackctl_cluster_discarded_copies)
          - min by (cluster) (min_over_time(ackctl_cluster_discarded_copies[12h])) >= 2
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.cluster }} lost {{ $value }} clones or copies in 12 hours; read its events"

      - alert: AckctlCopiesDiffer
        # A small cluster replaces the copy within minutes, and its cause still needs an operator.
        expr: max by (cluster) (max_over_time(ackctl_cluster_diverged_copies[15m])) > 0
        labels:
          severity: critical
        annotations:
          summary: "The rows of {{ $value }} copies of {{ $labels.cluster }} differ from the primary's"

      - alert: AckctlVerificationFailed
        expr: max by (cluster) (ackctl_cluster_verification_failed) == 1
        labels:
          severity: warning
        annotations:
          summary: "The rows of {{ $labels.cluster }} cannot be compared; its primary may be damaged"

      - alert: AckctlArchiveBehind
        # Without writes there is nothing to archive, and another alert fires.
        expr: >-
          time() - max by (cluster) (ackctl_cluster_archive_timestamp_seconds) > 60
          and max by (cluster) (ackctl_cluster_write_gate_open) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "The log of {{ $labels.cluster }} is not archived; run: ackctl status {{ $labels.cluster }}"

      - alert: AckctlArchiveGap
        expr: max by (cluster) (ackctl_cluster_archive_gap) == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The latest commits of {{ $labels.cluster }} cannot be restored until a backup completes"

      - alert: AckctlBackupOverdue
        expr: >-
          time() - max by (cluster) (ackctl_cluster_backup_timestamp_seconds)
          > 2 * max by (cluster) (ackctl_cluster_backup_interval_seconds)
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.cluster }} has had no backup for two intervals"

      - alert: AckctlCertificateExpiring
        expr: min by (certificate) (ackctl_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.certificate }} expires within 30 days; renew it"
