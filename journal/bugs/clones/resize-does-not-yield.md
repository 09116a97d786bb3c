# A resize did not always yield to slow commits (partly open)

**Found by** the benchmarks of [pacing](../../decisions/one-pacing-law.md) and of [the catch-up](../../decisions/catch-up.md), and by reading the code (models).

**Symptom.** p99 exceeded twice its baseline on a shared disk, on a busy host, and beside a catch-up.

| Cause | Fix |
|---|---|
| The only signal was the mean ack wait, which starts after the primary's fsync. | A second law follows the p99 of the commit histogram, in windows of 1 s. |
| A clone kept 1/64 of its cap, at which a recipient with a basis can write 50 MB/s. | The minimum is 1/256. |
| A receiver below 1.25 times the commit rate was accelerated, however slow the commits. | While they are slow, it only keeps its share, unless it is below 1.05 times. |
| The page check of a clone read without a limit. | The agent suspends it in part, down to 1/64 of the time, for the other clusters of its host. |
| Another cluster's latency could slow a repair that writes waited for. | A primary reports that outage, and its transfers then run at their cap. |

**Refuted.** A replica that returns after an outage was said to be unpaced. The planner detaches a failed replica, which then neither acks nor serves and so uses the proxy.
The old test had made up its role. A replica that commits need, or whose outage no controller saw, still acks. It is not paced, because its acks would then depend on its agent.

## The law for the p99

These figures are from the fluid model of `test_tail_pacing.py`. The disk takes 0.05, 0.3 or 0.7 of the cap, and hides 0, 0.5 or 2 s of backlog.
Each run lasts 30 minutes. Slow commits take twice the baseline, and are counted after the first five minutes.

| Law | Slow commits, % | Share of the cap with unrelated spikes, % |
|---|---|---|
| The constants of the other laws | 0.04 to 13 | 92 to 99 |
| Back off to 70%, and hold for longer each time | 0.08 to 0.35 | 16 to 99 |
| Back off to 60%, cruise at 70%, confirm within 30% (chosen) | 0.03 to 0.21 | 52 to 98 |
| That, but never after a single slow window | 0.23 to 0.73 | 85 to 99 |

**Cost.** On a shared disk the transfer uses 71 to 95% of the capacity. Without congestion it loses 1% to pauses. Latency that varies by a factor of e from poll to poll
left it 12 and 64% of its cap in two runs. [On a real machine](../../decisions/earlier-measurements.md#growths-of-040) without congestion, two growths took about a third longer, and one with steal ten times as long, with no better p99.

## On real MySQL

[The runs on a saturated disk](../../decisions/earlier-measurements.md#scale-up-on-a-shared-disk-in-050) alternated with a build that reverted the law. **The law stays.** Without it, the disk stayed saturated for the whole copy, p99 reached 10 s,
and writes failed in two of three runs. With it, the overload ended after 10 to 25 s. It gains nothing where no disk is saturated, and made those growths up to a third longer.

Traces show two reasons for the slow reaction, which the model lacked. A window takes about 3 s on MySQL, because the histogram's queries are limited to 0.5% of the time. And slow windows from before
the copy raised the threshold to between 0.1 and 1.2 s, in baselines with a median of 0.02 to 0.1 s. Four variants then ran side by side, three times, with half the data, on 8 cores each:

| Variant | Ratio | Failed writes | Time, s |
|---|---|---|---|
| Unchanged | Infinite, 159, 45 | 769, 0, 0 | 54, 55, 59 |
| The threshold is at most twice the median | Infinite, 102, 237 | 544, 0, 0 | 55, 101, 65 |
| A slow start from 1/32 of the cap | 9, 12, 11 | 0 | 81, 84, 86 |
| Both | 1.8 on a baseline of 123 ms; two runs unfinished after 240 s | 0 | 100 |

**The slow start failed its confirmation,** with the full data on a machine with more steal. Its ratios were 68, 5.5 and 80, and 63 writes failed in the first run. Of six growths without a disk limit, which had taken 20 to 29 s,
three took 69 to 191 s, and three had not ended after 340 s, including their setup. Probably one noisy window ends the slow start at a low share, from which probes rise by only 0.1% more in each window.
The commit "Start a large clone at 1/32 of its cap" has it, and the next one removes it. The next attempt should shorten the window, and resume a slow start after congestion that does not recur.

**A noisy host.** A clone keeps 1/256 of its cap, so it ends, but that bound is a month for 2 TB. Under an emulated steal of 15%, all three growths ended as fast as without the law.
In the model with windows of 3 s, latency that varies by a factor of e from poll to poll left 52 to 78% of the cap, and a factor of 7 left 4 to 37%.

## A replica that serves reads

Its catch-up stays unpaced. The proxy ends with the agent, and so does the drain of a lagging replica, so its readers would get ever older data. A failover would also wait for a paced receiver.
A proxy only during a backlog would restart the receiver twice, on a replica that usually acks. That was not built.

## Two changed tests

A review (a model) found them weaker. `test_clone_keeps_yielding_while_commits_stay_slow` is back, passes, and also checks the relay's rate.
The case of a receiver at 1.1 times the commit rate had demanded an acceleration while commits are slow, which the former `xfail` `test_catch_up_does_not_accelerate_while_commits_stay_slow` forbade at the same ratio.
Its new form also accepted a back-off, so `test_step_of_a_receiver_near_the_commit_rate` checks the exact step on both sides of each limit.

**What remains.** The law finds a capacity by exceeding it, so the first minute misses the bound. Over the whole 30 minutes, 0.17 to 1.13% of the commits were slow.
A catch-up must outrun the commits, whatever that does to them, and nothing paces its applier. A TCP proxy was not examined.

**Tests.** `test_tail_pacing.py`, `test_check_pacing.py`, `test_colocated_clusters.py` and `test_catch_up.py` in `tests/agent/`, and an `xfail` each for the first minute, a serving replica and erratic latency.
