# A step of the controller's clock ended the retention

**Found by** an independent test of host faults (a model).

**How it showed.** With the controller's clock 2 h ahead for 12 s, every copy of a deleted cluster was destroyed seconds into a
retention of 1 h.

**Cause.** `stopped_at` and the deadline were wall times. The retention of a removed replica had the same fault.

**Fix.** The retention must also have elapsed on the controller's monotonic clock, from its first read of the stop. Every
controller reads every record, so a move of the cluster does not reset it. A measurement by the agents was considered and not
built: it needs periodic reports for stopped instances, and an agent's restart would reset it too.

**Cost.** A controller's restart starts the retention again, so data can stay longer. Low disk space still evicts a removed
replica.

**Test.** `tests/controller/test_retained_data.py`
