# One clone stream through a chain of relays

## Problem

T is the time to clone one copy at the donor's cap. Release 0.2 cloned in waves that double the donors, so 2 to 8 replicas
took 2 T and 1 to 8 took 3 T. If each recipient forwards data while it receives, the roofline is 1 T for any number.

## Options

| Design | Simulator, 2 to 8 | MySQL, 2 to 8 | Cost |
|---|---|---|---|
| Waves (release 0.2) | 2.05 T | 2.74 to 2.90 T | One control loop for each clone |
| Relay of a staged copy, staging at the cap | 1.07 to 1.08 T | 2.48 to 2.69 T | A second copy on the donor's disk, and a second clone path |
| The same, staging unpaced | | 1.59 to 1.81 T | The disk load that the cap exists to prevent |
| **Relay of the engine's own stream** | [Below](#results) | [Below](#results) | The relay has to speak the framing of the clone protocol |

The first three rows are from a prototype with all instances on one 8-core machine and T of 20 to 25 s. Commit 73f65eb removed
it together with waves. The earlier decision kept waves, on the wrong assumption that a relay must serve files, and that MySQL must
therefore stage them with `CLONE LOCAL`. With one clone thread, the donor's replies depend only on the INIT request and on an ACK
after each stage. So one stream is valid for every recipient that sends the same INIT, and MySQL keeps its own checks of version,
platform and integrity.

## Design

- **A chain, not a tree or a star.** No link carries the data twice, so the cap and the budgets bound the same traffic as before.
  One new replica is a chain of one, so there is one clone path.
- **Relays are processes.** A clone of hours has to survive restarts of agents and controllers.
- **One buffer bound.** The source reads at most 64 MiB ahead of the slowest recipient. Every relay keeps that range, so a member can
  resume at its offset from any earlier member.
