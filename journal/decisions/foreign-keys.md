# Foreign keys on MySQL 9.6

A [comparison of the variables of 8.4.2 and 9.6.0](relay-clone.md#the-relay-and-9x-checked-against-the-source) showed the new variable `innodb_native_foreign_keys`, which is OFF: 9.6 handles foreign keys in the SQL layer. 22 statements then ran
against tables with `CASCADE` and `SET NULL`, each on new data.

| Primary | Replica | Result |
|---|---|---|
| 9.6.0, OFF | 9.6.0, OFF or ON | All five forms of `REPLACE` on a parent left different rows, with equal GTID sets and no error. In four, the primary kept child rows that the replica deleted. |
| 9.6.0, OFF | 8.4.2, as in a rolling upgrade | Three forms left different rows. A cascade from a trigger stopped the applier with error 1032. |
| 9.6.0, ON | 9.6.0, OFF or ON; 8.4.2 | Equal. |
| 8.4.2 | 9.6.0, OFF or ON; 8.4.2 | Equal. |

A failover would have lost those rows without a report. Only the primary's value matters, and only a start changes it. ON is now the default, and a
server that runs without it shows the option as pending. Rejecting OFF would have stopped the clusters whose stored spec has it. It is also what
puts cascaded changes in the log for change data capture. 9.7 was not run.

A copy that already differs shows no sign of it: the option is ON after a restart, and a clone inherits the difference. Comparing 2 TB is the
operator's decision, so a server of 9.6 or later warns and names the child tables of `CASCADE` and `SET NULL`. A file on the host could not end that
warning, because a clone omits it. The view `ackctl.foreign_keys_verified` replicates and is cloned. New clusters start with it.
