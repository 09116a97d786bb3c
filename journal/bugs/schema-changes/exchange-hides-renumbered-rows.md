# EXCHANGE PARTITION hid renumbered rows

**Found by** an independent test of the fixes (a model), as a lead. Reproduced on 8.4.

**Symptom.** An `ALTER TABLE` numbered the rows of a table, and `EXCHANGE PARTITION` moved them to another before [the next check](renumbered-rows-differ.md). No replica was rebuilt.

**Cause.** The check found the altered table empty or dropped. The exchange is logged as a statement, so each replica moved its own rows.

**Fix.** The check follows the rows into both tables of each later exchange, and judges each.

**Cost.** A rebuild also if the altered table was empty and the other one has rows.

**Test.** `test_rows_are_followed_through_an_exchange_of_a_partition`.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
