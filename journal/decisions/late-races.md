# Races found under load

## The rebuild hold ended too early

In the multi-zone run, 77 replicas were scheduled for a rebuild at the moment their zone returned. The hold
ended with the reconnect, one round trip before the replicas could attach.

| Option | Result |
|---|---|
| The planner never replaces a live, fenced replica | Rejected: one that never confirms would stay for ever. |
| Every host of the outage gets 120 s once one returns | Chosen. It also covers the last hosts, which alone are too few to count as a mass failure. |

`tests/controller/test_mass_failure.py` covers this on a local fleet. A later multi-zone run showed that a controller
in the isolated zone still has no hold (multi-zone.md).

## A finished simulator clone failed with a broken pipe

Seen once, at a load average of 50. By reading, the donor closed its socket after the last frame, and a rate
frame from the recipient then reset the connection before it had read that frame. The recipient now closes
first, and the donor after 5 s at the latest. The failure was not reproduced, so no test covers it.

## Tests that raced

Each keeps its assertions.

- The orphan test restored an old disk while the record still listed the instance, so the deletion was repeated
  without an orphan event. It now waits for the record to drop the instance.
- The crash test read its step kinds after the commit, when a status request could have replaced them. That is
  the likely cause of one missed crash point. It now copies them before the commit.
- The simulator's gate test closed the gate with an ack in flight. It now waits until the replica has applied
  the write.

## The reproduction of Bug #109829

`test_02_ack_count_of_three_is_unsafe_only_on_mysql` failed in one of three full runs: MySQL kept the commit
waiting instead of releasing it early. I first suspected the 2 s sleep that orders the acks. But the test released
the leader as soon as the subject had a GTID, which is before its log is synced. After a slow sync the subject
misses the commit group that the bug needs. `binlog_group_commit_sync_delay = 1000000` gave the same failure (one
run). The test now waits until a replica that does not ack has received the subject, and passes with that delay.
Its assertions and timeouts are unchanged. The logs of the original failure were not kept.

## A slow acker was readmitted

`test_ack_count_falls_for_an_acker_that_hangs_is_slow_or_flaps` failed once in a full run. Over a link with a round
trip of 1.4 s, the replica was readmitted and `ack_count` restored, which closed the gate a second time.

The planner was the first suspect, but it only reads `late_replicas`: those with an `answer_delay` of at least 1 s.
The primary's agent subtracted the exchange interval of 0.25 s twice, when a report arrived and again when it was
read. While an agent slept 0.25 s after each reply, reports came every 1.65 s and the result was 1.15 s. Since
requests are aligned to the wall clock (idle-cpu.md), they come every 1.5 s. The result just after a report was
then 1.0 s, so jitter decided whether the replica was late. The logs do not record `answer_delay`; these values
are computed from the code.

The delay now decays only when a report arrives, which gives 1.25 s. As a result, a replica stays late for one more
report after an outage. `tests/agent/test_lease_exchange.py` failed before the change, with reports 1.499 s apart.
The scenario is unchanged.

## A delta sent too much, and a recipient did not start

`test_only_what_the_bases_lack_is_sent_and_their_loss_costs_no_clone` failed once on MySQL. I suspected the read-ahead, which was new. It was not the cause.
With 32 or 48 copies of the test on 32 cores, it had three:

| Failure | Runs | Cause | Fix |
|---|---|---|---|
| 8.7 MB on the link, for a limit of 8 MiB | 6 of 96 | A clone sends the redo after the last checkpoint, which held 0, 2 or 4 MiB of the test's random rows. | The test waits for a checkpoint, and its limit fell to 5 MiB. Waiting alone hung in 10 or more of 128 runs, because an idle InnoDB kept a few dirty pages. |
| 14 and 25 MB | 2 of 96 | A relay at its low priority answered over 1 s after the other, and so got whole blocks, as designed. A trace showed that delay in 8 of 192 runs. | The timeout is a relay setting, which this test raises. `test_clone_codec.py` tests its expiry. |
| `mysqld is not running` after the clone | 1 of 96 | **A product fault.** While its parent reaps it, a process is *dead* instead of a zombie, and that counted as running. `start` then did nothing. | `has_process_exited` serves the driver and the lab. Directly after an exit, 13 of 12,000 reads of the status returned *dead*. |

All 192 runs passed afterwards, with 48 at a time.

## The agent's query crashed an acker

In the independent campaign (MySQL seed 9201001), `mysqld` 8.4.2 got SIGSEGV in the backlog tuner's join of `threads` and `replication_applier_status_by_worker`, while the lab stopped
the applier. No write was lost. In MySQL's source, a scan of that table takes a worker's lock and checks that it runs. A lookup in the `THREAD_ID` index does neither before it reads the worker's session.
`EXPLAIN` showed that lookup in two of our queries.

On a stock server the join crashed 3 times in 396 restarts of the applier, and five other forms of the query never did in 2,660. On a second machine it crashed once in 2,497, and never in 2,450 with `IGNORE INDEX`.
Those counts alone prove little, so the fix rests on the source. Rewriting the two queries would leave the choice to the optimizer. All queries now take the table's name from one constant
with that hint, and a test checks the plans and that no other module names the table. I do not know whether this also caused the [crash loop](history-checker.md#while-faults-could-still-be-fixed) after three power losses.

## A released commit waited again

`test_19_waiting_commit_blocks_a_clone_until_it_is_released` failed once on MySQL. The error log shows semi-sync off for 2.7 ms, and the commit prepared for two more minutes.
The likely cause is that its thread ran only after the plugin was on again, and so resumed its wait. I did not reproduce that. The agent releases commits with the same two calls,
so the fix is in the driver: disabling semi-sync now returns only when no thread waits for an ack. The test is unchanged.

## Another fleet took a killed controller's port

`test_no_write_succeeds_below_the_floor` failed once, because its controller could not listen again after 25 s. `local up` puts every fleet on 127.0.0.1, and takes any port that is free at that moment.
The independent tests now launch their fleets in separate loopback subnets, as the scenarios do. Their faults and assertions are unchanged.
