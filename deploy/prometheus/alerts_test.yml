rule_files:
  - alerts.yml
evaluation_interval: 15s

tests:
  - name: a closed gate alerts, except briefly and during creation
    interval: 1m
    input_series:
      - { series: 'ackctl_cluster_write_gate_open{cluster="closed"}', values: "1 0x5" }
      - { series: 'ackctl_cluster_completed_generation{cluster="closed"}', values: "1x6" }
      - { series: 'ackctl_cluster_write_gate_open{cluster="new"}', values: "0x6" }
      - { series: 'ackctl_cluster_completed_generation{cluster="new"}', values: "0x6" }
    alert_rule_test:
      - { eval_time: 1m, alertname: AckctlWriteGateClosed }
      - eval_time: 2m
        alertname: AckctlWriteGateClosed
        exp_alerts:
          - exp_labels: { severity: critical, cluster: closed }
            exp_annotations: { summary: "closed refuses writes; run: ackctl status closed" }

  - name: a cluster without a primary alerts like one with a closed gate
    interval: 1m
    input_series:
      - { series: 'ackctl_cluster_write_outage{cluster="down"}', values: "0 1x5" }
      - { series: 'ackctl_cluster_write_outage{cluster="closed"}', values: "0 1x5" }
      - { series: 'ackctl_cluster_write_gate_open{cluster="closed"}', values: "1 0x5" }
    alert_rule_test:
      - { eval_time: 1m, alertname: AckctlWritesUnavailable }
      - eval_time: 2m
        alertname: AckctlWritesUnavailable
        exp_alerts:
          - exp_labels: { severity: critical, cluster: down }
            exp_annotations: { summary: "down takes no writes; run: ackctl status down" }
          - exp_labels: { severity: critical, cluster: closed }
            exp_annotations: { summary: "closed takes no writes; run: ackctl status closed" }

  - name: lag alerts above the cluster's own limit
    interval: 1m
    input_series:
      - { series: 'ackctl_replica_lag_seconds{cluster="a",replica="a-2"}', values: "21x3" }
      - { series: 'ackctl_replica_lag_seconds{cluster="b",replica="b-2"}', values: "21x3" }
      - { series: 'ackctl_cluster_max_replica_lag_seconds{cluster="a"}', values: "2x3" }
      - { series: 'ackctl_cluster_max_replica_lag_seconds{cluster="b"}', values: "30x3" }
    alert_rule_test:
      - eval_time: 2m
        alertname: AckctlReplicaLagging
        exp_alerts:
          - exp_labels: { severity: warning, cluster: a, replica: a-2 }
            exp_annotations: { summary: "a-2 exceeds max_replica_lag; run: ackctl status a" }

  - name: the failover estimate alerts above max_failover_lag, or above 30 s without one
    interval: 1m
    input_series:
      - { series: 'ackctl_cluster_estimated_failover_seconds{cluster="a"}', values: "20x3" }
      - { series: 'ackctl_cluster_estimated_failover_seconds{cluster="b"}', values: "20x3" }
      - { series: 'ackctl_cluster_estimated_failover_seconds{cluster="c"}', values: "40x3" }
      - { series: 'ackctl_cluster_estimated_failover_seconds{cluster="d"}', values: "40x3" }
      - { series: 'ackctl_cluster_max_failover_lag_seconds{cluster="a"}', values: "10x3" }
      - { series: 'ackctl_cluster_max_failover_lag_seconds{cluster="d"}', values: "60x3" }
    alert_rule_test:
      - eval_time: 2m
        alertname: AckctlFailoverSlow
        exp_alerts:
          - exp_labels: { severity: warning, cluster: a }
            exp_annotations: { summary: "a failover of a would stop writes for 20s; lower the load or max_failover_lag" }
          - exp_labels: { severity: warning, cluster: c }
            exp_annotations: { summary: "a failover of c would stop writes for 40s; lower the load or max_failover_lag" }

  - name: a cluster that would not survive a zone loss alerts once the fleet has two zones
    interval: 1m
    input_series:
      - { series: 'ackctl_cluster_survives_zone_loss{cluster="a"}', values: "0x40" }
      - { series: 'ackctl_cluster_survives_zone_loss{cluster="b"}', values: "1x40" }
      - { series: 'ackctl_host_slots{host="h1",zone="x"}', values: "4x40" }
      - { series: 'ackctl_host_slots{host="h2",zone="y"}', values: "_x20 4x20" }
    alert_rule_test:
      - eval_time: 19m
        alertname: AckctlZoneLossStopsWrites
      - eval_time: 36m
        alertname: AckctlZoneLossStopsWrites
        exp_alerts:
          - exp_labels: { severity: warning, cluster: a }
            exp_annotations: { summary: "the loss of a zone would stop the writes of a; run: ackctl rebalance a" }

  - name: states alert across a change of controller
    interval: 1m
    input_series:
      - { series: 'ackctl_cluster_state{cluster="a",state="degraded",instance="one"}', values: "1x2 stale" }
      - { series: 'ackctl_cluster_state{cluster="a",state="degraded",instance="two"}', values: "_x3 1x5" }
      - { series: 'ackctl_cluster_state{cluster="a",state="blocked"}', values: "0x8" }
      - { series: 'ackctl_cluster_state{cluster="b",state="blocked"}', values: "1x8" }
    alert_rule_test:
      - { eval_time: 4m, alertname: AckctlClusterDegraded }
      - eval_time: 5m
        alertname: AckctlClusterDegraded
        exp_alerts:
          - exp_labels: { severity: warning, cluster: a }
            exp_annotations: { summary: "a is degraded; run: ackctl status a" }
      - eval_time: 2m
        alertname: AckctlClusterBlocked
        exp_alerts:
          - exp_labels: { severity: critical, cluster: b }
            exp_annotations: { summary: "b needs an operator; run: ackctl status b" }

  - name: the control plane alerts only when every controller is affected
    interval: 1m
    input_series:
      - { series: 'ackctl_fleet_controllers{instance="one"}', values: "2 stale" }
      - { series: 'ackctl_fleet_controllers{instance="two"}', values: "1x3 stale" }
      - { series: 'ackctl_store_available{instance="one"}', values: "0x6" }
      - { series: 'ackctl_store_available{instance="two"}', values: "1x3 0x2" }
    alert_rule_test:
      - { eval_time: 3m, alertname: AckctlNoController }
      - { eval_time: 3m, alertname: AckctlStoreUnavailable }
      - eval_time: 6m
        alertname: AckctlNoController
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No controller is running; clusters keep committing but cannot fail over }
      - eval_time: 6m
        alertname: AckctlStoreUnavailable
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No controller can write the store; clusters keep committing but cannot fail over

  - name: a full store alerts at once
    interval: 1m
    input_series:
      - { series: 'ackctl_store_full{instance="one"}', values: "0 1" }
    alert_rule_test:
      - { eval_time: 0m, alertname: AckctlStoreFull }
      - eval_time: 1m
        alertname: AckctlStoreFull
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: The store has no space; clusters keep committing but cannot fail over }

  - name: only a running clone without progress alerts
    interval: 1m
    input_series:
      - { series: 'ackctl_clone_copied_bytes{cluster="a",replica="stalled"}', values: "0 100x20" }
      - { series: 'ackctl_clone_attempt{cluster="a",replica="stalled"}', values: "1x21" }
      - { series: 'ackctl_clone_copied_bytes{cluster="a",replica="slow"}', values: "0+1x21" }
      - { series: 'ackctl_clone_attempt{cluster="a",replica="slow"}', values: "1x21" }
      - { series: 'ackctl_clone_copied_bytes{cluster="a",replica="finished"}', values: "0 100x5 stale" }
      - { series: 'ackctl_clone_attempt{cluster="a",replica="finished"}', values: "1x6 stale" }
    alert_rule_test:
      - { eval_time: 9m, alertname: AckctlCloneStalled }
      - eval_time: 12m
        alertname: AckctlCloneStalled
        exp_alerts:
          - exp_labels: { severity: warning, cluster: a, replica: stalled }
            exp_annotations: { summary: The clone of stalled has not advanced for 10 minutes }

  - name: an unreachable host alerts unless it is cordoned and empty
    interval: 1m
    input_series:
      - { series: 'ackctl_host_reachable{host="down"}', values: "0x5" }
      - { series: 'ackctl_host_reachable{host="retired"}', values: "0x5" }
      - { series: 'ackctl_host_cordoned{host="retired"}', values: "1x5" }
      - { series: 'ackctl_host_members{host="retired"}', values: "0x5" }
      - { series: 'ackctl_host_reachable{host="old"}', values: "0x5" }
      - { series: 'ackctl_host_cordoned{host="old"}', values: "1x5" }
      - { series: 'ackctl_host_members{host="old"}', values: "2x5" }
    alert_rule_test:
      - eval_time: 3m
        alertname: AckctlHostUnreachable
        exp_alerts:
          - exp_labels: { severity: warning, host: down }
            exp_annotations: { summary: No controller reaches the agent on down }
          - exp_labels: { severity: warning, host: old }
            exp_annotations: { summary: No controller reaches the agent on old }

  - name: a disk alerts when it is low, or when it fills for another reason than a clone
    interval: 1m
    input_series:
      - { series: 'ackctl_host_disk_low{host="low"}', values: "1x60" }
      - { series: 'ackctl_host_disk_low{host="filling"}', values: "0x60" }
      - { series: 'ackctl_host_disk_free_bytes{host="low"}', values: "10x60" }
      - { series: 'ackctl_host_disk_free_bytes{host="filling"}', values: "1000-1x60" }
      - { series: 'ackctl_host_disk_free_bytes{host="cloning"}', values: "1000-5x60" }
      - { series: 'ackctl_host_disk_reserved_bytes{host="cloning"}', values: "500-5x60" }
    alert_rule_test:
      - eval_time: 2m
        alertname: AckctlDiskLow
        exp_alerts:
          - exp_labels: { severity: critical, host: low }
            exp_annotations: { summary: low is low on disk space and gives up retained copies and logs }
      - eval_time: 40m
        alertname: AckctlDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, host: filling }
            exp_annotations: { summary: The disk of filling fills within a day at the present rate }

  - name: a rollout alerts once for all controllers when it halts, or when its deadline keeps slipping
    interval: 1m
    input_series:
      - { series: 'ackctl_rollout_state{rollout="bad",state="halted",instance="a"}', values: "1x10" }
      - { series: 'ackctl_rollout_state{rollout="bad",state="halted",instance="b"}', values: "1x10" }
      - { series: 'ackctl_rollout_state{rollout="late",state="paused"}', values: "1x10" }
      - { series: 'ackctl_rollout_slipping{rollout="late"}', values: "1x10" }
      - { series: 'ackctl_rollout_slipping{rollout="bad"}', values: "1 1 1 0 1 1 1 0" }
    alert_rule_test:
      - eval_time: 1m
        alertname: AckctlRolloutHalted
        exp_alerts:
          - exp_labels: { severity: warning, rollout: bad }
            exp_annotations: { summary: Rollout bad has halted and needs an operator }
      - eval_time: 6m
        alertname: AckctlRolloutSlipping
        exp_alerts:
          - exp_labels: { severity: critical, rollout: late }
            exp_annotations: { summary: Rollout late is not expected to meet its deadline }

  - name: discards alert when they repeat within 12 hours, also across a change of controller
    interval: 5m
    input_series:
      - { series: 'ackctl_cluster_discarded_copies{cluster="twice",instance="one"}', values: "7 8x11 stale" }
      - { series: 'ackctl_cluster_discarded_copies{cluster="twice",instance="two"}', values: "_x13 8x23 9x160" }
      - { series: 'ackctl_cluster_discarded_copies{cluster="once"}', values: "7 8x200" }
      - { series: 'ackctl_cluster_discarded_copies{cluster="restored"}', values: "7 0x200" }
    alert_rule_test:
      - { eval_time: 2h, alertname: AckctlRepeatedDiscards }
      - eval_time: 4h
        alertname: AckctlRepeatedDiscards
        exp_alerts:
          - exp_labels: { severity: warning, cluster: twice }
            exp_annotations: { summary: twice lost 2 clones or copies in 12 hours; read its events }
      - { eval_time: 13h, alertname: AckctlRepeatedDiscards }

  - name: a diverged copy alerts beyond its replacement, and a failed verification until the next one
    interval: 1m
    input_series:
      - { series: 'ackctl_cluster_diverged_copies{cluster="pay"}', values: "0 1 0x30" }
      - { series: 'ackctl_cluster_verification_failed{cluster="pay"}', values: "0 1x10 0x20" }
    alert_rule_test:
      - { eval_time: 0m, alertname: AckctlCopiesDiffer }
      - eval_time: 10m
        alertname: AckctlCopiesDiffer
        exp_alerts:
          - exp_labels: { severity: critical, cluster: pay }
            exp_annotations: { summary: "The rows of 1 copies of pay differ from the primary's" }
      - eval_time: 10m
        alertname: AckctlVerificationFailed
        exp_alerts:
          - exp_labels: { severity: warning, cluster: pay }
            exp_annotations: { summary: The rows of pay cannot be compared; its primary may be damaged }
      - { eval_time: 20m, alertname: AckctlCopiesDiffer }
      - { eval_time: 20m, alertname: AckctlVerificationFailed }

  - name: a certificate alerts 30 days ahead, while any controller still uses it
    interval: 1m
    input_series:
      - { series: 'ackctl_certificate_expiry_timestamp_seconds{certificate="ca.pem",instance="a"}', values: "2592300x10" }
      - { series: 'ackctl_certificate_expiry_timestamp_seconds{certificate="ca.pem",instance="b"}', values: "9000000x10" }
      - { series: 'ackctl_certificate_expiry_timestamp_seconds{certificate="agent:db-1"}', values: "9000000x10" }
    alert_rule_test:
      - { eval_time: 4m, alertname: AckctlCertificateExpiring }
      - eval_time: 6m
        alertname: AckctlCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, certificate: ca.pem }
            exp_annotations: { summary: ca.pem expires within 30 days; renew it }

  - name: a cluster whose primary is not observed alerts, except briefly and after its deletion
    interval: 15s
    input_series:
      - { series: 'ackctl_cluster_state{cluster="cut",state="degraded"}', values: "0 1x12" }
      - { series: 'ackctl_cluster_write_outage{cluster="cut"}', values: "0 stale" }
      - { series: 'ackctl_cluster_state{cluster="brief",state="degraded"}', values: "1x13" }
      - { series: 'ackctl_cluster_write_outage{cluster="brief"}', values: "0x2 stale 0x9" }
      - { series: 'ackctl_cluster_state{cluster="gone",state="deleted"}', values: "1x13" }
      - { series: 'ackctl_cluster_state{cluster="gone",state="degraded"}', values: "0x13" }
    alert_rule_test:
      - eval_time: 45s
        alertname: AckctlWritesUnknown
        exp_alerts:
          - exp_labels: { severity: critical, cluster: cut }
            exp_annotations:
              summary: "cut may take no writes, because its primary is not observed; run: ackctl status cut"

  - name: the clusters of a controller that is not scraped alert
    interval: 1m
    input_series:
      - { series: 'ackctl_fleet_clusters{instance="one"}', values: "2x8" }
      - { series: 'ackctl_cluster_generation{cluster="a",instance="one"}', values: "1x4 stale" }
      - { series: 'ackctl_cluster_generation{cluster="b",instance="two"}', values: "1x2 stale" }
    alert_rule_test:
      - { eval_time: 2m, alertname: AckctlClustersUnmonitored }
      - eval_time: 4m
        alertname: AckctlClustersUnmonitored
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: 1 clusters have no metrics; check that every controller is scraped }
      - eval_time: 6m
        alertname: AckctlClustersUnmonitored
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: 2 clusters have no metrics; check that every controller is scraped }

  - name: an incident between two scrapes alerts for a while
    interval: 1m
    input_series:
      - { series: 'ackctl_cluster_last_exposure_timestamp_seconds{cluster="a"}', values: "0 0 90x70" }
      - { series: 'ackctl_cluster_last_data_loss_timestamp_seconds{cluster="a"}', values: "0 0 90x70" }
      - { series: 'ackctl_cluster_last_failover_timestamp_seconds{cluster="a"}', values: "0 0 90x70" }
      - { series: 'ackctl_cluster_last_scheduled_event_timestamp_seconds{cluster="a"}', values: "0 0 90x70" }
      - { series: 'ackctl_cluster_last_gate_closure_timestamp_seconds{cluster="a"}', values: "0 0 90x70" }
    alert_rule_test:
      - { eval_time: 1m, alertname: AckctlWritesExposed }
      - eval_time: 2m
        alertname: AckctlWritesExposed
        exp_alerts:
          - exp_labels: { severity: critical, cluster: a }
            exp_annotations: { summary: "a may have committed without enough copies; run: ackctl events a" }
      - { eval_time: 62m, alertname: AckctlWritesExposed }
      - { eval_time: 1m, alertname: AckctlDataLoss }
      - eval_time: 2m
        alertname: AckctlDataLoss
        exp_alerts:
          - exp_labels: { severity: critical, cluster: a }
            exp_annotations: { summary: "a may have lost committed transactions; run: ackctl events a" }
      - { eval_time: 62m, alertname: AckctlDataLoss }
      - { eval_time: 1m, alertname: AckctlFailover }
      - eval_time: 2m
        alertname: AckctlFailover
        exp_alerts:
          - exp_labels: { severity: critical, cluster: a }
            exp_annotations: { summary: "a started a failover; run: ackctl events a" }
      - { eval_time: 17m, alertname: AckctlFailover }
      - { eval_time: 1m, alertname: AckctlWritesInterrupted }
      - eval_time: 2m
        alertname: AckctlWritesInterrupted
        exp_alerts:
          - exp_labels: { severity: critical, cluster: a }
            exp_annotations: { summary: "a has refused writes; run: ackctl events a" }
      - { eval_time: 17m, alertname: AckctlWritesInterrupted }
      - { eval_time: 1m, alertname: AckctlScheduledEventMissed }
      - eval_time: 2m
        alertname: AckctlScheduledEventMissed
        exp_alerts:
          - exp_labels: { severity: warning, cluster: a }
            exp_annotations: { summary: "A scheduled event of a may not have run; run: ackctl events a" }
      - { eval_time: 62m, alertname: AckctlScheduledEventMissed }

  - name: an old archive, a gap and an old backup alert
    interval: 1m
    input_series:
      - { series: 'ackctl_cluster_archive_timestamp_seconds{cluster="current"}', values: "0+60x10" }
      - { series: 'ackctl_cluster_archive_timestamp_seconds{cluster="old"}', values: "0x10" }
      - { series: 'ackctl_cluster_archive_timestamp_seconds{cluster="closed"}', values: "0x10" }
      - { series: 'ackctl_cluster_write_gate_open{cluster="current"}', values: "1x10" }
      - { series: 'ackctl_cluster_write_gate_open{cluster="old"}', values: "1x10" }
      - { series: 'ackctl_cluster_write_gate_open{cluster="closed"}', values: "0x10" }
      - { series: 'ackctl_cluster_archive_gap{cluster="current"}', values: "1 1 0x8" }
      - { series: 'ackctl_cluster_archive_gap{cluster="old"}', values: "1x10" }
      - { series: 'ackctl_cluster_backup_timestamp_seconds{cluster="current"}', values: "0+60x10" }
      - { series: 'ackctl_cluster_backup_timestamp_seconds{cluster="old"}', values: "0x10" }
      - { series: 'ackctl_cluster_backup_interval_seconds{cluster="current"}', values: "60x10" }
      - { series: 'ackctl_cluster_backup_interval_seconds{cluster="old"}', values: "60x10" }
    alert_rule_test:
      - { eval_time: 2m, alertname: AckctlArchiveBehind }
      - eval_time: 4m
        alertname: AckctlArchiveBehind
        exp_alerts:
          - exp_labels: { severity: warning, cluster: old }
            exp_annotations: { summary: "The log of old is not archived; run: ackctl status old" }
      - eval_time: 6m
        alertname: AckctlArchiveGap
        exp_alerts:
          - exp_labels: { severity: warning, cluster: old }
            exp_annotations: { summary: "The latest commits of old cannot be restored until a backup completes" }
      - eval_time: 9m
        alertname: AckctlBackupOverdue
        exp_alerts:
          - exp_labels: { severity: warning, cluster: old }
            exp_annotations: { summary: "old has had no backup for two intervals" }
