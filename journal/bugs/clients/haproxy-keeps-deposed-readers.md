# HAProxy kept readers on a deposed primary

**Found by** two independent tests of the clients (models).

**Symptoms.** A session entered through the reader port, and its replica was promoted and later deposed without its agent. It read frozen rows for 16 s.

**Cause.** `ackctl.lua` ended sessions only in `CLUSTER-primary`.

**Failed attempt.** It also ended those of the server with the same address in `CLUSTER-replicas`. Only a passed primary check told it that address,
and a process that a reload has replaced runs no checks. After a reload before the promotion, 4 of 4 sessions still read stale rows.
Publishing the address from the current process would fail after a second reload, between the primary's last passed check and the failover.

**Fix.** The replica check records its instance too, so each process knows the name of every server to which it has sent a session.

**Cost.** One local request for each passed replica check. `haproxy.cfg` must be updated together with `ackctl.lua`.

**Test.** `test_haproxy_deposed_readers.py`, with up to two reloads.
