# Journal

`decisions/` has one entry for each design decision: the problem, the options with their numbers, and what failed. `bugs/` has the symptom, cause and test of each bug, by area.
An entry describes the code of its time, and the [manual](../README.md#documentation) the present. A *superseded* entry's mechanism or conclusion has been replaced, and its tests may be gone.

Add a line here for each new entry. `tests/harness/test_documents.py` checks that.

## Decisions

- [One task for each instance](decisions/agent-control-loop.md)
- [Lost and refused writes paged nobody](decisions/alerts-for-lost-and-refused-writes.md)
- [Backups that hold the instance lock](decisions/backups.md)
- [Base backups and restores](decisions/base-backups.md)
- [The log archive](decisions/log-archive.md)
- [Baseline](decisions/baseline.md)
- [Bases: which old pages a clone may use](decisions/bases.md)
- [Catch-up in batches](decisions/batched-catch-up.md)
- [What the benchmarks compare, and on what](decisions/benchmark-method.md)
- [The warm-up of a buffer pool](decisions/buffer-pool-warm-up.md)
- [The time of a growth outside its copy](decisions/after-the-copy.md)
- [Catch-up: from the primary or from the donor](decisions/catch-up.md)
- [A plan did not say what changes](decisions/changes-in-plans-and-events.md)
- [CLI startup](decisions/cli-startup.md)
- [The clone's control laws](decisions/clone-throttle.md). **Superseded** by [one-pacing-law](decisions/one-pacing-law.md).
- [A closed gate stops only writes](decisions/closed-gate.md)
- [Restart, deletion and release](decisions/cluster-lifecycle.md)
- [Shared code and separate code](decisions/code-structure.md)
- [The control plane at 400 and 4,000 clusters](decisions/control-plane-scale.md)
- [The time of every command at 400 and 4,000 clusters](decisions/command-timings.md)
- [How fast relays can copy](decisions/copy-rate.md)
- [One stream, with workers over shared memory](decisions/relay-workers.md)
- [A mass resize on machines that are short of CPU](decisions/cpu-pressure.md)
- [A lost store created a second, empty cluster](decisions/creation-on-an-unconfirmed-store.md)
- [Rotating credentials without an outage](decisions/credential-rotation.md)
- [A damaged relay log](decisions/damaged-relay-log.md)
- [One limiter for each disk](decisions/disk-limiter.md)
- [What still raised p99 beside a resize](decisions/flat-latency.md)
- [Disk space](decisions/disk-space.md)
- [Dry runs](decisions/dry-run.md)
- [Earlier measurements](decisions/earlier-measurements.md)
- [Failovers that waited for an operator or a clone](decisions/election.md)
- [Encryption at rest: where the keys live](decisions/encryption.md)
- [Limits of failover and fencing](decisions/failover-limits.md)
- [A log reader resumed with commits that a failover had discarded](decisions/failover-marks.md)
- [Fast catch-up on MySQL](decisions/fast-catch-up.md). **Partly superseded** by [batched-catch-up](decisions/batched-catch-up.md).
- [Bounding the duration of a failover](decisions/flow-control.md)
- [The applier of a serving replica](decisions/serving-applier.md)
- [Keeping fault tests strict](decisions/fault-test-strictness.md)
- [Claims on slots and clone budgets](decisions/fleet-claims.md)
- [Growing a whole fleet with uneven zones](decisions/fleet-growth.md)
- [Surviving the loss of a zone, and rebalancing afterward](decisions/zone-loss.md)
- [Host classes: options by label, and reserved memory](decisions/host-classes.md)
- [Keeping the primary in chosen zones](decisions/primary-zones.md)
- [Adopting a foreign MySQL cluster](decisions/foreign-cluster-adoption.md)
- [Foreign keys on MySQL 9.6](decisions/foreign-keys.md)
- [Where the time of a MySQL growth goes](decisions/growth-time.md)
- [The guard at the store writer](decisions/guard-at-the-writer.md)
- [The promises of 0.6.0, and their verdicts](decisions/promise-check.md)
- [How the checker knows who held a write](decisions/history-checker.md)
- [Open sessions read stale rows while a hung volume blocked the agent](decisions/hung-volume-watchdog.md)
- [Open sessions read stale rows while an instance's monitor was blocked](decisions/fallback-supervision.md)
- [Identity and recovery](decisions/identity-and-recovery.md)
- [The agent's idle CPU time](decisions/idle-cpu.md)
- [The controller's CPU time with large GTID sets](decisions/control-plane-cost.md)
- [Finding an older data volume by InnoDB's own GTIDs](decisions/innodb-gtids-after-a-crash.md). **Partly superseded** by [unproved-copies](decisions/unproved-copies.md).
- [A copy whose volumes cannot be proved takes no clients](decisions/unproved-copies.md)
- [Noticing a rollback during a start, and a machine that is restored with its memory](decisions/restored-machines.md)
- [Random fault campaigns](decisions/lab-campaigns.md)
- [Fault injection without privileges](decisions/lab-fault-injection.md)
- [Races found under load](decisions/late-races.md)
- [Whether a replica still has what it acknowledged](decisions/log-continuity.md). **Partly superseded** by [syscall-guard](decisions/syscall-guard.md).
- [Logs on a volume of their own](decisions/log-volumes.md)
- [An event ran twice, or not at all](decisions/missed-event-runs.md)
- [Model checking the real planner](decisions/model-checking.md)
- [Latency history, percentiles and resize reports](decisions/monitoring.md)
- [The night before a sale on one machine](decisions/sale-on-one-machine.md)
- [Checking the fleet resize across machines](decisions/multi-zone.md)
- [Ending an acker's connection on MySQL](decisions/mysql-ack-receiver.md)
- [The MySQL driver](decisions/mysql-driver.md)
- [MySQL's ways to lose a write](decisions/mysql-limits.md)
- [MySQL on separate machines: the log scan](decisions/mysql-log-scan.md)
- [Who may ack](decisions/mysql-member-identity.md)
- [A MySQL scale-up on separate machines](decisions/mysql-scale-up.md)
- [State that replication does not carry](decisions/mysql-settings-and-events.md)
- [Causes that affect every copy](decisions/mysql-shared-causes.md)
- [One law for the link and for commit latency](decisions/one-pacing-law.md). **Superseded** by [host-allocator](decisions/host-allocator.md), except for the link.
- [Control at each resource, on each host](decisions/host-allocator.md)
- [Which controller drives a cluster when a link fails](decisions/ownership-by-reachability.md)
- [Layers in the agent and the MySQL driver](decisions/package-layers.md)
- [Planner: barriers, evidence and lag](decisions/planner.md)
- [The primary's lease, and progress in place of timers](decisions/primary-progress.md)
- [Privileged writes in the independent check](decisions/privileged-workloads.md)
- [A workload with updates that the checker can still decide](decisions/production-workload.md)
- [Provisioning by progress](decisions/provisioning.md)
- [Generated values that each server computes itself](decisions/recomputed-values.md)
- [Refusing DDL that gives each server other values](decisions/refusing-diverging-ddl.md)
- [Whether the regression tests of 0.4.0 can fail](decisions/regression-tests.md)
- [Rejoining a deposed primary](decisions/rejoin.md)
- [One clone stream through a chain of relays](decisions/relay-clone.md)
- [The checks of release 0.6.0](decisions/release-check.md)
- [A replica's health and lag](decisions/replica-health.md)
- [The documented root session could bypass the log](decisions/restricted-administrator.md)
- [A reader of the log could ack commits](decisions/foreign-ackers.md)
- [Retained copies](decisions/retained-copies.md)
- [Rollouts](decisions/rollouts.md)
- [Comparing rows at one position, without a lock on the primary](decisions/row-verification.md)
- [When rows are verified, and what a difference causes](decisions/row-verification-planning.md)
- [A page check that admits no damaged clone](decisions/complete-page-check.md)
- [Encrypted pages travel in the clear, by byte position](decisions/page-codec.md)
- [Ackers that are lost without an RST](decisions/silent-ackers.md)
- [The simulator's commit path](decisions/simulator-commit-path.md)
- [Simulator processes and evidence](decisions/simulator-processes.md)
- [A store that is slow but commits](decisions/slow-store.md)
- [A primary on a slow disk](decisions/slow-primary.md)
- [Preventing the hole of a failed spill](decisions/spill-reservation.md)
- [The store: one key-value contract on SQLite and etcd](decisions/store.md)
- [Adoption after a restore of the store](decisions/store-restore-adoption.md)
- [A hold ended whenever the replica lost its source](decisions/strict-holds.md)
- [What clients see of planned work](decisions/switchover-clients.md)
- [A process that mysqld waits for](decisions/syscall-guard.md)
- [Stopping MySQL under systemd](decisions/systemd-shutdown.md)
- [Temporary tablespaces had rows in clear text](decisions/temporary-tablespaces-in-memory.md)
- [Tests that fail only for their own reason](decisions/test-isolation.md)
- [The duration of the test suite](decisions/test-suite-duration.md)
- [Steering a resize, and estimating it](decisions/throttle.md)
- [Timeouts at 2 TB](decisions/timeouts.md)
- [A cluster was ready although its servers lacked the syscall guard](decisions/unguarded-servers-are-not-ready.md)
- [Format version 2 and the order of an upgrade](decisions/upgrade-order.md)
- [Where the time of a growth goes](decisions/where-the-time-goes.md)
- [Two ways for an XA COMMIT to succeed without a copy](decisions/xa-commit-hooks.md)

## Bugs

### Acks and the write gate

- [An account statement kept the gate open](bugs/acks/account-statement-keeps-the-gate-open.md)
- [K rose before the primary counted the new acker](bugs/acks/ack-count-before-login.md)
- [A comment hid a running XA COMMIT or ALTER TABLE](bugs/acks/comment-hides-a-running-statement.md)
- [A switchover lost the writes of a stored procedure](bugs/acks/definer-writes-on-a-read-only-server.md)
- [`SOURCE_DELAY` on the ackers kept a failover waiting](bugs/acks/delayed-acker.md)
- [After `DROP DATABASE ackctl`, no new primary opened its gate](bugs/acks/dropped-marker-table.md)
- [An acker's failures were cleared before it had acked](bugs/acks/early-connection-clears-ack-failures.md)
- [A failed acker that still ran was not replaced](bugs/acks/failed-acker-not-replaced.md)
- [A stored raise of K reached the primary after its ackers had failed](bugs/acks/late-raise-closes-the-gate.md)
- [A long read of root interrupted a release of commits](bugs/acks/long-read-interrupts-a-release.md)
- [The loss of a required acker fails writes (open)](bugs/acks/lost-acker-fails-writes.md)
- [A link that failed inside an ack stopped all writes](bugs/acks/partial-ack-stops-writes.md)
- [A reconnection of the only acker stalled commits for 1 s](bugs/acks/reconnected-acker-stalls-commits.md)
- [After a release, commits waited until another client wrote](bugs/acks/released-commits-wait-for-a-write.md)
- [Root got a success when the agent disabled semi-sync](bugs/acks/root-succeeds-in-a-release.md)
- [Waits that end too early, too late or never (open)](bugs/acks/unbounded-waits.md)

### Adoption

- [Adopted replicas ignored a declared option](bugs/adoption/adopted-replica-ignores-option.md)
- [An adopted encrypted server had no filter on its error log](bugs/adoption/adoption-drops-the-error-log-filter.md)
- [An adoption failed on the encrypted log of a former primary](bugs/adoption/adoption-fails-on-encrypted-log.md)
- [An adoption reported one password option and refused a harmless one](bugs/adoption/adoption-misjudges-password-options.md)
- [An adoption without a blocker stalled every commit, or stopped half-way](bugs/adoption/adoption-stalls-commits.md)
- [An adoption stopped an unlisted replica](bugs/adoption/adoption-stops-unlisted-replica.md)
- [A deletion after `cancel` erased another server's files](bugs/adoption/cancel-drops-the-listing.md)
- [Servers that 0.4.0 adopted ignored their linked path](bugs/adoption/earlier-adoption-resolved-the-link.md)
- [An adopted server could not restart without the directory of its pid_file](bugs/adoption/missing-pid-file-directory.md)
- [Released 9.6 servers could not be adopted again](bugs/adoption/pending-default-blocks-adoption.md)
- [A re-adopted encrypted server did not recover from a crash during an upgrade](bugs/adoption/readopted-server-does-not-recover.md)
- [Servers that were released and adopted again could not be upgraded](bugs/adoption/readopted-server-keeps-its-release.md)
- [A restored adopted server kept its UUID](bugs/adoption/restored-server-reuses-uuid.md)
- [A new server in a removed server's data directory was erased](bugs/adoption/reused-directory-is-erased.md)
- [SIGTERM on an adopted primary lost writes](bugs/adoption/sigterm-on-an-adopted-primary.md). **Partly superseded** by [unguarded-servers-are-not-ready](decisions/unguarded-servers-are-not-ready.md).
- [Adoption truncated values at 1,024 bytes](bugs/adoption/truncated-variable-values.md)
- [Each start dropped adopted variables that have no option](bugs/adoption/variables-without-an-option.md)

### Clients and readers

- [The agent overwrote a new connection limit](bugs/clients/agent-overwrites-a-connection-limit.md)
- [An agent's restart readmitted readers to an isolated replica](bugs/clients/agent-restart-undrains-replica.md)
- [A blocked agent passed the replica's health check](bugs/clients/blocked-agent-passes-the-replica-check.md)
- [A drain exempted ordinary readers](bugs/clients/drain-exempts-readers.md)
- [Drains ended the wrong sessions](bugs/clients/drains-end-the-wrong-sessions.md)
- [A host name with several addresses broke HAProxy](bugs/clients/dual-stack-host-names.md)
- [Fencing a replica ended its backup](bugs/clients/fence-ends-a-backup.md)
- [A client's statement with an emoji made a MySQL 9 server unresponsive](bugs/clients/four-byte-character-fails-status.md)
- [HAProxy kept readers on a deposed primary](bugs/clients/haproxy-keeps-deposed-readers.md)
- [HAProxy had no servers after a reload](bugs/clients/haproxy-refill.md)
- [A healthy shrink ended a backup of the primary](bugs/clients/healthy-shrink-ends-a-backup.md)
- [The agent started the applier of a held replica](bugs/clients/held-applier-starts.md). **Partly superseded** by [strict-holds](decisions/strict-holds.md).
- [The readers of a promoted replica locked writers out](bugs/clients/kept-readers-lock-writers-out.md)
- [A log reader receives commits that a failover discards](bugs/clients/log-reader-receives-cut-tail.md). **Superseded** by [failover-marks](decisions/failover-marks.md).
- [A stopped agent left each account one connection](bugs/clients/stopped-agent-keeps-the-connection-limit.md)

### Clones and catch-up

- [An abandoned source relay ran for 30 minutes](bugs/clones/abandoned-source-relay.md)
- [With `autocommit = OFF`, a catch-up never ended](bugs/clones/agent-inherits-autocommit.md)
- [A backup on the primary made a reused copy fail](bugs/clones/backup-discards-a-reused-copy.md)
- [Batches differed from MySQL's applier on some tables](bugs/clones/batches-differ-on-table-shapes.md)
- [A cancelled key fetch left a clone on its donor](bugs/clones/cancelled-key-fetch.md)
- [A catch-up over a long round trip never ended](bugs/clones/catch-up-on-a-long-path.md)
- [A needless clone started between two promotions](bugs/clones/clone-before-second-promotion.md)
- [DROP TABLE and RENAME TABLE waited for a stalled clone](bugs/clones/clone-blocks-drop.md)
- [A finished clone was discarded during the check of its pages](bugs/clones/clone-discarded-during-page-check.md)
- [A clone ran an old `DROP TABLE IF EXISTS` again](bugs/clones/clone-repeats-drop-table.md)
- [One damaged page reached every new copy](bugs/clones/clone-spreads-damaged-page.md). **Partly superseded** by [row-verification](decisions/row-verification.md).
- [Batches repeated a crash or a timeout without end](bugs/clones/failed-batches-repeat.md)
- [A failed batch worker made the agent discard the relay log](bugs/clones/failed-worker-resets-the-relay-log.md)
- [A healthy clone was discarded if its donor was building an index](bugs/clones/index-build-fails-clone.md)
- [A clone under XA load left its donor's applier hung](bugs/clones/killed-worker-hangs-applier.md)
- [Log readers missed batched transactions](bugs/clones/log-readers-miss-batches.md). **Partly superseded** by [failover-marks](decisions/failover-marks.md).
- [A log reader that resumes by position missed batched transactions](bugs/clones/position-reader-misses-batches.md)
- [A redo burst fails a clone at its end (open)](bugs/clones/redo-burst-fails-clone.md)
- [A resize did not always yield to slow commits (partly open)](bugs/clones/resize-does-not-yield.md)
- [A clone under DDL can stop its donor's applier for good (open)](bugs/clones/rolled-back-ddl-stops-donor.md)
- [Root could write to a copy that applies batches](bugs/clones/root-writes-during-batches.md)
- [A start in a busy loop counted as progressing](bugs/clones/spinning-start.md)
- [A clone waited for a suspended donor](bugs/clones/unresponsive-donor.md)
- [A clone waited for its suspended relay](bugs/clones/unresponsive-relay.md)
- [An unsynced copy was trusted after it had lost redo](bugs/clones/unsynced-copy-loses-redo.md)
- [A clone copied damage in several page formats](bugs/clones/unverified-page-formats.md). **Partly superseded** by [complete-page-check](decisions/complete-page-check.md).
- [A primary resumed from an old disk beside a finished clone](bugs/clones/withdrawn-clone.md)

### Commands and rollouts

- [An `apply` lowered the floor that its own rollout had raised](bugs/commands/apply-lowers-floor-of-rollout.md)
- [`apply` undid a resize without its warning](bugs/commands/apply-omits-resize-warning.md)
- [`cancel` of a restart dropped a pending revert](bugs/commands/cancel-drops-pending-revert.md)
- [`cancel` kept a shrink and a lowered floor](bugs/commands/cancel-keeps-shrink.md)
- [One drain ended the mass-failure hold of other hosts](bugs/commands/drain-ends-mass-failure-hold.md)
- [A dry run never ended if no donor had disk space](bugs/commands/dry-run-without-donor-space.md)
- [`pause` with a pattern skipped a deleted cluster](bugs/commands/pattern-skips-deleted-cluster.md)
- [One paused cluster stopped every revert](bugs/commands/paused-canary-stops-revert.md)
- [A cycle in the planning of a shrink stopped every step](bugs/commands/planner-cycle.md)
- [A repeated idempotency key lowered a newer cluster's floor, or failed](bugs/commands/repeated-key-lowers-floor.md)
- [A retry bypassed a halt, or dropped a revert](bugs/commands/retry-overrides-rollout.md)
- [A rollout did not create a cluster under a freed name](bugs/commands/rollout-skips-recreated-cluster.md)
- [A staged drain continued after `uncordon`](bugs/commands/uncordon-keeps-staged-drain.md)
- [`--wait` never ended for a paused cluster](bugs/commands/wait-ignores-pause.md)
- [`--wait` succeeded without its change](bugs/commands/wait-succeeds-without-its-change.md)

### Credentials and encryption

- [`apply` accepted ciphers that exclude the cluster's certificate](bugs/credentials/cipher-excludes-the-certificate.md)
- [Every clone failed after encryption was turned off](bugs/credentials/clone-after-encryption-is-off.md)
- [A dump of all databases locked the agent out](bugs/credentials/dump-of-the-system-schema.md). **Partly superseded** by [restricted-administrator](decisions/restricted-administrator.md).
- [`apply` gave impossible advice for an expired authority](bugs/credentials/expired-cluster-authority.md)
- [A full keyring volume erased the keys](bugs/credentials/full-keyring-volume.md). **Partly superseded** by [syscall-guard](decisions/syscall-guard.md).
- [A cluster's own certificate stopped its replication](bugs/credentials/own-certificate-stops-replication.md)
- [A password policy blocked every promotion](bugs/credentials/password-policy-blocks-failover.md)
- [A password rotation got the primary killed](bugs/credentials/password-rotation-kills-the-primary.md)
- [A release with pending encryption stopped the appliers](bugs/credentials/release-with-pending-encryption.md)
- [Released servers started without their keys](bugs/credentials/released-server-lacks-keyring.md)
- [A revoked certificate kept reading an agent's stream](bugs/credentials/revoked-certificate-stream.md)
- [A rotation kept root's old password, or replaced a DBA's](bugs/credentials/rotation-account-ownership.md)
- [`rotate-passwords` cut off a replica during a certificate change](bugs/credentials/rotation-during-certificate-change.md)
- [MySQL wrote rows of an encrypted cluster in clear text](bugs/credentials/rows-in-error-log.md). **Partly superseded** by [temporary-tablespaces-in-memory](decisions/temporary-tablespaces-in-memory.md).
- [A crash just after a rotation loses a key of a shared keyring](bugs/credentials/shared-keyring-crash.md). **Partly superseded** by [restricted-administrator](decisions/restricted-administrator.md).
- [Encrypting a tablespace during a clone corrupted it](bugs/credentials/tablespace-encryption-during-clone.md)

### Disks and volumes

- [An absent volume counted as reused by another server](bugs/storage/absent-volume-counts-as-reused.md)
- [Intact copies became `wiped`](bugs/storage/absent-volume-wipes-copies.md)
- [A blocked cluster deleted a retained copy](bugs/storage/blocked-cluster-deletes-copy.md)
- [A step of the controller's clock ended the retention](bugs/storage/clock-step-ends-retention.md)
- [One damaged state file stopped the agent](bugs/storage/damaged-state-file.md)
- [A disabled redo log stayed disabled](bugs/storage/disabled-redo-log.md)
- [A replica with a full or stalled volume was not drained](bugs/storage/drain-needs-the-volume.md)
- [A failed file system ended an instance's supervision](bugs/storage/failed-volume-ends-supervision.md)
- [One cluster's frozen log volume hung the whole agent](bugs/storage/frozen-log-volume-hangs-agent.md)
- [A brief full disk damaged the primary's binary log, and writes stopped](bugs/storage/full-disk-damages-binary-log.md)
- [A full disk never freed its retained copy](bugs/storage/full-disk-keeps-retained-copy.md)
- [With a full tmpdir, the primary committed a transaction that its log lacked](bugs/storage/full-tmpdir-omits-transaction.md). **Superseded** by [spill-reservation](decisions/spill-reservation.md).
- [After a full tmpdir, a commit reached the replicas with zeroed columns](bugs/storage/full-tmpdir-zeroes-rows.md). **Superseded** by [spill-reservation](decisions/spill-reservation.md).
- [A primary with a hung data volume stayed ready](bugs/storage/hung-data-volume.md)
- [Hung reads of a volume blocked the agent, so sessions read frozen rows](bugs/storage/hung-reads.md). **Partly superseded** by [hung-volume-watchdog](decisions/hung-volume-watchdog.md).
- [Placement can exceed a host's disk space (open)](bugs/storage/last-disk-space.md)
- [Logs landed under an unmounted mount point](bugs/storage/logs-under-mount-point.md)
- [A lost state file erased an instance's address](bugs/storage/lost-state-file-address.md)
- [A server without its PID file counted as exited](bugs/storage/missing-pid-file.md)
- [An old state file shut a live primary down](bugs/storage/old-state-shuts-a-primary-down.md)
- [One second of a full disk on the replicas stopped writes for 60 s](bugs/storage/receiver-sleeps-after-full-disk.md)
- [A snapshot from the time of a hung agent matched the other volumes](bugs/storage/snapshot-under-hung-agent.md). **Partly superseded** by [innodb-gtids-after-a-crash](decisions/innodb-gtids-after-a-crash.md).
- [A snapshot from a time without an agent matched newer logs](bugs/storage/snapshot-without-agent.md). **Partly superseded** by [innodb-gtids-after-a-crash](decisions/innodb-gtids-after-a-crash.md).
- [A stray file kept a deposed primary from starting](bugs/storage/stray-log-file.md)
- [A line of the error log decided whether a copy was intact](bugs/storage/unreadable-tablespace-evidence.md)

### Failovers and rejoining

- [A backup of the primary blocked a later failover](bugs/failover/backup-blocks-a-failover.md)
- [A clock that stepped back postponed a failover](bugs/failover/clock-steps-back.md)
- [A crash inside a rotation made the log unreadable](bugs/failover/crash-inside-a-log-rotation.md)
- [A failover promoted a replica with too few ackers in other zones](bugs/failover/cross-zone-failover.md)
- [Receivers that failed at each retry prevented the failover](bugs/failover/failing-receivers-prevent-failover.md)
- [The manual gave 9 s for a failover that takes 13 s](bugs/failover/failover-time-without-an-agent.md)
- [Some failovers block although nothing is lost (open)](bugs/failover/failovers-that-block-without-loss.md)
- [A foreign GTID in a deposed primary's tail causes a clone](bugs/failover/foreign-gtid-prevents-the-cut.md)
- [The last copy was deleted after an incomplete export](bugs/failover/incomplete-errant-export.md)
- [A second power loss let a removed former primary be deleted unread](bugs/failover/interrupted-final-read.md)
- [A crashed primary stayed down while its replicas applied a long statement](bugs/failover/long-statement-keeps-primary-down.md)
- [A malformed event kept a deposed primary down](bugs/failover/malformed-log-tail.md)
- [Two decisions from a partial view](bugs/failover/needless-failover-and-zone-loss.md)
- [Accepted options broke the next failover](bugs/failover/options-break-failover.md)
- [A copy rejoined with a repeated transaction in the wrong order](bugs/failover/repeated-gtids.md)
- [No failover followed a promotion that a stalled volume kept from being stored](bugs/failover/stalled-promotion-stops-writes.md)
- [A truncated relay log failed the export of errant transactions](bugs/failover/truncated-relay-log-fails-export.md)
- [A primary with a failed applier and a backlog of no-ops was never replaced](bugs/failover/unapplied-no-ops-stall-primary.md)
- [A copy that missed an accepted loss was deleted unread](bugs/failover/unexamined-copy.md)
- [An acker that was rolled back without its agent still counted](bugs/failover/unobserved-exit.md)
- [A removed former primary that could not start was deleted unread](bugs/failover/unread-copy-is-deleted.md)
- [An import is lost if the primary fails before its next report](bugs/failover/unreported-import.md). **Partly superseded** by [restricted-administrator](decisions/restricted-administrator.md).
- [A hung export of errant transactions was not reported](bugs/failover/unreported-slow-export.md)
- [A primary that could store no configuration counted as healthy](bugs/failover/unstored-primary-configuration.md)

### Loss of the store

- [The backup of a lost store succeeded](bugs/recovery/backup-of-missing-store.md)
- [Restores that never ended, or that ended early](bugs/recovery/restore-of-a-changed-cluster.md)
- [A lost store's controller split a cluster](bugs/recovery/lost-store-controller-splits-cluster.md)
- [An old store committed below the floor](bugs/recovery/old-store-lowers-floor.md)
- [A cluster failed over with a record that was known to be outdated](bugs/recovery/outdated-record-fails-over.md)
- [Outdated records vetoed the steps of a recovery](bugs/recovery/outdated-records-veto-recovery.md)
- [A recovery dropped two pending checks](bugs/recovery/recovery-drops-pending-checks.md)
- [The dry run of a recovery reported a lost primary](bugs/recovery/recovery-dry-run-reports-lost-primary.md)
- [A recovery ended a hold](bugs/recovery/recovery-ends-hold.md)
- [A recovery continued a deletion that was paused](bugs/recovery/recovery-forgets-paused-deletion.md)
- [A recovery gave up on an instance in its crash recovery](bugs/recovery/recovery-gives-up-a-starting-instance.md)
- [A restore counted deleted clusters](bugs/recovery/restore-counts-deleted-clusters.md)
- [A restore erased another fleet's store](bugs/recovery/restore-erases-nested-namespace.md)
- [A restore erased etcd and then always failed](bugs/recovery/restore-exceeds-request-limit.md)
- [A recovery carried out a withdrawn drain](bugs/recovery/restore-resumes-withdrawn-drain.md)
- [The restore of an interrupted adoption created an empty cluster](bugs/recovery/restored-adoption-creates-a-cluster.md)
- [A restored rollout made the recovery ignore the fleet file](bugs/recovery/restored-rollout-overrides-fleet-file.md)
- [A resumed backup referred to a chunk that the bucket had lost](bugs/recovery/resumed-backup-refers-to-a-lost-chunk.md)
- [After a restore, the status had the backup's K](bugs/recovery/restored-status-has-an-old-ack-count.md)

### Replication

- [A reset of the channel discarded the applier's state](bugs/replication/channel-reset-discards-applier-state.md)
- [Writes with another server's GTID were taken for errant](bugs/replication/foreign-gtids.md)
- [`innodb_native_foreign_keys = OFF` was accepted](bugs/replication/foreign-key-option-accepted.md)
- [A replica with a gap acked, and was promoted](bugs/replication/gaps-in-gtid-sets.md)
- [The rows of an imported dump were only on the primary](bugs/replication/imported-gtids.md). **Partly superseded** by [restricted-administrator](decisions/restricted-administrator.md).
- [An agent's restart reset the lag of a stopped applier](bugs/replication/lag-of-a-stopped-applier.md)
- [A replica hangs with a full redo log](bugs/replication/log-writer-threads-deadlock.md)
- [After a power loss, a replica's channel never started again](bugs/replication/missing-relay-file-stops-channel.md)
- [A multi-table DELETE stops every applier](bugs/replication/multi-table-delete-stops-appliers.md)
- [Partition maintenance of a temporary table made a replica errant](bugs/replication/partition-maintenance-is-errant.md)
- [A pending option hid a differing setting](bugs/replication/pending-option-hides-difference.md)
- [A replica whose GTIDs were reset counted as healthy](bugs/replication/reset-replica-gtids.md)
- [A restarted replica writes a temporary table's rows to another table](bugs/replication/restart-drops-temporary-tables.md). **Partly superseded** by [restricted-administrator](decisions/restricted-administrator.md).
- [An applier without workers kept a partial transaction](bugs/replication/single-applier-keeps-partial-transaction.md)
- [The agent's change of the source deleted acknowledged writes](bugs/replication/source-change-deletes-relay-log.md)
- [A receiver that got no transaction counted as healthy](bugs/replication/stalled-receiver-counts-as-healthy.md)
- [One byte that is not UTF-8 disabled a replica](bugs/replication/undecodable-statement-disables-replica.md)
- [A filter that no agent saw lost rows](bugs/replication/unnoticed-filter-loses-rows.md)

### Restart, upgrade, deletion and release

- [`cancel` of a deletion needs the host of every acker (open)](bugs/lifecycle/cancel-needs-every-acker.md)
- [A crash in MySQL's dictionary upgrade can destroy that copy (open)](bugs/lifecycle/crash-in-the-dictionary-upgrade.md)
- [A restart blocked with `cross_zone_acks`](bugs/lifecycle/cross-zone-restart-blocks.md)
- [Deleting an adopted cluster erased other clusters](bugs/lifecycle/deletion-erases-state-directory.md)
- [A cancelled deletion left the primary down after an upgrade in place](bugs/lifecycle/deletion-kills-the-primary.md)
- [A cluster whose hosts were lost could not be deleted](bugs/lifecycle/deletion-of-lost-cluster.md)
- [MySQL 9.6 was promoted over a primary that stayed on 8.4](bugs/lifecycle/newer-series-promoted.md)
- [Upgrading the controller first caused a failover](bugs/lifecycle/outdated-primary-agent.md)
- [Ackers reconnected together in a release](bugs/lifecycle/overlapping-reconnections.md)
- [A power loss during a catch-up halted `restart`](bugs/lifecycle/power-loss-halts-restart.md)
- [A rotation or release closes the gate on a slow link without a spare acker](bugs/lifecycle/reconnection-without-a-spare-acker.md)
- [The recovery run of an adopted server loaded the new release's plugins](bugs/lifecycle/recovery-run-loads-newer-plugins.md)
- [`release --wait` succeeded although the primary had exited](bugs/lifecycle/release-hides-an-exited-server.md)
- [The command of a released server ran a newer MySQL](bugs/lifecycle/released-command-upgrades.md)
- [A released primary passed the health check of a new cluster](bugs/lifecycle/released-primary-answers-for-new-cluster.md)
- [A released instance logged in with its old password forever](bugs/lifecycle/released-probe-repeats-a-refused-login.md)
- [A replica that had just restarted was released fenced](bugs/lifecycle/replica-is-handed-over-fenced.md)
- [An option that only adopted replicas had kept them down after an upgrade](bugs/lifecycle/replica-option-blocks-upgrade.md)
- [A second `restart` skipped the instance that was starting](bugs/lifecycle/restart-skips-starting-instance.md)
- [`restart --wait` took a deletion's events for its own](bugs/lifecycle/restart-wait-misreads-deletion.md)
- [A new MySQL release destroyed a crashed replica](bugs/lifecycle/upgrade-of-crashed-files.md)

### Scheduled events

- [A brief `read_only = ON` stopped the events without a warning](bugs/scheduled-events/brief-read-only-stops-events.md)
- [An event ran twice, or only half](bugs/scheduled-events/events-at-a-change-of-the-primary.md). **Partly superseded** by [missed-event-runs](decisions/missed-event-runs.md).
- [The recorded progress hid missed runs](bugs/scheduled-events/progress-hides-missed-runs.md)
- [A postponed switchover skipped events](bugs/scheduled-events/postponed-switchover-skips-events.md)
- [A switchover skipped a recurring event](bugs/scheduled-events/switchover-skips-a-recurring-event.md). **Partly superseded** by [missed-event-runs](decisions/missed-event-runs.md).

### Schema changes

- [A CHECK constraint stops every applier (open)](bugs/schema-changes/check-constraint-depends-on-time-zone.md). **Partly superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A mere reference to a column led to a rebuild of identical replicas](bugs/schema-changes/column-reference-rebuilds-replicas.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A comment or a quote hid an ALTER TABLE that numbered rows](bugs/schema-changes/comment-hides-renumbering.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [The scan of CHECK constraints delayed the check for renumbered rows](bugs/schema-changes/constraint-scan-delays-mark.md). **Partly superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [The check for renumbered rows misjudged a table's earlier key](bugs/schema-changes/earlier-clustered-key.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [EXCHANGE PARTITION hid renumbered rows](bugs/schema-changes/exchange-hides-renumbered-rows.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A stored generated column with a division differs between copies](bugs/schema-changes/generated-column-depends-on-division-precision.md). **Partly superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A stored generated column differs between copies](bugs/schema-changes/generated-column-depends-on-time-zone.md). **Partly superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [An ALTER TABLE that numbered no row rebuilt every replica](bugs/schema-changes/harmless-alter-rebuilds-replicas.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [The scan for renumbered rows stalled a switchover](bugs/schema-changes/log-scan-stalls-switchover.md). **Partly superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [The mark of renumbered rows stopped the readers of the log](bugs/schema-changes/mark-stops-log-readers.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A new `AUTO_INCREMENT` column started at another value on replicas](bugs/schema-changes/new-key-inherits-a-local-counter.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [NULLs in a new or renamed table were numbered unnoticed](bugs/schema-changes/new-table-hides-numbered-nulls.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A rebuild with a composite key numbered rows differently on each server](bugs/schema-changes/parallel-rebuild-renumbers-rows.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A renumbered replica acked twice](bugs/schema-changes/renumbered-replica-acks-twice.md)
- [Replicas numbered the rows of a new key differently](bugs/schema-changes/renumbered-rows-differ.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A switchover preceded the mark of a renumbering](bugs/schema-changes/switchover-precedes-the-mark.md). **Partly superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).
- [A table lock postponed the mark of a renumbering, and the former primary rejoined with other rows](bugs/schema-changes/table-lock-postpones-the-mark.md). **Superseded** by [refusing-diverging-ddl](decisions/refusing-diverging-ddl.md).

### Simulator and tests

- [A test of the clone codec assumed that no read ends within a page](bugs/simulator/codec-test-assumes-whole-pages.md)
- [mysqld crashed in a test's shutdown](bugs/simulator/shutdown-with-open-sessions.md)
- [The simulator committed a pipeline for which redis-py raised an error](bugs/simulator/simulator-commits-refused-transaction.md)
- [The simulator dropped an acknowledged commit group above 32 MiB](bugs/simulator/simulator-oversized-group.md)
- [A snapshot of large values stalled the simulator](bugs/simulator/simulator-snapshot-stall.md)
- [The simulator applied or skipped a damaged log record](bugs/simulator/simulator-unverified-records.md)

### Status, events and alerts

- [No critical alert fired while a cluster had no primary](bugs/monitoring/alert-without-primary.md)
- [A client's values and control characters reached the status](bugs/monitoring/client-text-in-status.md)
- [The dashboard showed orders as results](bugs/monitoring/dashboard-shows-orders.md)
- [Exposures were missing from the events after a controller outage](bugs/monitoring/dropped-exposure-events.md)
- [A revocation list expired without an alert](bugs/monitoring/expired-revocation-list.md)
- [The status gave 0 transactions for a history with writes](bugs/monitoring/history-count-stays-zero.md)
- [Three wrong details of the status](bugs/monitoring/outdated-status-details.md)
- [The status hid why writes were refused](bugs/monitoring/shortage-hides-outage.md)
- [The status was wrong in three short states](bugs/monitoring/status-of-planned-and-partial-states.md)
- [The status showed a K that was not in effect](bugs/monitoring/status-shows-unapplied-ack-count.md)
- [Warnings about events were dropped, or named a scheduler that the agent had stopped](bugs/monitoring/wrong-event-warnings.md)

### Switchovers

- [A switchover misjudged procedures that also read](bugs/switchover/calls-with-reads-are-misjudged.md)
- [A contended row prevented every switchover](bugs/switchover/contended-row-prevents-a-switchover.md)
- [A former primary was removed without a drain](bugs/switchover/former-primary-is-removed-undrained.md)
- [A CALL whose thread woke late got error 1290 after its commit](bugs/switchover/late-thread-passes-the-call-check.md)
- [Lock cycles other than over one row prevented a switchover](bugs/switchover/lock-cycles-prevent-a-switchover.md)
- [A switchover left a lost primary read-only](bugs/switchover/lost-read-only-primary.md)
- [A former primary kept the sessions of an account with PROCESS](bugs/switchover/operator-account-stays-on-a-former-primary.md)
- [A reader's prepared statements stopped all writes in a switchover](bugs/switchover/prepared-statement-limit-stops-writes.md)
- [A CALL got error 1290 after it had committed](bugs/switchover/refused-call-has-committed.md)
- [Replicas served old rows after a switchover](bugs/switchover/stale-replicas-after-a-switchover.md)
- [A gated switchover stays read-only without a controller (open)](bugs/switchover/switchover-without-controller.md)
- [A waiting switchover outlived its cause](bugs/switchover/withdrawn-switchover.md)

### XA transactions

- [An XA transaction with only a savepoint stops every applier](bugs/xa/empty-xa-transaction-stops-applier.md)
- [A partial XA transaction stopped every applier](bugs/xa/partial-xa-stops-applier.md)
- [Prepared XA transactions prevented a switchover](bugs/xa/prepared-transactions-prevent-a-switchover.md)
- [A cluster was `ready` while its former primary refused clients](bugs/xa/ready-with-a-prepared-branch.md)
- [A rejoined primary kept a discarded XA COMMIT in its log](bugs/xa/rejoined-log-keeps-an-xa-commit.md)
- [Where the time of a growth goes](decisions/where-the-time-goes.md)
- [A skipped XA COMMIT succeeded with fewer than K copies](bugs/xa/skipped-xa-commit.md). **Superseded** by [xa-commit-hooks](decisions/xa-commit-hooks.md).
- [A switchover overtook an XA statement](bugs/xa/switchover-overtakes-an-xa-statement.md)
- [Where the time of a growth goes](decisions/where-the-time-goes.md)
- [XA COMMIT succeeded on a former primary](bugs/xa/xa-commit-on-a-former-primary.md). **Partly superseded** by [xa-commit-hooks](decisions/xa-commit-hooks.md).
