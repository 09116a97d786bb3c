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
- **A slow member leaves.** In the staged prototype one link at a quarter of the cap delayed all six recipients to 4.22 T. Now a member may
  delay the others by 5% of T. Either end of a slow hop can be its cause, so the source moves one end to the tail of the chain to find out.
- **The source paces.** That gives one control loop for each cluster, and an actuator far finer than MySQL's limiter
  ([clone-throttle.md](clone-throttle.md)).

## Results

**Bold** values miss a target. No write failed, and the checker passed in every run on one machine. It compares each copy's checksums with the primary's.

`python -m benchmarks.relay 2-to-8 1-to-8 --set workload=single_row write_rate=20000`, at commit fbfade2, on 12 reserved cores of a 32-core AMD EPYC virtual machine. The cap is
20 MiB/s on links of 40 MiB/s, and T is 20 s. Release 0.2 took 2.14 T for 2 to 8.

| Simulator, 20,000 writes/s | Time / T (target 1.1) | p99 before, ms | p99 ratio | Worst 5 s ratio | Longest stall, ms | Highest second / cap |
|---|---|---|---|---|---|---|
| 2 to 8 | 1.06, 1.07, 1.07 | 3.7, 4.3, 4.0 | 1.11, 1.21, 1.12 | 1.38, 1.41, 1.18 | 5, 4, 4 | 1.00 |
| 1 to 8 | 1.07, 1.07, 1.08 | 44\*, 3.9, 3.6 | 0.14\*, 1.11, 1.22 | 0.30\*, 1.93, **2.69** | 6, 6, 6 | 1.00 |

\* The hypervisor withheld the CPUs during this baseline.
