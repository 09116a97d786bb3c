"""Migrations that give each server other values, and harmless ones."""

SCHEMA = """
    DROP DATABASE IF EXISTS test; CREATE DATABASE test; USE test;
    CREATE TABLE t (id INT AUTO_INCREMENT UNIQUE); INSERT INTO t VALUES (), ();
    CREATE TABLE keyed (id INT AUTO_INCREMENT PRIMARY KEY, day INT); INSERT INTO keyed VALUES (1, 1), (2, 2);
    CREATE TABLE keyless (id INT UNIQUE); INSERT INTO keyless VALUES (), ();
    CREATE TABLE nullable (id INT AUTO_INCREMENT NULL UNIQUE, day INT); INSERT INTO nullable VALUES ();
    UPDATE nullable SET id = NULL
"""
ALTER = "ALTER TABLE keyless"
ATTRIBUTES = "AUTO_INCREMENT PRIMARY KEY"
ADD = f"ADD number INT {ATTRIBUTES}"
ADD_COLUMN = "ADD id INT AUTO_INCREMENT"
WIDEN = "ALTER TABLE t MODIFY id BIGINT AUTO_INCREMENT"
EXTEND_KEY = (
    "MODIFY id BIGINT AUTO_INCREMENT, MODIFY day INT NOT NULL, DROP PRIMARY KEY, ADD PRIMARY KEY (id, day)"
)
COPY = "INSERT INTO copy (id) VALUES (1), (2)"
UNCOUNTED_COPY = "CREATE TABLE copy (id INT) STATS_AUTO_RECALC = 0"
"""Its estimate of the rows stays 0, as that of any table does for up to 10 s."""
NUMBER_COPY = f"ALTER TABLE copy {ADD}"
NUMBER_NULLS = "ALTER TABLE other ADD PRIMARY KEY (id), ALGORITHM = COPY"


def format_encoded_statement(character_set, encoding, statement):
    """The connector can send only UTF-8."""
    return (
        f"SET NAMES {character_set}; SET @text = _{character_set} x'{statement.encode(encoding).hex()}'; "
        "PREPARE migration FROM @text; EXECUTE migration"
    )


def _alter_names(definition, clauses):
    return (
        f"CREATE TABLE names (name CHAR(9) {definition}); INSERT INTO names (name) VALUES ('b'), ('a'); "
        f"ALTER TABLE names {clauses}"
    )


def _alter_codes(clauses):
    """Only a table with several pages is read by several threads."""
    rows = ",".join(f"({index % 7}, SHA2({index}, 256))" for index in range(3000))
    return (
        "CREATE TABLE codes (day INT, name CHAR(64), PRIMARY KEY (day, name)); "
        f"INSERT INTO codes VALUES {rows}; ALTER TABLE codes {clauses}"
    )


def _alter_counted(clauses):
    """The rollback advances only the primary's counter."""
    return (
        "CREATE TABLE counted (id INT AUTO_INCREMENT KEY, serial INT); INSERT INTO counted VALUES (); "
        f"BEGIN; INSERT INTO counted VALUES (); ROLLBACK; ALTER TABLE counted {clauses}"
    )


