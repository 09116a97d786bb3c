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

**Closing those two.** Both came from deciding on one server, and after the takeover.

| Option | Result |
|---|---|
| Each agent asks its peers whether they share | Not built: it needs a route and polling, and the controller already has `uses_installed_keyring` from each. |
| A flag in the manifest | Not built: a manifest is sent only with a new version, so a member could keep an outdated flag for good. |
| `Configuration.withholds_key_rotation` on all members | Chosen. It is set on replicas too, because a revocation after the promotion would come up to 2 s late. It is cleared only when each member with data reports its own keyring, since a silent one may still run. |
| Create the first key in the step `prepare` | Not built: after an interrupted adoption and a restart, the server could create another key with the saved key's ID. |
| Create and save it in the step `take_over` | Chosen. If that fails, the step fails, and the server is not handed to the agent. A read-only keyring can get no key, and is skipped. |

Reading the code showed two more sources of keys. A start by the former service uses the shared file again, so the agent now restarts such a process. The first version killed it at once, which would have lost the log key that each start creates; the keys are saved first.
An adopted account with only `ENCRYPTION_KEY_ADMIN` passed the checks, and now needs the operator's confirmation.

What no fix can cover: the superuser and the confirmed accounts can grant themselves any withheld privilege or already hold it, and the only switch that stops them, `keyring_operations`, stops the applier too.
A controller of 0.5.0 does not set the flag, and a server that an agent of 0.5.0 took over gets its first key only once no backup runs.
A primary that never shared a file keeps the privilege until the controller's first plan after the adoption, and its agent's next check.

**A second reading** found that the restart for a reused UUID came before the saving of the keys, and so skipped it. The order is now reversed.
The privileged rotation is listed as [a limit](../../../docs/limits.md#shared-keyring-files): an adoption's rolling restart already ends the sharing, and no cluster is `ready` before it.

**Tests.** `tests/takeover/test_encrypted_cluster.py`, `tests/takeover/test_checks.py`, `tests/protocol/test_pending_starts.py`
