# HAProxy kept readers on a deposed primary

**Found by** an independent test of the clients (a model).

**Symptoms.** A session entered through the reader port, and its replica was promoted and later deposed without its agent. It read frozen rows for 16 s.

**Cause.** `ackctl.lua` ended sessions only in `CLUSTER-primary`.

**Fix.** It also ends those of the server with the same address in `CLUSTER-replicas`. That has no further cost.

**Test.** `test_haproxy_deposed_readers.py`.
