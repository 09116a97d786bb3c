# A recovery carried out a withdrawn drain

**Found by** an independent test on the simulator (a model).

**How it showed.** A healthy primary was switched over and stopped, on a host that had been uncordoned after the backup.

**Cause.** The restore kept `is_draining`, which no agent can confirm.

**Fix.** A restore ends every drain and keeps the cordon, as it halts every rollout.

**Cost.** An operator repeats the drains that were in progress.

**Test.** `tests/controller/test_restored_state.py`