NUMBERING_MIGRATIONS = [
    f"{ALTER} {ADD}",
    f"{ALTER} {ADD}, ALGORITHM = COPY",
    f"{ALTER} {ADD}, RENAME TO other",
    f"LOCK TABLES keyless WRITE; {ALTER} {ADD}",
    f"PREPARE migration FROM '{ALTER} {ADD}'; USE mysql; EXECUTE migration",
    f"CREATE PROCEDURE migrate() {ALTER} {ADD}; USE mysql; CALL test.migrate()",
    "USE mysql; alter table `test` . `keyless`\nadd column `n` int(11) auto_increment, add key (n)",
    f"--\n-- Add an ID\n--\n{ALTER} {ADD}",
    f"{ALTER} --\x01 it's\n{ADD} COMMENT ''",
    f"ALTER#\nTABLE keyless {ADD}",
    f"ALTER/**/TABLE keyless {ADD}",
    f"/* 😀 */ {ALTER} {ADD}",
    f"/* {'a' * 70000} */ {ALTER} {ADD}",
    f"/*!50000 ALTER*/ TABLE keyless /*!99999 it's /* skipped */ */ {ADD} COMMENT ''",
    f"{ALTER} ADD total INT DEFAULT (2*/* it's */3--1), {ADD} COMMENT '', ALGORITHM = COPY",
    f"{ALTER} ADD number INT SERIAL DEFAULT VALUE",
    f"{ALTER} ADD (amount DECIMAL(9, 2), `number` SERIAL)",
    f'{ALTER} ADD note INT COMMENT "a\\" #", {ADD}',
    f'{ALTER} ADD note INT COMMENT "", {ADD} COMMENT "DROP PRIMARY KEY"',
    f"{ALTER} ADD `drop primary key` INT, {ADD}",
    f"{ALTER} ADD number INT COLLATE `binary` {ATTRIBUTES}",
    f"{ALTER} ADD (total INT DEFAULT (ABS(ABS(1))), number INT {ATTRIBUTES}), ALGORITHM = COPY",
    f'{ALTER} MODIFY id INT COMMENT "a, b" {ATTRIBUTES}',
    f"{ALTER} CHANGE COLUMN `id` number INT AUTO_INCREMENT",
    f"RENAME TABLE keyless TO in€; ALTER TABLE in€ ADD n€ INT {ATTRIBUTES}",
    f"SET sql_mode = NO_BACKSLASH_ESCAPES; {ALTER} ADD note INT COMMENT 'C:\\', {ADD} COMMENT ''",
    f'SET sql_mode = ANSI_QUOTES; RENAME TABLE keyless TO "a""`\\"; ALTER TABLE "a""`\\" {ADD}',
    "RENAME TABLE keyless TO reçu; "
    + format_encoded_statement("latin1", "cp1252", f"ALTER TABLE reçu {ADD}"),
    "RENAME TABLE keyless TO счета; "
    + format_encoded_statement("cp1251", "cp1251", f"ALTER TABLE счета {ADD}"),
    format_encoded_statement("sjis", "shift_jis", f"{ALTER} ADD note INT COMMENT '表', {ADD} COMMENT ''"),
    f"RENAME TABLE t TO other, keyless TO t; {WIDEN}",
    f"DROP TABLE t; CREATE TABLE t (id INT UNIQUE) SELECT * FROM keyless; {WIDEN}",
    f"CREATE TABLE copy (id INT); DROP TABLE copy; RENAME TABLE keyless TO copy; ALTER TABLE copy {ADD}",
    f"CREATE TABLE copy (id INT); {COPY}; ALTER TABLE copy ENGINE = InnoDB, ALGORITHM = COPY; "
    f"ALTER TABLE copy {ADD}",
    f"CREATE TABLE copy (id INT) PARTITION BY HASH (id) PARTITIONS 2; {COPY}; "
    "ALTER TABLE copy ADD n INT AUTO_INCREMENT, ADD KEY (n)",
    f"{UNCOUNTED_COPY}; CREATE TABLE whole LIKE copy; ALTER TABLE whole PARTITION BY HASH (id) PARTITIONS 1; "
    "INSERT INTO whole VALUES (1), (2); ALTER TABLE whole EXCHANGE PARTITION p0 WITH TABLE copy; "
    f"{NUMBER_COPY}",
    f"{UNCOUNTED_COPY}; {COPY}; ALTER TABLE copy RENAME other; ALTER TABLE other RENAME copy; {NUMBER_COPY}",
    f"{UNCOUNTED_COPY}; {COPY}; TRUNCATE performance_schema.table_io_waits_summary_by_table; {NUMBER_COPY}",
    "CREATE TABLE other (id INT) STATS_AUTO_RECALC = 0; INSERT INTO other VALUES (1), (2); "
    f"{UNCOUNTED_COPY}; "
    "DROP TABLE copy; ALTER TABLE other RENAME copy; CREATE INDEX i ON copy (id) ALGORITHM = COPY; "
    f"{NUMBER_COPY}",
    f"CREATE TABLE copy (id INT) STATS_PERSISTENT = 0; {COPY}; OPTIMIZE TABLE copy; {NUMBER_COPY}",
    f"CREATE TABLE copy (id INT KEY) STATS_PERSISTENT = 0; {COPY}; DROP INDEX `PRIMARY` ON copy; "
    f"{NUMBER_COPY}",
    f"{UNCOUNTED_COPY}; DROP TABLE copy; {UNCOUNTED_COPY} TABLESPACE innodb_system; {COPY}; "
    f"{NUMBER_COPY}, TABLESPACE innodb_file_per_table",
    "ALTER TABLE nullable ADD CONSTRAINT pk PRIMARY KEY (id), ALGORITHM = COPY",
    "ALTER TABLE nullable ADD note INT; ALTER TABLE nullable CHANGE ID number BIGINT AUTO_INCREMENT",
    f"RENAME TABLE nullable TO other; {NUMBER_NULLS}",
    f"ALTER TABLE nullable RENAME other; {NUMBER_NULLS}",
    "CREATE TABLE other LIKE t; ALTER TABLE other MODIFY id SERIAL NULL; INSERT INTO other VALUES (); "
    f"UPDATE other SET id = NULL; {NUMBER_NULLS}",
    f"CREATE TABLE IF NOT EXISTS keyless (id INT); {ALTER} {ADD}",
    f"CREATE TABLE copy (id INT); SET binlog_format = STATEMENT; {COPY}; {NUMBER_COPY}",
    _alter_names("NOT NULL", f"ADD UNIQUE (name), {ADD}"),
    _alter_names("UNIQUE", f"{ADD_COLUMN}, ADD PRIMARY KEY (id, name)"),
    _alter_codes(f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (day, id), ADD KEY (id)"),
    _alter_counted("MODIFY id INT, ADD number SERIAL, RENAME TO other"),
    "CREATE TABLE other LIKE nullable; INSERT INTO other VALUES (); "
    f"UPDATE other SET id = NULL; {NUMBER_NULLS}",
    _alter_names("UNIQUE", f"MODIFY name CHAR(9) NOT NULL, {ADD}"),
    _alter_names("NOT NULL, UNIQUE (name(2))", ADD),
    _alter_names(", code CHAR(9) AS (name) NOT NULL UNIQUE", ADD),
    _alter_names("NOT NULL", f"ADD PRIMARY KEY (name), {ADD_COLUMN} UNIQUE"),
    _alter_codes(f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id, day)"),
    _alter_codes(f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id DESC)"),
    _alter_codes(f"DROP PRIMARY KEY, {ADD_COLUMN} UNIQUE, ADD PRIMARY KEY (name)"),
    _alter_codes(f"DROP PRIMARY KEY, ADD UNIQUE (name), {ADD_COLUMN} UNIQUE"),
    _alter_codes(f"DROP day, {ADD_COLUMN} UNIQUE"),
    _alter_codes(f'DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id, day) COMMENT "ALGORITHM = COPY"'),
    _alter_codes(
        f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id, day), ALGORITHM = COPY, ALGORITHM = INPLACE"
    ),
    _alter_counted(f"MODIFY id INT NULL, DROP PRIMARY KEY, {ADD}"),
    _alter_counted("CHANGE id old_id INT, ADD id SERIAL"),
    _alter_counted("MODIFY id INT AFTER serial, ADD number SERIAL"),
    _alter_counted("MODIFY id INT, MODIFY serial INT AUTO_INCREMENT UNIQUE"),
]
HARMLESS_MIGRATIONS = [
    WIDEN,
    f"/* 😀 {'a' * 70000} */ {WIDEN}",
    "TRUNCATE keyless; OPTIMIZE TABLE keyed; ALTER TABLE nullable FORCE",
    "CREATE TABLE notes (id SERIAL, note TEXT); INSERT INTO notes VALUES (); "
    "CREATE FULLTEXT INDEX i ON notes (note)",
    "CREATE TABLE days (day INT) PARTITION BY HASH (day) PARTITIONS 3; "
    "ALTER TABLE days ADD PARTITION PARTITIONS 2",
    "CREATE TABLESPACE shared; DROP TABLESPACE shared",
    "CREATE TABLE IF NOT EXISTS copy SELECT * FROM keyless",
    f"RENAME TABLE t TO other; {WIDEN.replace(' t ', ' other ')}",
    f"ALTER TABLE keyed {EXTEND_KEY}",
    "ALTER TABLE keyed DROP PRIMARY KEY, MODIFY id SERIAL, MODIFY day BIGINT, ADD PRIMARY KEY (id)",
    "ALTER TABLE keyed CHANGE ID number BIGINT AUTO_INCREMENT",
    "ALTER TABLE keyed RENAME COLUMN id TO number, FORCE",
    f"CREATE TABLE copy LIKE keyless; INSERT INTO t VALUES (); ALTER TABLE copy {ADD}; {COPY}",
    f"CREATE TABLE copy (id INT); ALTER TABLE copy FORCE; ALTER TABLE copy {ADD}, ALGORITHM = COPY; {COPY}",
    f"CREATE TABLE copy (id INT NOT NULL); {COPY}; ALTER TABLE copy ADD PRIMARY KEY (id); "
    "ALTER TABLE copy MODIFY id INT NOT NULL AUTO_INCREMENT, AUTO_INCREMENT = 3",
    "ALTER TABLE nullable MODIFY id BIGINT AUTO_INCREMENT NULL",
    "ALTER TABLE nullable MODIFY day BIGINT",
    f"RENAME TABLE t TO other; {NUMBER_NULLS}",
    f"CREATE TABLE other LIKE nullable; {NUMBER_NULLS}; INSERT INTO other VALUES ()",
    "CREATE TABLE copy (id INT) PARTITION BY HASH (id) PARTITIONS 3; "
    "ALTER TABLE copy ADD n INT AUTO_INCREMENT, "
    "ADD KEY (n)",
    "LOCK TABLES keyed WRITE; ALTER TABLE keyed DISABLE KEYS; "
    "ALTER TABLE keyed MODIFY id BIGINT AUTO_INCREMENT",
    "UPDATE nullable SET id = 7; ALTER TABLE nullable MODIFY id INT NOT NULL; "
    "ALTER TABLE nullable MODIFY id INT AUTO_INCREMENT",
    f"{ALTER} FORCE, ADD note INT -- , {ADD}\n/* , {ADD} */ /*!99999 , {ADD} */ # , {ADD}",
    f'{ALTER} FORCE, ADD note INT COMMENT "no AUTO_INCREMENT"',
    f"{ALTER} FORCE, ADD auto_increment INT, ADD serial INT AFTER auto_increment, ADD KEY serial (serial)",
    'SET sql_mode = ANSI; ALTER TABLE "t" MODIFY "id" BIGINT AUTO_INCREMENT',
    "RENAME TABLE t TO счета; "
    + format_encoded_statement("cp1251", "cp1251", "ALTER TABLE счета MODIFY id SERIAL"),
    _alter_names("NOT NULL UNIQUE", ADD),
    _alter_names("NOT NULL UNIQUE", f"{ADD_COLUMN} UNIQUE"),
    _alter_names("PRIMARY KEY", "ADD id SERIAL, ADD code INT UNIQUE"),
    _alter_codes(f"{ADD_COLUMN} UNIQUE, ADD KEY (name)"),
    _alter_codes(f"ADD note INT; ALTER TABLE codes DROP note, {ADD_COLUMN} UNIQUE"),
    _alter_codes(f"DROP INDEX `PRIMARY`, {ADD}, ADD UNIQUE (name)"),
    _alter_codes(f"DROP PRIMARY KEY, {ADD_COLUMN} UNIQUE"),
    _alter_codes(f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD CONSTRAINT pk PRIMARY KEY (`id`)"),
    _alter_codes(f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id, day), ALGORITHM=COPY, LOCK=SHARED"),
    _alter_codes(
        f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id, day) PARTITION BY HASH (day) PARTITIONS 2"
    ),
    _alter_counted("MODIFY id INT, ADD number SERIAL, AUTO_INCREMENT = 1"),
    _alter_counted(f"DROP id, {ADD}"),
    _alter_counted("MODIFY id INT; ALTER TABLE counted ADD number SERIAL"),
    _alter_counted("MODIFY id BIGINT AUTO_INCREMENT, MODIFY serial BIGINT"),
]

