# A resize did not always yield to slow commits (partly open)

**Found by** the benchmarks of [pacing](one-pacing-law.md) and of [the catch-up](catch-up.md), and by reading the code (models).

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

These figures are from the fluid model of `test_tail_pacing.py`. **No real disk was measured.** The disk takes 0.05, 0.3 or 0.7 of the cap, and hides 0, 0.5 or 2 s of backlog.
Each run lasts 30 minutes. Slow commits take twice the baseline, and are counted after the first five minutes.

| Law | Slow commits, % | Share of the cap with unrelated spikes, % |
|---|---|---|
| The constants of the other laws | 0.04 to 13 | 92 to 99 |
| Back off to 70%, and hold for longer each time | 0.08 to 0.35 | 16 to 99 |
| Back off to 60%, cruise at 70%, confirm within 30% (chosen) | 0.03 to 0.21 | 52 to 98 |
| That, but never after a single slow window | 0.23 to 0.73 | 85 to 99 |

**Cost.** On a shared disk the transfer uses 71 to 95% of the capacity. Without congestion it loses 1% to pauses. Latency that varies by a factor of e from poll to poll
left it 12 and 64% of its cap in two runs. [On a real machine](../docs/performance.md#the-copy-alone), two growths took about a third longer, and one with steal ten times as long, with no better p99.

**What remains.** The law finds a capacity by exceeding it, so the first minute misses the bound. Over the whole 30 minutes, 0.17 to 1.13% of the commits were slow.
A catch-up must outrun the commits, whatever that does to them, and nothing paces its applier. A busy host and a TCP proxy were not examined.

**Tests.** `test_tail_pacing.py`, `test_check_pacing.py`, `test_colocated_clusters.py` and `test_catch_up.py` in `tests/agent/`, and an `xfail` for the first minute in `test_known_issues.py`.
