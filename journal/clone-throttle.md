# The clone throttle's control law

## Problem

A donor's acks share a FIFO link with its clone. Below the link's capacity the clone adds almost no delay. Above
it the queue fills within a second, and at 20,000 writes/s clients time out. The capacity is unknown and changes.
The only signal that MySQL offers is the primary's cumulative ack wait, and fsync and CPU jitter move it as much
as a short queue does.

## Options

`python -m benchmarks.throttle`: add one replica to two, 20,000 writes/s, cap 20 MiB/s, T = 20 s, 8-core VMs that
also run the load, commit 1246d95's law. Each cell has three runs on three VMs, with the laws in rotated order:
resize time over T, then the worst 5 s p99 in ms. Baseline p99 was 6 to 22 ms. The checker passed in all 60 runs.

| Scenario | Fixed | AIMD | Proportional | Chosen |
|---|---|---|---|---|
| Spare acker, link 40 | 1.03-1.04; 12-16 | 1.54-4.80; 14-21 | 1.09-1.12; 11-14 | 1.09-1.36; 10-16 |
| K = replicas, link 40 | 1.03-1.04; 13-16 | 1.69-3.24; 15-20 | 1.11-4.69; 14-18 | 1.09-1.22; 14-15 |
| Link 20 | 1.04-1.08; 121-3,125 | 1.71-2.16; 15-19 | 1.24-1.61; 14-22 | 1.19-1.26; 14-29 |
| Link 14 | 1.47-1.48; writes fail | 2.21-2.38; 14-17 | 1.66-1.77; 13-17 | 1.64-1.66; 15-34 |
| Link drops from 40 to 14 | 1.36-1.40; writes fail | 2.39-2.94; 13-28 | 1.62-1.79; 21-46 | 1.57-1.61; 39-101 |

- **Fixed** is the fastest and is harmless with headroom. Without headroom it is an outage.
- **AIMD** has the best latency, but each noisy sample halves the rate, so it takes 1.5 to 4.8 T with a half-idle link.
- **Proportional** (LEDBAT) is good while its baseline is right, and has lower latency than the chosen law on a
  link below the cap. It has no way to learn that latency rose for another reason: one run took 4.69 T. A clone
  of three hours always outlives its baseline.
- **Chosen:** remember the congested rate, stay 8% below it, probe cubically, and raise the threshold on evidence
  that the clone is not the cause. It has the lowest worst-case time of the feedback laws in four of the five
  scenarios. The price is the worst window when the link is, or suddenly becomes, much slower than the cap: up to
  2.9 and 4.7 times the baseline, which misses the bound of 2.

The alternatives share the product's threshold and sampling but not its noise handling, so the table compares
whole laws. They remain in `benchmarks/throttle/laws.py`.

## What failed

The fluid model in `tests/agent/test_rate_control.py` gave the model figures.

1. The first version (25de9b0) lowered the remembered rate in every slow window and took a new baseline only at the
   minimum rate. I assumed that noise was rare. With other work on the machine it took 1.64 T, and 5.7 T on tmpfs,
   where the baseline is lowest. Requiring two slow windows, lowering the remembered rate once for each episode and
   adapting the threshold gave 1.09 T on tmpfs (on a quieter machine, so the gain is not isolated).
2. Raising the threshold in every slow window was unsafe. In the model it overtook the link's bounded queue of 100 ms,
   and the clone then ran at its cap through full congestion. The threshold now rises only at the minimum rate,
   after an alarm at a rate known to be safe, or after the remembered rate is exceeded without harm.
3. Waiting for the second slow window cost 43 ms of queue when the link dropped. Backing off at once at three times
   the threshold halved that to 21 ms in the model. Under heavy noise without a baseline it cut the mean rate from
   0.56 to 0.22 of the cap; undoing the back-off when the next window is fast brought that to 0.38.
4. Adding the proportional law's response to every slow window was worse in the model on both axes (9 ms of queue
   instead of 2 ms, and 0.60 of the cap instead of 0.64). Small dips hide the congestion, so the rate is never
   remembered. I did not run it on real processes.

## Catch-up

The measured intervals include catch-up from the primary. With a fixed rate and headroom, the worst window was 1.1 to
1.3 times the baseline at K = replicas, so at first catch-up was not paced. That did not hold for a long
backlog on a narrow link, or on MySQL: see journal/catch-up.md.

## Spikes raised the threshold too far

With the cap equal to the link, the worst window was 2.53, 1.70 and 2.63 times the baseline. A fluid model with two
clones and random latency spikes reproduced it: each back-off that a spike caused was later refuted, which
multiplied the tolerance by 1.5 and erased the known capacity.

| Model, two clones, 8 seeds | Link 0.9 of the cap: time, mean worst queue | Link 0.6 | Heavy spikes with headroom |
|---|---|---|---|
| Before | 1.55 T, 12.4 ms | 2.28 T, 17.6 ms | 1.56 T |
| Remember the highest safe share | 1.55 T, 10.8 ms | 2.24 T, 12.4 ms | 1.54 T |
| Limit the threshold to 5 times the recent median | 1.59 T, 11.0 ms | 2.24 T, 12.7 ms | 1.77 T |
| Both (chosen) | 1.54 T, 7.4 ms | 2.11 T, 9.2 ms | 1.83 T |
| Limit it to 3 times the median | 1.85 T, 9.0 ms | 2.43 T, 7.4 ms | 3.58 T |
| Grow by 0.5% a window near the highest safe share | 1.93 T, 5.4 ms | 2.44 T, 7.5 ms | 2.19 T |

Separately, the simulator's donor made up for 10 ms of delay in one burst, which drains slowly near the link's
capacity. Limiting that to 3 ms of the link changed the worst window from 1.67 and 1.58 to 1.31 and 1.25, in
concurrent runs with a noisy baseline. With both changes it is 2.02, 1.28 and 1.98 on a quiet machine. The law's gain
alone was measured only in the model.
