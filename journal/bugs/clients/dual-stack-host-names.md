# A host name with several addresses broke HAProxy

`ackctl haproxy` took the first result of `getaddrinfo`, which is IPv6 for a name with an A and an AAAA record. `mysqld` binds
the name's first IPv4 address. The agent listens on both, so every health check passed, the status was `ready`, and no client could connect.

| Option | Verdict |
|---|---|
| Prefer IPv4 | It fixes that case. It is wrong for a second A record, and for an IPv6 `bind_host` behind a dual-stack `advertised_host`. |
| The agent reports the bound address | It is wrong behind address translation, which is what `advertised_host` is for. |
| Connect to each address | Chosen. A name with one address is never probed, and a result is kept for 60 s, because `mysqld` counts each probe as an aborted connection. |

While no address accepts, as during a restart, the slot keeps the last one that did.