- **A slow member moves or leaves.** In the staged prototype one link at a quarter of the cap delayed all six recipients to 4.22 T.
  [Who leaves](#who-leaves) has the rule.
- **The source paces.** That gives one control loop for each cluster, and an actuator far finer than MySQL's limiter
  ([clone-throttle.md](clone-throttle.md)).

## Results

**Bold** values miss a target. No write failed, and the checker passed in every run on one machine. It compares each copy's checksums with the primary's.

`python -m benchmarks.relay 2-to-8 1-to-8 --set workload=single_row write_rate=20000`, at commit fbfade2, on 12 reserved cores of a 32-core AMD EPYC virtual machine. The cap is
20 MiB/s on links of 40 MiB/s, and T is 20 s.

| Simulator, 20,000 writes/s | Time / T (target 1.1) | p99 before, ms | p99 ratio | Worst 5 s ratio | Longest stall, ms | Highest second / cap |
|---|---|---|---|---|---|---|
| 2 to 8 | 1.06, 1.07, 1.07 | 3.7, 4.3, 4.0 | 1.11, 1.21, 1.12 | 1.38, 1.41, 1.18 | 5, 4, 4 | 1.00 |
| 1 to 8 | 1.07, 1.07, 1.08 | 44\*, 3.9, 3.6 | 0.14\*, 1.11, 1.22 | 0.30\*, 1.93, **2.69** | 6, 6, 6 | 1.00 |

\* The hypervisor withheld the CPUs during this baseline.

Alternating with release 0.2 on an 8-core virtual machine on shared hardware, at 300 production writes/s, 2 to 8 took 1.07, **1.18** and 1.08 T against 2.14, 2.41 and 2.20 T.

### MySQL on nine machines

The method is that of [clone-throttle.md](clone-throttle.md#mysql-on-separate-machines), with `--replicas 2 8 --ack-counts 1 1 --clone-rate 34`, links of 80 MB/s and the commit
ce2ac4d, whose relay is that of fbfade2. One run of the release came between the first two of ackctl. An earlier one, at a cap of 28 MiB/s, took 2.41 T.

| System | T, s | Copied / T | Caught up / T | Serving / T (target 1.3) | p99 before, ms | p99 ratio | Worst 5 s ratio | Longest stall, ms |
|---|---|---|---|---|---|---|---|---|
| ackctl | 131, 135, 138 | 1.15, 1.09, 1.14 | 1.25, 1.20, 1.20 | **1.49**, **1.41**, **1.47** | 13, 32, 24 | 2.22, 1.03, 1.21 | **3.66**, 1.48, **2.02** | 43, 49, 41 |
| Release 0.2 | 118 | 2.84 | 2.86 | 2.86 | 32 | 2.65 | 7.41 | 159 |

The miss is the warm-up of the 2 GiB buffer pool, which the release lacks. It takes 28 to 37 s, because the pool is loaded twice. It does not grow with T.
In the first run p99 doubled after 70 s and stayed there after the copy had ended. These machines move that much by themselves:
in a control of 220 s without a resize, p99 fell from 32 to 14 ms.

### Faults

These runs had the first rule for slow members.

```
python -m benchmarks.relay 2-to-8 dead-recipient slow-recipient chain-faults --set write_rate=300 clone_duration=120 link_bandwidth=12000000
unshare -rn python -m benchmarks.relay ... --set engine=mysql write_rate=50 clone_duration=120 link_bandwidth=12000000
```

All nine instances share one 8-core virtual machine on shared hardware, so only the times mean something. The table gives the time at which the first recipient had its copy, over T = 120 s. The others in
the chain are at most one buffer behind it. The target is a delay of 0.1 T against the row without a fault, here its median.

| Fault at a quarter of the copy | Simulator | MySQL 8.4 | Copies that restart |
|---|---|---|---|
| None | 1.03, 1.02, 1.02 | 1.22, 1.19, 1.36 | 0 |
| The second recipient's host dies | **1.22**, 1.08, 1.08 | **1.37**, 1.30, **1.35** | 1 |
| Its link runs at a quarter of the cap | **1.14**, 1.11, 1.05 | **1.35**, 1.22, 1.19 | 1 |
| Controllers and the chain's agents are killed, one relay is killed, and two pause for 2 s | 1.05, 1.04, 1.04 | 1.23, 1.26, 1.30 | 1 |

A dead host costs 0.06 T by design: 1 s until it is bypassed, and its delay of 5%. The rest is the machine: MySQL's runs without a fault differ by 0.17 T, and in the two slowest simulator runs p99 rose by
1.7 and 5.5 times, which slows the clone. With the ack-wait law off and T = 60 s, where the limit of 5 s applies, the simulator's delays were 0.10 T for the dead host and 0.05 T for the slow link, twice each.
The donor never sent more than 1.03 times its cap over a second.

## Who leaves

### Problem

With a cap above every link, and links that varied between 30 and 80 MB/s, the second of two MySQL recipients left the chain in four of six growths of 1 GB, and started again.
I had called the rule right and only the clone too short. It had four faults:

- It compared the chain with the cap, not with what the others could reach without the member.
- If the donor's link was slow during a trial, it blamed the receiver of the suspected hop.
- It removed a slow sender, although its own trial had just shown that the chain is fast with that member at the end.
- It ignored how much of the copy remained, and what the second copy costs.

### The rule

1. A member that has delayed the others by 2.5% of T starts a trial. The source then reads up to 64 MiB further ahead for 2.5 s, which shows each other member's own rate,
   whether a link, a disk or a CPU limits it. That replaced the members' reports of their busy time, which covered only disks.
2. The sender of a slow hop moves to the end first. If the chain is then 1.5 times as fast, it stays there. Otherwise the receiver is tried, and then further suspects, up to half of the members.
3. A suspect leaves after a delay of 5% of T, and only if its delay until the end of the copy would exceed 10%. T is taken at the others' measured rate.
4. The others must also be three times as fast without it, or together gain twice the time that it loses.

Removing a member that receives or stores slowly never ends the whole growth sooner, because its second copy is as slow as its first. It only serves the others, hence step 4.

`tests/support/chain_model.py` is a fluid model around the real decisions. Each link carries a random 30 to 80 MB/s under a cap of 200 MB/s. The table counts the runs, of 40, that
removed a recipient, and in parentheses the recipients.

| Recipients, data | Uneven links | Before | Steps 1 to 4, gain equal to the loss | Now |
|---|---|---|---|---|
| 2, 1 GB | Outbound, changing every 10 s | 14 | 0 | 0 |
| 2, 10 GB | The same | 36 | 0 | 0 |
| 2, 10 GB | Outbound, constant | 18 | 0 | 0 |
| 2, 10 GB | Inbound, constant | 17 | 3 | 0 |
| 6, 10 GB | Outbound, changing every 10 s | 37 (125) | 0 | 0 |
| 6, 10 GB | Outbound, constant | 12 (27) | 6 (19) | 3 (7) |
| 6, 10 GB | Inbound, constant | 19 (38) | 9 (12) | 3 (3) |

The price is that the first copies finish later, by 1 to 25% in the mean of a row. The new rule has not run on separate machines.

Options that I rejected without building them:

- **The source's blocked time as the others' rate.** The token bucket refills while the source is blocked, and the figure says nothing about later hops.
- **Draining the buffer before a probe, instead of extending it.** It needs no more memory, but a stopped member never drains.

### Where the time goes after a fault

The delays of 0.20 and 0.13 T [above](#faults) compare whole runs. I sampled the source's offset and permitted rate instead, on the simulator with `--set write_rate=100 clone_duration=120 link_bandwidth=6000000`.
Three runs at a time shared five cores of a busy 32-core machine. The table gives the first copy's time over T, at commit b3ca11c.

| Fault | `--laws fixed` | `--laws product` | Lost by the source just after the fault, s | Copies that restart |
|---|---|---|---|---|
| None | 1.03, 1.02, 1.03 | 1.15, 1.17, 1.21 | | 0 |
| Dead host | 1.07, 1.06, 1.07 | 1.18, 1.23, 1.25 | 4.7, 5.1, 4.7 | 1 |
| Outbound link at a quarter of the cap | 1.04, 1.04, 1.04 | 1.20, **1.39**, **1.40** | 1.8, 1.8, 1.9 | 0 |

The chain itself costs 0.04 T for a dead host, which is the wait for its return, and 0.02 T for a slow link. The rest is the pacing, which backs off when the machine's load raises commit latency.
The two bold runs had lost 42 and 30 s before their fault. So I did not shorten the wait: it lets a member survive a partition of 9 minutes in a clone of 3 hours.

At commit 1a296d1, whose link law ignores a relay's wait for a CPU, `--laws product` gave 1.17 and 1.12 without a fault, 1.23 and 1.16 with the slow link, and 1.17 with the dead host.
I stopped the second run with a dead host during its second copy, before the checker.

One earlier run lost 15 s after its fault, and I had no trace of it. The model showed a way: a back-off during the trial hid the gain, and the chain returned to the slow order. A trial
now lasts until the throttle permits more. That changed the model's case from 1.09 T to under 1.08 T.

### What remains

- The budgets count the planned order, so a sender that moves to the end can add one hop between zones.
- Only one member can be last. Of two slow senders one still leaves, if step 4 holds.
- A slow member that step 4 keeps delays the others by more than 0.1 T.

## Deltas during a migration

An independent reading found that the offsets in `clone_stream.py` match `clone0desc.cc` of 8.4.8. It suspected that a renamed, dropped or sparse file would
give a page the wrong path. That can only cost a lookup, because each omitted page is verified against a digest of the donor's bytes. A test swaps, drops,
rebuilds and extends tables during a delta, with both kinds of compression, and the copy is equal on 8.4.2 and 9.6.0. Its first version failed on
auto-increment values that the donor had only reserved in memory. InnoDB's handling of these statements during a clone was not read.

## The relay and 9.x, checked against the source

A model that had written none of it read all of `relay/`, the relay's agent code and the clone protocol in
`engines/mysql/`. It also compared the driver's assumptions with 9.x. Oracle's repository and a fork of 9.x were both too large to
fetch, so 9.x was read in parts, from single files.

| Version | Read |
|---|---|
| 9.7.0, `mysql/mysql-server` at `c008bd32` | The clone plugin's donor commands (`clone_server.cc`) and the recipient's requests and replies (`clone_client.cc`). The donor's begin, ACK and end in `clone0api.cc`. Commit, the close of a log and crash recovery in `binlog.cc`. |
| A 9.x tree of unknown release, `percona/percona-xtrabackup` at `f92d0217` | The changes of stage in `clone0copy.cc`. The wait, ack and fallback paths of `semisync_source.cc`. |
| Oracle's `354d9a0e`, whose version file was not available | The scan of a crashed log, in `log_sanitizer_impl.hpp`. |
| 8.4.8, `xiebaoma/mysql-server` at `1744aad6` | The states and ACKs in `clone0apply.cc`, `clone0clone.cc` and `clone0copy.cc`, the status files, and the timeouts in `clone_protocol_service.cc`. |
| Oracle's `b5e4432c` and `e9a11a9c`, of earlier releases | `clone_server.cc`, and the connection and restart loop of `clone_client.cc`. |

No source was identified as 9.6.0, which is the server that the experiments used. Of 9.x, the recipient's side of InnoDB, the replication threads,
the privilege checks and the foreign key code were not read. For the driver's queries, the variables, counters, dynamic privileges, system columns,
thread names and stages of running 8.4.2 and 9.6.0 servers were compared instead. 9.6.0 has removed none that the driver queries.

### Other findings

| Setup | Observed | Fix |
|---|---|---|
| `replica_parallel_workers = 0` on 9.6.0 | The server starts with 1, but rejects 0 in `SET GLOBAL`. A change of the applier's mode failed after it had stopped the applier. | The driver clamps the count. |
| The first repair of a damaged relay log, on 8.4.2, with a backlog of two origins | The applier had skipped the last transaction of one and applied some of the other. The repair applied the skipped one over a newer row, without an error. | Only a backlog from the last source is received again. |
| The relay's ACK session is killed on the donor | Closing the relay left the data session running, because its `KILL` uses the ACK session. | None. The abort that follows a failed clone ended it. |

### Suspicions that were wrong

- 9.7 adds a fourth version of the clone protocol. It only adds a reply to INIT, which the relay copies like any other.
- The recipient's only requests are INIT, EXECUTE, one ACK for each stage and EXIT. A keepalive gets no ACK, so all recipients send equally many.
- InnoDB writes `#status_fix` only after a complete copy, so a rollback cannot pass for one.
- 9.7 still syncs prepared transactions before the binary log, and recovers only from a last log file that is marked as in use. `VECTOR` columns and
  libraries add no event type on 9.6.0. The later tree has a header event for large transactions, with which the cut of a tail has not been tried.
- The new statements of 9.x that were tried fail under `super_read_only`, except the automatic histogram, whose GTID is proved to be a no-op.
- 9.6.0 started with `innodb_log_writer_threads = OFF`, which [stalled commits on 8.4](mysql-scale-up.md#the-stall-of-104-ms). In 30 s with each
  value, one of 24 sessions had two commits above 100 ms. The machine was too busy for a verdict, so the default stays.

## A reading of the encoded stream and the fork server

A model that had written none of it read the source, the member, the encoder, the decoder, the codec, the bases and the fork server. Each fault was shown with
a relay in the test's process, not on a whole chain.

| Setup | Observed | Fix |
|---|---|---|
| A member reaches its upstream, but not the source | Only a route discards its buffer. The source removes it and continues, and the upstream, which does not know that, sends it the rest of the clone. It kept all 28 MiB that it was sent. | It stops reading 160 MiB after its route's retained offset. |
| A chain's source starts twice, as after a power loss that undoes its PID file | It accepted a member at an offset of the earlier stream, which would have continued in another one. | It removes a member that has received more than it has produced. |
| A subscriber asks for a discarded offset while the buffer is empty | `IndexError`, and the connection was not aborted. | The same error as for any discarded offset. |
| The agent asks a relay that has closed its socket, but not exited | It got no status. That is the likely cause of one test run that reported a closed connection instead of the donor's failure. | The agent reads the result file, which the relay writes first. |

Suspicions that reading refuted:

- A later basis might overwrite a verified page. It reads only the missing spans, and a cancelled lookup writes to a buffer that nothing uses.
- Forked relays might share secrets or random state. The fork server reads no relay's files. Each child loads its own certificate, and takes its digest key
  from `os.urandom`.
- A slow member might make the others' memory grow. The source's read-ahead bounds every buffer in the chain, and its window bounds the lookups.

## Faults in the [trial](lab-campaigns.md#operating-030-from-its-manual) of 0.3.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 1 | With `skip_name_resolve=OFF`, which an adoption keeps, the relay's login over loopback matched `ackctl_clone@localhost`. It lacked `BACKUP_ADMIN`. | Grant it, also to the accounts of 0.2.0. | The second adoption and a growth succeeded. |
| 2 | The status showed only the recipient's error 1158, and not the donor's refusal. | The recipient reports the relay's error. | Only in a simulator test. |

## Faults in the [trial](lab-campaigns.md#operating-an-encrypted-cluster-from-the-manual) of 0.4.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 4 | When the donor was killed, the status said that the recipient could not store the data. Its ACK with the read error 1158 arrived before its reconnection. | A network error in an ACK reports why the stream ended. | The status named the donor's connection. |
