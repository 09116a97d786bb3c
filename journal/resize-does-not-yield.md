# A resize does not always yield to slow commits (open)

**Found by** the benchmarks of [pacing](one-pacing-law.md) and of [the catch-up](catch-up.md) (a model).

**Symptom.** p99 exceeds twice its baseline on a shared disk, on a busy host, and beside a catch-up.

**Causes.** Three decisions ignore the primary's feedback. How much each adds to the measured p99 is unknown.

- After 1,000 back-offs in a row, a clone still has 1/64 of its cap.
- A receiver below 1.25 times the commit rate is accelerated. With every window slow, its share rose from 1/32 to 1 within 10 simulated seconds.
- A replica that serves or acks is not paced, and one that returns after an outage still has that role.

The opposite fault exists too: the largest window of 192 KiB caps a catch-up over a round trip of 50 ms at 3.9 MB/s. A larger one exceeds Linux's default receive buffer.

**No fix was built.**

**Tests.** One each in `tests/agent/test_known_issues.py` (`xfail`). None measures time.
