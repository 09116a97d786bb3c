# A line of the error log decided whether a copy was intact

**Found by** an independent test of clones and encryption (a model).

**Symptom.** A replica without a table's file counted in a removal proof, after a rotation of `error.log` or with `innodb_validate_tablespace_paths = OFF`.
Conversely, a failed `RENAME TABLE` failed an intact encrypted primary, and a retry failed its successor.

**Cause.** The only evidence was MY-012226 or MY-012351 in the log. The line can be absent, and the rollback of a rename logs the first for a readable table.

**Fix.** The driver asks the server which tablespaces InnoDB has not loaded (`information_schema.files`, which takes each tablespace's metadata lock). It does so once in
each run, after each such line, and while there is a defect, and stores the answer for the next agent. Until the first answer, only a line from the start counts.
`innodb_validate_tablespace_paths = OFF` is refused, and ignored in a stored spec.

Comparing the dictionary's paths with the files was rejected: a rename moves the file before its commit, which can wait long for acks.

**Cost.** One background scan of the tablespaces for each start.

**Tests.** `tests/conformance/test_mysql_tablespaces.py`.
