# A new `AUTO_INCREMENT` column started at another value on replicas

**Found by** an independent test of the core (a model).

**Symptom.** After a rolled-back `INSERT`, one `ALTER TABLE` moved `AUTO_INCREMENT` to a new column. A later `UPDATE` overwrote another row on the replicas, and a switchover lost it.

**Cause.** MySQL numbers the new column from the old one's counter, which a rollback advances only on the primary. [The check](renumbered-rows-differ.md) considered only the order of the rows.

**Fix.** It also has the replicas rebuilt if the statement modifies another column, sets no `AUTO_INCREMENT = n`, and the dictionary's snapshot has another `AUTO_INCREMENT` column or is void.

**Cost.** A rebuild also if the counters were equal. `AUTO_INCREMENT = n` in that statement avoids it.

**Test.** `tests/conformance/test_mysql_inherited_counter.py` compares each decision with a replica's rows.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
