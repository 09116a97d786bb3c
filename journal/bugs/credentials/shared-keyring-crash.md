# A crash just after a rotation loses a key of a shared keyring

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Three adopted servers shared a keyring file and had not been restarted. Each rotated its keys, and the
primary was killed at once. The failover worked, but that server could not start again. With 4 s before the kill it could.

**Cause.** Each server rewrites the whole file from its memory. Another server's write erases the new key before the agent's
next poll, and the crash precedes the agent's repair.

| Attempt, on MySQL 8.4 | Result |
|---|---|
| Poll faster | Two servers rotated concurrently. A thread that slept 10 ms between reads missed 20 of 36 keys; with 1 ms, 15 of 32; with 0.05 ms, 9 of 32. |
| Refuse rotations with `keyring_operations = OFF` | The rotation fails with error 3185, but so does a replica's applier when the primary rotates. |

Refusing on the primary alone was not built: it leaves the replicas' log keys and the agent's own repair exposed.
Refusing the adoption would leave such servers without the agent's copy, so that any restart could lose a key.
`ackctl restart` ends the sharing.

**Test.** `tests/conformance/test_mysql_shared_keyring.py` (`xfail`)

**Later.** [`root.cnf` is now restricted](../../decisions/restricted-administrator.md), so only the superuser can cause this. A test of that refusal has replaced the expected failure.

**The first use of encryption** also creates a key, and needs no privilege. Two servers each created an encrypted table and were killed without an agent's poll in between, and one could not start ("CORRUPT LOG RECORD").
The agent now rotates the master key of such a server at once, while no tablespace is encrypted. A crash then loses a key that nothing needs, and later tables use the saved one.
Refusing the first use was not possible: an application's `CREATE TABLE` needs no further privilege, and `keyring_operations = OFF` would stop the applier.
A backup lock delays the rotation, and a rotation on a primary that has restarted still replicates to servers that have not.
