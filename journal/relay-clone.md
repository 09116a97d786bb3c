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

### What remains

With a cap above every link, and links that vary between 30 and 80 MB/s, the second of two recipients left the chain in four of six growths of 1 GB, and started again. The rule is right to fire
when one hop is a third slower, but in so short a clone the restart costs more than it saves.
