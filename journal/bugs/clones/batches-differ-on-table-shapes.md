# Batches differed from MySQL's applier on some tables

**Found by** independent tests of the catch-up (models).

**Symptoms.** With a generated invisible primary key and a functional index, 62,099 of 64,000 rows had each value in the
next column, and that copy was promoted. After updates of a primary key, a full-text search found 1 of 200 rows. A full-text
index behind `ON DELETE SET NULL` crashed `mysqld` at every start.

**Cause.** A batch joins transactions, and InnoDB updates a full-text index at commit. It also has no GTID event, from which the
applier takes the source's version for mapping hidden columns. The differential test had each feature, but in separate tables, and
never lowered the key of a full-text row.

**Fix.** `batches/table_shapes.py` is an allow list of engines, row formats, column types and attributes, and index types. It must also
have every table that a cascade can reach. The first batch with another table is not applied, and the run ends. Setting
`immediate_server_version` was not tried, since it could repair only one of the three cases.

Generated columns had passed the differential test. They are excluded too, because they are computed again from session state. Invisible
columns were excluded at first, which the existing differential test showed to be needless.

**Cost.** A load that often writes to another table catches up at the rate of MySQL's applier, which was 2,200 to 8,900 production
transactions/s in [earlier measurements](../../decisions/batched-catch-up.md#results), against 18,900 to 34,100. Above that rate, its growth waits for a lower load.

**Tests.** `test_mysql_batch_shapes.py` has twelve cases just outside the list, and shows the shifted columns without the fix. The seeded
differential test keeps the shapes on the list, and gains descending, prefix and invisible indexes, a dropped full-text index and instant DDL.
Both now look up each row in each visible B-tree on columns.
