# Shared code and separate code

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

## In 0.3.0

Recovery, leases, disk space, relaxed catch-up, chains, retained copies, rejoin, drains, rollouts and the lifecycle
commands were built in parallel, so this review looked for faults between them. A model that wrote none of them read
nearly all of `protocol/`, the agent without `transfer/`, the MySQL driver's gate and allow list, the rollout runner, and
the changes to existing fault tests. It did not read the relay, the dashboard or the simulator.

A line-based detector reported 80 pairs in `src/`. The 25 largest are imports, signatures and declarations of the same shape,
and two short runs in the model's agent. Reading found what it missed: seven searches of `ack_set` for an instance,
and two steps that each requested the primary's barrier. A count of references found no dead function.

`api/types.py` became a package of requests, responses and routes. `agent/incarnation.py` still configures
and reports in one class; they share one task so that each report is consistent. `Recovering`, `is_draining` and
`find_differences` each still have two meanings.
