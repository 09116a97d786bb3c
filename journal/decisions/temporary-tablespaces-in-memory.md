# Temporary tablespaces had rows in clear text

**Problem.** InnoDB cannot encrypt `ibtmp1` or `#innodb_temp`. An expected failure found a card number there, and the other tests had to skip those files.
An earlier decision rejected a `tmpfs`, because one temporary table could exhaust the host's memory. A volume with `size=` answers that.

| Option for a host without a configured volume | Result |
|---|---|
| Refuse to start | An upgraded host would lose its instances at their next start. Used only when `temporary_directory` is set and is no `tmpfs`. |
| Use `/dev/shm` | Its limit is half the memory, which the buffer pools already use, so a large query could get a server killed. In a container it has 64 MiB, and each instance needs 13. Local fleets use it, if it has 256 MiB. |
| Limit the size in MySQL | Only `ibtmp1` has a maximum. The session tablespaces have none. |
| **Use the shipped mount if it is mounted, and otherwise the disk, with a warning** | Chosen. The documented upgrade installs the unit, so no setting changes. |

The agent's unit wants the mount, but does not require it: stopping a required unit would stop the agent. `noswap` needs Linux 6.4 and fails the mount before that, so the unit omits it.

Only a start by the agent uses the volume. The option files of a released server, and those that an adopted server's former service reads, must work after a reboot without an agent.
A second adoption ignores the two options, whose paths would otherwise enter the spec.

**A wrong guess.** The prototype showed that commits continue on a full volume, so a size seemed enough. With 40 MiB and one large temporary table, the agent's status read then failed with error 1114:
`information_schema.processlist` and `plugins` have long text columns, so MySQL always materializes them on disk. The space also stayed in use for as long as that client was connected.
The agent now ends the session with the largest tablespace at 80%, also as the first step of a reconnection. The two queries for that need no tablespace.

**Not covered.** The sort files and log caches in `tmpdir`. A full `tmpdir` has failure modes of its own, so it does not share this volume.

**Tests.** `tests/conformance/test_mysql_clear_text.py`. The searches for clear text in the other encryption tests no longer skip any tablespace.
