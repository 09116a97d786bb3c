# Design review

The packages were written in parallel against shared contracts, so the expected defects were repeated
utilities and tests that pass for another reason than the one they name. A model that wrote none of the code
did the review. It listed every top-level name and import edge, and read the utilities, the fault scenarios and
parts of the planner. It did not read every file.

## Duplication

A line-based detector reported 30 pairs. Those in `src/` were imports, field lists and step boilerplate. Every
real duplicate was found by comparing function names and searching for system calls (`fsync`, `setrlimit`).

| Logic | Copies | Now |
|---|---|---|
| Atomic write of a private file | 5 | `transport/files.py` |
| Class name to snake case | 2, with different patterns, although scenario files match one's output against the other's | `core/names.py` |
| `MysqlAccount` | 2 types and a conversion | `api/mysql_account.py` |
| `host:port` parsing | 2; the lab's kept IPv6 brackets | `transport/addresses.py` |
| Open-file limit | 2 in the lab | `lab/open_files.py` |
| Utility lookup in tests | 2; one ignored `ACKCTL_TOOLS` | `tests/support/programs.py` |

`lab/instances.py`, `transport/tokens.py`, `agent/state_file.py` and `cli/render.py` each had a second job,
which moved out. `vulture` found two unused test functions. Its other reports were callbacks, commands,
registered mutants and fields that are unpacked by position.

Kept separate:

- The simulator's file, address and reconnect code. It stands for another program and imports only `core.gtid`.
- The guard and the planner, and the history checker and both: a shared mistake would hide itself.
- `agent.timing.Backoff` and the controller's reconnect delay, which is one expression with another reset rule.
- The two port probes. The agent's sets `SO_REUSEADDR`, as the engine does; the lab's also rejects `TIME_WAIT`.
- PID files. The simulator's is a lock; the lab's holds a start time, because it also starts etcd.
- Polling. The CLI and the API client retry requests; the lab and the tests wait for conditions.

## Fault scenarios

| Scenario | Weakness | Change |
|---|---|---|
| 2 | The other replica is only 50 ms behind, so detecting an early removal depends on timing. | A second test partitions it. With the planner's removal checks and the guard disabled, that test fails. |
| 8, barrier | It asserted that no instance stops, which the partition alone guarantees. | It reads the record. With a planner that passes the barrier without holders and no guard, the old test passed and the new one fails. |
| 10 | A write that was refused at once also "never succeeds". | It asserts that the commit waits. |
| 12 | Any errant set passed; heartbeats suffice for one. | A second test finds the unsent transaction in the export. |
| Blocked failover | It accepted exit codes 0 and 1. | It requires 0. |

The first mutation runs proved nothing: the guard refused the mutated steps, and the tests waited until they
were interrupted. A mutant of the planner reaches a scenario's assertions only with the guard disabled.

Scenario 15 is the benchmark `no-spare-acker`, not a test. Scenario 4 crashes before and after storing each
kind of step, not between two sends of one stored record. Scenario 1 reaches K=2 on MySQL, not 3.

## Changed fault tests

- **MySQL power loss.** Sparing the fsynced header of a relay log was right, but the change spared 4 KiB, and
  the header has about 200 bytes: a short log lost nothing. The fault now keeps exactly the header. Six cuts of
  logs of 321 to 2,007 bytes all recovered without a clone.
- **Ordered failovers in campaigns.** Excluding them from rounds with data loss hid a planner defect and was
  less strict. The planner now fences the primary first, and the generator equals its earlier version.
- **Old disk of a deleted instance.** The test now waits until the record drops the instance. Its assertions
  are the same. The earlier window, in which the deletion is only sent again, was reached by a race and has no
  test with real processes in that file.
