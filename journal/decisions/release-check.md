# The checks of release 0.6.0

**Problem.** `tests/upgrade/` upgrades an unencrypted fleet, rewrites each daemon's settings on the way, and ends before the `restart` that the changelog requires.
An earlier check had seen that restart fail one or two writes. No test installs the package as a user does.

A model ran these checks on builds between 9f52696f and 22cb6d12. Everything had 3 cores of a 32-core machine with a load average of 100 to 330, so no latency here describes the product.

## An upgrade in mid-resize

A fleet of d77f6bb0 (0.5.0) with six hosts and two controllers grew from 2 replicas at K=1 to 4 at K=2, under 200 transfers/s with default timeouts. Each agent had an installation of its own,
which was replaced under its running relays, and kept its settings file. The steps were those of [the manual](../../docs/deployment.md#upgrade): a store backup, the agents, the controllers, `restart` and `verify`.
Both clones were running at each restart of a daemon.

| Engine | Writes | Failed before `restart` | Failed in its switchover | Lost | Clones repeated, failovers |
|---|---|---|---|---|---|
| Simulator | 24,800 | 0 | 1, refused with `READONLY` | 0 | 0 |
| Encrypted MySQL 8.4 | 33,694 | 0 | 1, refused with error 1290 | 0 | 0 |

Each ran once. The history checker passed, and `verify` found all five copies equal. Each refused write was sent between the order to become read-only and the promotion.
That is the refusal of [every switchover](../../docs/clients.md#switchover), which the load generator never repeats. The upgrade's section now names it.
A first MySQL run was abandoned, because its clone rate of 106 kB/s was below the growth of the data. The second raised its rate with `throttle` after the controllers' upgrade.

The manual asked for `ackctl wait --timeout 60` between two machines, and also allowed resizes meanwhile. That command cannot succeed during one, so the manual now names another check.

## Compatibility

| Check | Result |
|---|---|
| `test_stopped_fleet_and_its_backup_open_whole` for formats 1 to 4, and for 83b7774c, an earlier state of format 5: the simulator on SQLite and on etcd, and MySQL | 15 of 15 passed. |
| A controller of d77f6bb0 resizes and fails over with these agents, on both engines | Passed. |
| Every command and option, and the schemas of the API, the fleet file and the settings, compared with those of d77f6bb0 | Nothing was removed or became required. `hosts` became optional in `cordon`, `uncordon` and `drain`. |
| The commands of that release's operations and rollouts pages with its example fleet, and `hold`, `restart`, `delete` and `store backup`, on the simulator | All succeeded. |
| Eleven commands of its CLI against these controllers | All succeeded. |
| The names in `config/mysql_options.py` with three values, validated by both versions | Only options that [the changelog](../../CHANGELOG.md) covers are newly rejected. |

The test of the old controller also ran against 83b7774c by mistake, and timed out on MySQL. That controller knows `servers_unguarded`, so its cluster completed the growth and was rightly `degraded`.
The commands for systemd, adoption, certificates, HAProxy and a lost store were only compared by their options.

## Installation

Each case had an empty `HOME` and the system's `PATH`, with Python 3.11.

| Case | Result |
|---|---|
| `make demo` in a fresh clone | Passed without a failed write. |
| `make demo ENGINE=mysql`, which installed MySQL | Passed twice with no write lost, but **66% and 35% of the writes failed**. Other fleets shared the 3 cores, and the latency was several seconds before the first resize. It was not run on idle cores. |
| A wheel and a `git+file://` URL, used outside the checkout | Each passed the demo, served all 11 dashboard assets unchanged, backed up to a directory and restored from it. The wheel's demo missed the latency bound beside two MySQL fleets. |
| 28 variants of the example fleet file and 25 of client settings, as other editors and people would write them | None was misread. Each rejection named its cause. |

`make bench` was not run: it needs 8 idle cores.