PAYMENT_COLUMNS = "id INT, paid_at TIMESTAMP, sent_at TIMESTAMP, créé TIMESTAMP, due_at DATETIME, rate DOUBLE"
DEPENDENT_ELEMENTS = [
    "value DATE AS (DATE(paid_at)) STORED",
    "value DATETIME GENERATED ALWAYS AS (`paid_at`) STORED",
    "value TIMESTAMP AS (due_at) STORED",
    "value DATETIME AS (FROM_UNIXTIME(id)) STORED",
    "value INT AS (HOUR(paid_at)), KEY (id, value)",
    "value INT AS (HOUR(paid_at)), total INT AS (value + 1) STORED",
    "value DATE AS (DATE(créé)) STORED",
    "value TEXT AS (CONCAT('it''s \\\\', paid_at, '')) STORED",
    "KEY ((DATE(paid_at)))",
    "CHECK (due_at > paid_at)",
    "CHECK (paid_at BETWEEN sent_at AND due_at)",
    "value INT AS (ISNULL(NULLIF(HOUR(paid_at), 1))) STORED",
    "value TIMESTAMP CONSTRAINT {table}_limit CHECK (HOUR(value) < 9)",
    "value DECIMAL(20, 10) AS (id / 3) STORED",
    "value DOUBLE AS (rate + ROUND(id / 3.5, 8)) STORED",
    "value DECIMAL(20, 10) AS (CAST(id AS DECIMAL(30, 2)) / 3) STORED",
    "CHECK (id / 3 < 100)",
    "value CHAR(20) AS (MONTHNAME(due_at)) STORED",
    "value CHAR(20) AS (UPPER(DAYNAME(due_at))), KEY (value)",
    "value INT AS (EXTRACT(WEEK FROM due_at)) STORED",
]
INDEPENDENT_ELEMENTS = [
    "CHECK (due_at > paid_at) NOT ENFORCED, CHECK (id > 0)",
    "CHECK (paid_at IS NULL OR sent_at <= paid_at)",
    "value INT AS (HOUR(paid_at)), KEY (paid_at)",
    "value DATE AS (DATE(due_at)) STORED",
    "value INT AS (IF(paid_at IS NOT NULL, 1, NULL)) STORED",
    "value INT AS (IF(ISNULL(paid_at), 1, NULL)) STORED",
    "CHECK (paid_at BETWEEN sent_at AND créé)",
    "value CHAR(20) AS (DATE_FORMAT(due_at, '%M')) STORED",
    "value INT AS (WEEK(due_at, 3) + EXTRACT(DAY FROM due_at)) STORED",
    "value INT DEFAULT (HOUR(paid_at))",
    "value TEXT AS (CONCAT('it''s 1/2 `paid_at`', id, '/')) STORED",
    "value DECIMAL(20, 2) AS (id * 0.01 + id DIV 3) STORED",
    "value DECIMAL(20, 10) AS (CAST(id AS DECIMAL(65, 30)) / 3) STORED",
    "value DOUBLE AS (rate * id / 2 / 3 + id / (rate + 1) + id / 1.5e0 + SQRT(id) / 2) STORED",
]
