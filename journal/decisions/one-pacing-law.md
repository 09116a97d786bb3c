# One law for the link and for commit latency

## Problem

Release 0.3.0 had [two unrelated laws](clone-throttle.md), with a constant for each past trace: 75 numeric constants in 683 lines, counting the
sender and the primary's classifier. A busy host still held clones at 3% of their cap. The same files and `rate_law.py` now have 42 in 493 lines.
The catch-up proxy and the duty cycle of a recipient's start remain, as actuators of the latency controller. `bottleneck.py` decides who
leaves a chain, and is unchanged.

## Design

`RateLaw` takes one step for each window, with or without congestion. It probes upward, backs off by 20%, and returns to the same rate. If the
congestion recurs, it cruises at 93% of that rate, for longer after each probe that confirms it.

| Controller | Step | Congestion |
|---|---|---|
| Link | 10 ms | The lowest round trip, less the waits for a CPU, exceeds the base by 0.5 ms and a margin for noise, over at least five samples. |
| Latency | 100 ms | Two slow windows of the primary's ack wait in sequence, or one while a probe expects it |

## What each rule gains

The fluid models of `test_link_control.py` and `test_rate_control.py` ran with one constant changed. A cell has the share of the limit in percent, and
the p99 of the queue in ms. They do not model the sender, and missed three faults that are [listed below](#what-failed).

| Rule | Case | With it | Without it | 0.3.0 |
|---|---|---|---|---|
| The capacity is the highest of three samples | The link drops to a third | 97, 0.9 | 77, 0.5 | 93, 0.3 |
| | An unrelated spike of the ack wait in every second | 67 | 10 | **3** |
| Congestion that does not recur is noise | The same | 67 | 3 | 3 |
| Cruising | A disk at 0.3 of the cap | 94, 0.0 | 89, 3.0 | 88, 2.2 |
| | A link at 0.2 of the cap | 93, 0.0 | 96, 1.5 | 90, 0.0 |
| The cruise is short until it is confirmed | A round trip that wanders | 95, 3.3 | 13, 0.0 | 89, 1.3 |
| The margin for noise | The same | 95, 3.3 | 1, 0.0 | 89, 1.3 |
| The allowance for a probe's overshoot | The same | 95, 3.3 | 97, 5.4 | 89, 1.3 |
| A pause after eight back-offs | The ack wait rises 20 times for another reason | 91 | 17 | 95 |
| A repeated pause is long | Spikes of 0.25 s in every second | 93 | 3 | 2 |
| One slow window suffices in a probe | The longest queue at a disk's limit, ms | under 5 | 6.5 | under 5 |

The worst of 26 periodic spike patterns now gets 44% of the cap. Eleven of them got at most 5% before.

Under noise the new law uses more of a link and allows a longer queue: with a jitter of 1 ms, 85% and 4.9 ms against 72% and 2.3 ms.

These rules went together, and every bound of the models' tests still holds: the refutation count, the used share, the growing interval between pauses, the delivery rate,
the standing-queue detector, the drain states, and the two step lengths. The back-off after one very slow window *caused* the 3%: with it the
new law had 3% too, and without it 87%.

One rule went with a loss. A delay that the kernel's backlog does not explain no longer counts, so a TCP proxy between agents hides the link's queue,
and only the ack wait limits such a clone. With that rule, a relay that was merely busy held a regrowth's limit at 25 to 64 MB/s of 200.

## The sender alone

`unshare -rn python -m benchmarks.relay.pacer` ran for 15 s on an 8-core virtual machine, three times for each law, at commits c870854 and be2e38a. The series did not alternate.

| Options | Before: share, % | p99 of the queue, ms | Now: share, % | p99 of the queue, ms |
|---|---|---|---|---|
| `--link 40` | 89, 90, 89 | 1.8, 1.4, 1.0 | 96, 93, 93 | 1.3, 1.0, 1.1 |
| `--link 40 --cap 40` | 89, 88, 89 | 1.5, 1.2, 2.3 | 92, 92, 91 | 0.1, 0.3, 0.9 |
| `--link 6 --cap 6` | 90, 90, 90 | 2.1, 1.7, 1.5 | 93, 93, 93 | 1.5, 2.0, 1.7 |
| `--busy-processes 16` | 68, 46, 54 | | 65, 61, 56 | |
| `--busy-processes 32` | 20, **1**, 35 | | 34, 29, 26 | |
| `--link 40 --busy-processes 16` | 56, 65, 78 | 6.5, 4.2, 6.2 | 77, 83, 79 | 2.0, 4.1, 2.6 |
| `--busy-processes 8 --background` | | | 14, 15, 13 | |
| `--busy-processes 16 --background` | | | 7, 8, 8 | |

`--background` is a relay's real priority. Its sender then gets 0.04 to 0.10 cores, so the scheduler is the limit.

## Whole growths

[Performance](earlier-measurements.md#scale-up-on-a-full-link) has the runs against 0.3.0. The target of 1.25 is missed.

- **From 3 to 6 replicas on links of 6 MiB/s,** p99 was 1.39, 1.36 and 1.48 times its baseline *after* the growth, when the primary's link feeds six replicas.
  In `standing-queue --timeline` it was 4 ms in each second of the copy, against 3.4 before, and 10 ms in the last second, when three replicas attach.
  Compression shortens the growth from 24 to 9 s, which gives that second more weight. Starting the catch-up at half the rate gave 1.56 instead of 1.53.
- **A cruise of 85%, and steps of 0.25 ms,** gave ratios of 1.1 to 4.2 and 1.4 to 2.1, against 1.3 to 2.2, in four runs each on two noisy 8-core machines.
  That shows no gain, so neither was kept.
- **All instances on one disk of 150 MiB/s** (simulator, 200 writes/s, `compression_ratio=3`) had ratios of **4.8 and 6.1**, and 5.6 and 7.7 without the latency controller. p99 rose from
  9 or 11 ms to about 45, and no write failed. The rate hardly fell, so the controller does not bound this case. My guess is that
  each of the recipients' syncs delays only one window. With half the data and a baseline of 4.6 ms, a back-off after one very slow window gave 11.6 and 14.8, and the earlier laws 13.5.
  A second run of those had a baseline of 17 ms and a ratio of 1.9. Smaller syncs in the recipient are the next thing to try.

## A second attempt at the ratio

These runs used 8-core virtual machines and the code of 31f0cba. None justified a change to the law.

### The MySQL benchmark seemed to hang

`full-link --set engine=mysql write_rate=500` did not end within 110 s. Pacing, CPU admission and the relays' priority were suspected, but the resize had not begun:
the preload had changed from random rows to the payments schema, and took 176 s for 800 MiB. The growth after it took 1.20 T, with a ratio of 2.39.
The preload now uses `mysql_schema=random` by default, and a whole run takes 100 to 115 s in both releases.

### A lower share of the link gains nothing

`full-link --set write_rate=500` alternated three variants. The third has the same cap on a link that is eight times as wide, so no law could do better on the link.

| Variant | p99 before, ms | Ratio | Time / T |
|---|---|---|---|
| As released | 2.9, 3.6, 6.3 | 1.29, 1.34, 1.02 | 1.14, 1.25, 1.23 |
| A cruise of 80% | 3.2, 7.9, 3.6 | 1.23, 1.25, 1.45 | 1.30, 1.48, 1.28 |
| No queue on the link | 3.0, 13.5, 6.6 | 1.14, 0.92, 1.06 | 1.07, 1.21, 1.08 |

The high baselines flatter their ratios. On a second machine, the wide link gave 1.42 against 1.32 for the full one, and at 2,000 writes/s 2.30 against 2.24 for the cruise of 80%.
So much of the ratio does not come from the link, and probably from the shared cores. That machine's later runs had baselines of 7 to 26 ms, with stolen CPU time,
and its run with a cruise of 80% in which the noise began had a ratio of 10.5.

`standing-queue` with `compression_ratio=3` had a p99 of 4 or 5 ms in each second of the copy, against 3.7 before, and 29, 9 and 9 ms in the last three seconds.
Its ratio of 2.38 comes from the three replicas that attach, which the link controller does not pace.

### Why the latency controller misses a saturated disk

All instances shared a disk of 150 MiB/s, with `full-link --set write_rate=200 compression_ratio=3`. Each cell is one run, with a baseline of 3.9 to 4.8 ms.

| Variant | Ratio, T = 20 s | Ratio, T = 80 s | Seconds with a p99 above 30 ms, T = 80 s |
|---|---|---|---|
| As released | 14.3, 14.2 | 17.9 | 44 of 46 |
| Congestion recurs within 10 polls, instead of 3 | 18.1 | | |
| That, and a back-off after each slow window | 14.2 | | |
| Windows of 250 ms | 14.1 | | |
| The signal includes the primary's fsync | 15.0 | 11.2 | 37 of 62 |
| That, 10 polls, and a back-off after each slow window | 13.2 | 10.0 | 18 of 57 |
| As released, with a cap at which the recipients use 70% of the disk | 1.29 | | |

There are two causes, and the earlier guess about the size of the syncs is not needed.

1. **The ack wait misses most stalls.** It starts after the primary's fsync, which waits for the disk first. Most windows were normal while every second had a
   p99 of about 45 ms. With the fsync in the signal (a change in the simulator only), consecutive windows were slow in each overload.
2. **The law does not settle.** With that signal it overloaded the disk about every 2 s, and each overload lasted 0.4 to 0.9 s. Probably the disk's burst allowance and the members' buffers
   delay the signal, so that the law takes a rate above the capacity for harmless, and the congestion for noise.

The last variant with the fsync converges slowly, and is the one to continue. It needs a commit time from MySQL every 100 ms. In the models, 10 polls alone cut the share under
unrelated spikes to 3 or 4%. With a back-off after each slow window those cases pass, but one seed of the noise test falls to 23%.

## Review of the removed proxy rule

`test_queue_behind_a_proxy_is_found` went with its rule. **No documented deployment loses protection, so it needs no replacement.** The deployment guide connects agents directly,
and the lease already assumed no TCP proxy between hosts in 0.3.0. `peer_host_map` is for NAT, which keeps TCP's acknowledgements end to end. HAProxy carries only clients,
and the catch-up proxy carries no clone.

An undocumented deployment with a tunnel or a sidecar proxy does lose protection, so the changelog says so. `--laws ack-wait-only` removes the link controller, and stands in
for that case. No run used a real proxy. At 500 writes/s:

| Cap / link | Ratio without the link controller | Worst second's p99, ms | Ratio with it |
|---|---|---|---|
| 0.85 | 1.12, on a baseline of 5.4 ms | 22 | |
| 1 | 4.48, 2.43, 3.24 | 80, 29, 38 | 1.24, 1.31, 1.30 |
| 5 | **184** | 825 | 1.31 |

The worst second was the first of each growth, and no write failed. `test_transfers_never_learn_their_own_queue_as_the_baseline` covers the protection that remains.

## What failed

1. **The sender's own sleep looked like a delay.** It reads no acknowledgement for up to 1 ms, and the margin had become 0.5 ms. Every real clone ran at 3.7 MB/s, while all models passed.
2. **Chunks as large as the burst hid the queue.** The backlog was empty whenever a chunk was acknowledged, so the rate rose to twice the link's. A chunk now lasts 0.5 ms.
3. **A window of 0.5 ms above the threshold hid it too:** 97% of the link, with a median queue of 0.7 ms. With 1 ms it is 93% and none.
4. **Relays at nice 10 slowed themselves to 0.2 MB/s** beside 16 busy processes, because one late sample made a window. Five samples gave 10 MB/s.
5. **Noise from the median round trip** learned a standing queue of 5 ms. Noise from the network's part alone was zero [between virtual machines](growth-time.md#the-link-controller-took-jitter-for-a-queue).
   Noise from the whole round trip tripled the threshold on a quiet link, until changes below 1 ms were ignored.
6. **A back-off after one slow window whenever the share had risen** cut the share under noise from 95 to 58%.
7. **A long pause after every eight back-offs** took rare spikes into the baseline, and allowed a queue of 36 ms.
