# One byte that is not UTF-8 disabled a replica

**Found by** two independent tests, of clients and of failovers (models).

**Symptoms.** A latin1 reader ran `ANALYZE TABLE données` on a temporary table. The replica stayed `unresponsive`, and the next failover blocked.

**Cause.** The proof of a no-op reads the statement with `SHOW BINLOG EVENTS`, which returns the client's bytes. asyncmy decodes strictly, so every status read failed.

**Fix.** Every session of the driver decodes with replacement, which also covers the process list and applier errors. asyncmy has no option
for that, so `Session` gives its connection a codec. A proof that cannot read the log in five attempts now leaves the transaction unproved.

**Cost.** Such a transaction counts as errant. The codec uses a private attribute of asyncmy, which the test covers.

**Tests.** `test_mysql_undecodable_text.py`.
