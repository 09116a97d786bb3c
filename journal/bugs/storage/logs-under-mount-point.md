# Logs landed under an unmounted mount point

**Found by** reading the code, and shown by an independent test of the operator's tools (a model).

**Symptom.** A cluster was created while its log volume was not mounted. The later mount hid the logs of all three instances,
and no write succeeded in the 20 s observed.

**Cause.** The agent only checked that the configured directory exists, which an unused mount point does.

**Fix, in part.** A new instance refuses a directory at or below a mount point that `/etc/fstab` names and that is not mounted.

**Open.** A mount point that only a systemd unit or an administrator knows looks like any directory. The reproduction script mounts by hand, so
it still shows the outage. Refusing every directory on the file system of the data or of `/` would also refuse layouts that
release 0.4.0 documents, and then block their replacements.

**Cost.** An outdated entry in `/etc/fstab` blocks new instances on that host. The error names it.

**Test.** `tests/mysql/test_unmounted_log_volume.py`, with an `xfail` test of the open case.
