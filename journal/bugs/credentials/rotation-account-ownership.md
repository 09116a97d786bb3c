# A rotation kept root's old password, or replaced a DBA's

**Found by** an independent test of access control (a model). `rotate-passwords` succeeded and left the old password valid for a root with `FAILED_LOGIN_ATTEMPTS`.
It replaced the password of a DBA's `ackctl_exporter`, and hung on an adopted cluster with `connection_control`.

**Cause.** The agent took every account with the prefix `ackctl_` for its own, and tested root's password by logging in. It skipped that test where a failure could lock the account.

**Fix.** Own accounts are listed by exact name. Root is the agent's if its stored hash matches a derived password, which needs no login.
A label on the account would not do, because it stays when a DBA changes the password, and existing clusters lack it.
The hash function is in `password_hash.py`, because SHA-256 crypt limits the salt to 16 bytes and MySQL uses 20.

**Cost.** One hash in a thread for each candidate secret and phase.

The first version knew only the SHA-256 formats and the primary password. An independent test (a model) showed that root's old password then stayed valid with
`mysql_native_password`, and after `RETAIN CURRENT PASSWORD`. That hash is now recognized, and a derived secondary password of a DBA's root is discarded.

**Tests.** `tests/conformance/test_mysql_own_accounts.py`, run on MySQL 8.4 and 9.6.
