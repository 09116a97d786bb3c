# A mere reference to a column led to a rebuild of identical replicas

**Found by** an independent test of the fixes (a model).

**Symptom.** The replicas were marked for a rebuild, though no row differed, after each of these:

| Statement | Cause | Fix |
|---|---|---|
| `ADD note INT AFTER id` or `ADD FOREIGN KEY ... (id)`, and at once a `MODIFY id` with a new primary key | Any mention of `id` voided [the snapshot's entry](harmless-alter-rebuilds-replicas.md). | The position of an added column does not count, nor an added index or constraint other than the primary key. |
| A new composite key with `PARTITION BY` | Only `ALGORITHM = COPY` excluded [a parallel scan](parallel-rebuild-renumbers-rows.md). | `PARTITION BY` always copies. |
| ``DROP INDEX `PRIMARY` `` with a new key | It was not read as `DROP PRIMARY KEY`. | It is now. |

**A missed mark.** A later `DROP PRIMARY KEY` passed for proof of an earlier key, even if the statement itself had added that key as `AUTO_INCREMENT KEY`. It no longer does.

**What remains.** `ADD id INT AUTO_INCREMENT UNIQUE, DROP amount` rebuilds the replicas. Neither the log nor the snapshot shows whether `amount` was a part of the clustered key. No fix was tried.
So does a new composite key if the server chooses a copy by itself, as for an expression default. `ALGORITHM = COPY` avoids both.

**Tests.** `tests/conformance/test_mysql_alter_syntax.py`, in which that case is expected to fail.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
