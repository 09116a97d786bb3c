# Privileged writes in the independent check

The independent check passed on 0.4.0, although plain switchovers lost writes. Its load had only an unprivileged account's own statements.
A model that wrote none of the fixes added four workloads: a procedure whose definer is root, root sessions, XA with retries at the old
address, and foreign GTIDs. Two scenarios run them beside the production load, in the suite and at the end of each MySQL campaign.

| Scenario | Workloads | MySQL | Result on 0.4.0 (82f6450), one run each |
|---|---|---|---|
| `definer` | Procedure, root | 8.4 | `check_durability`: 5 procedure writes and 4 of root are lost. |
| `definer` | Procedure, root | 9.x | `check_durability`: 12 and 4 are lost. |
| `privileged` | Without foreign GTIDs | 8.4, 9.x | `check_durability`: 17 and 18 procedure writes are lost. |
| `privileged` | Only XA, seed 1 | 8.4 | **Passed**, so not every run finds this loss. |
| `privileged` | Only XA, seed 2 | 8.4 | `check_durability` and `check_prepared_writes`: 4 XA commits are lost. |
| `privileged`, first version | All | 8.4 | Each new replica became errant, and the first switchover timed out before any check. |

- XA makes a switchover end all sessions, so `definer` runs without it, and both scenarios run last in a campaign.
- The first version failed on 0.4.0 with only a timeout, because errant copies rolled its switchovers back. A failed step now checks the history too.
- Root logs in only to a writable instance, because `docs/limits.md` excludes its writes to a copy that applies batches.
