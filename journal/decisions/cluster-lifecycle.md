# Restart, deletion and release

## Restart at K = replicas

| Option | Result |
|---|---|
| Restart anyway | The gate closes for the whole restart. It is kept as a mutant, which the model catches as a breach of promise 4. |
| Lower K meanwhile | Not built. It weakens durability unasked, and is impossible at the floor. |
| Refuse | Not built. The operator would run the same resize by hand. |
| Add a temporary replica | Chosen. It is one term in `get_desired_size`, so placement, budgets and retained copies apply. It costs a clone. |

A restarted incarnation counts as a failed copy. Stopping a spare acker directly would therefore leave a window in which a
failover lacks its quorum, so the replica first leaves `ack_set` through a barrier. An incarnation whose shutdown is ordered
gives no evidence, which keeps every other rule from attaching or promoting it.

The first 1,200 random schedules with restarts found two wrong guesses. We took any instance that the command had not
listed for the temporary one. In 9 schedules a replacement made every replica such an instance, and no switchover target
was left. In 5, a listed instance became the temporary one, and the planner added and removed it without end. The size
of the cluster now decides. With the durations of 2 TB, 4 of 2,400 schedules replaced a healthy replica: an hour-long
transaction arrived just before it was detached, and its missing connection counted as a failure.

The upgrade test declares `innodb_fast_shutdown = 2`, to check that the shutdown is clean anyway. It showed that no cluster
could be created with that option, because it also applied to the shutdown that ends the initialization.

## Deletion

Reusing the lifecycle `stopped` was the first design. A stopped instance gives up its slot, can be evicted when the disk is
low, and is no member after a recovery, so the deletion would not have been reversible. The instances stay members instead,
and a cancellation takes the existing path of a power loss.

At first any reachable member's confirmation permitted the deletion. In 2 of 2,400 schedules an unreachable primary and its
acker went on acknowledging writes, which would have been deleted without retention. The stops must now prevent every commit.

The final record stays as a tombstone. The next cluster of that name starts above its instance numbers and epoch, and lists
it as abandoned, so agents' tombstones and old backups need no rule of their own. Without the store, the manifests in the
agents' tombstones give the same values. Such a manifest decides a recovery only if it is the newest: a recovery that gave up
its host may have continued the cluster.

## Release

An agent that forgets the instance fails the load balancer's health checks, and so every write. It also lets a later `apply`
create an empty cluster under the same name. The agent therefore keeps a final state and a read-only probe.

Storing the password only at the next start would avoid the reconnect, but a backup tool's `STOP REPLICA` and `START REPLICA`
would then lose an acker with nothing to repair it. The reconnect happens while the primary's agent still writes heartbeats.

## The state after a release

| Subject | After the release |
|---|---|
| Next start | The event `released` has each server's command; put it in a service of your own. The option file starts the primary writable at K, and a replica read-only and acking. An imported server's own option files get the same options. The simulator always starts fenced. |
| Options | Edit the option file, because `SET PERSIST` still has no effect at a start. |
| Passwords | Replicas store theirs, so `START REPLICA` works, also on a copy of the data directory. Only the primary has their accounts. |
| Logs | MySQL purges them after `binlog_expire_logs_seconds`, by default 30 days. `max_log_size` no longer applies, so **declare an expiry that fits the disk first**. |
| Events, connections | The scheduler runs on the primary. The connection limits are the declared ones. |
| Health checks | While an agent runs, it answers `/primary` and `/replica` from a read-only query each second. Replace these checks before you stop it. |
| systemd | Stopping `ackctl-agent` or `ackctl-instances` leaves the server running, in the agent's cgroup until its next start. Keep the instance's directory, which has its data, options and certificate. |
| Name | `apply` ignores the cluster. `ackctl delete` drops its record and frees the name, and changes no server. |

## Faults in the [trial](lab-campaigns.md#operating-030-from-its-manual) of 0.3.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 7 | A replica was detached in the middle of a transaction, and MySQL's shutdown waits 60 s for the rest. | Roll that part back before each shutdown. | The four restarts that were timed took 3 to 4 s. A test forces the partial transaction. |
| 8 | A restart that waited for a hold said that it waited for a barrier. | It names the hold. | Only in a test. |

## Faults in the [trial](lab-campaigns.md#operating-an-encrypted-cluster-from-the-manual) of 0.4.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 5 | In a planned restart, the status told the operator to check the network. The last report of the previous process was overdue. | Only a replica that has caught up is called slow. | Five restarts did not show it; before, one of four did. |
| 6 | **A release closed the gate, and 8 writes got an unknown outcome.** The four ackers reconnected one at a time, but a receiver counts as connected from its login. All had logged in within 130 ms, and none acked during the 1.1 s in which its dump thread skipped 29 MB of small transactions. | The primary rotates its log first, as for a password rotation. | With a log of 54 MB, no write failed and the longest took 95 ms. |
| 7 | The release waited for retained copies with no advice, and `apply` of a shorter `removal_retention` answered "unchanged". | The status has a next action, and `apply` warns that it ignores the changes. | In a test. |
| 8 | The release's report listed every server as removed. | Released instances count as members. | Yes. |

The planner still takes a login for the end of a reconnection. That matters only if the log grows large between the rotation and the reconnections.
