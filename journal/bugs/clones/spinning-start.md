# A start in a busy loop counted as progressing

**Found by** the [review of timeouts](../../decisions/timeouts.md) (a model).

**How it showed.** On a simulated clock, a start that used a CPU for a day without any I/O was neither reported nor replaced.

**Cause.** Any CPU use counted as progress, because parts of a crash recovery do no I/O.

**Fix.** CPU use counts only within an hour of the last read or write. The page check of a clone uses the same meter.

**Cost.** The longest phase without I/O of a recovery at 2 TB is not measured. One of over an hour would be reported as stalled. A loop that also writes, such as to the error log, still counts as progress.

**Test.** `tests/agent/test_start_tracker.py`.
