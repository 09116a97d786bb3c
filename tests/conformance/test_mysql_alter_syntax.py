"""Comments, quotes, sql_mode and character sets neither hide a renumbering nor cause a needless rebuild."""

import pytest

from ackctl.engines.mysql.connection.redaction import format_statement
from tests.conformance.test_mysql_harmless_alter import has_new_mark  # noqa: F401
from tests.support.known_issues import mark_known_issue

ALTER = "ALTER TABLE keyless"
ADD = "ADD number INT AUTO_INCREMENT PRIMARY KEY"
ATTRIBUTES = "AUTO_INCREMENT PRIMARY KEY"
WIDEN = "ALTER TABLE keyed DROP PRIMARY KEY, MODIFY id SERIAL, MODIFY day BIGINT, ADD PRIMARY KEY (id)"
NATURAL_KEY = (
    "CREATE TABLE codes (code INT PRIMARY KEY, day INT NOT NULL); INSERT INTO codes VALUES (1, 1), (2, 1); "
    "ALTER TABLE codes DROP PRIMARY KEY, ADD id INT AUTO_INCREMENT"
)


def format_encoded_migration(character_set, encoding, migration):
    """The connector can send only UTF-8."""
    return f"SET NAMES {character_set}" + "".join(
        f"; SET @text = _{character_set} x'{statement.encode(encoding).hex()}'; "
        "PREPARE migration FROM @text; EXECUTE migration"
        for statement in migration.split("; ")
    )


RENUMBERING_MIGRATIONS = [
    f"--\n-- Add an ID\n--\n{ALTER} {ADD}",
    f"{ALTER} --\n{ADD}",
    f"{ALTER} --\x01 it's\n{ADD} COMMENT ''",
    f"ALTER#\nTABLE keyless {ADD}",
    f"ALTER/**/TABLE keyless {ADD}",
    f"/*!50000 ALTER*/ TABLE keyless /*!99999 it's /* skipped */ */ {ADD} COMMENT ''",
    f"{ALTER} ADD total INT DEFAULT (2*/* it's */3--1), {ADD} COMMENT '', ALGORITHM = COPY",
    f"{ALTER} ADD number INT SERIAL DEFAULT VALUE",
    f'{ALTER} ADD number INT COMMENT "internal, opaque" {ATTRIBUTES}',
    f'{ALTER} ADD note INT COMMENT "a\\" #", {ADD}',
    f'{ALTER} ADD note INT COMMENT "", {ADD} COMMENT "DROP PRIMARY KEY"',
    f"{ALTER} ADD `drop primary key` INT, {ADD}",
    f"{ALTER} ADD number INT COLLATE `binary` {ATTRIBUTES}",
    f"{ALTER} ADD (total INT DEFAULT (ABS(ABS(1))), number INT {ATTRIBUTES}), ALGORITHM = COPY",
    f'{ALTER} MODIFY id INT COMMENT "a, b" {ATTRIBUTES}',
    f"RENAME TABLE keyless TO in€; ALTER TABLE in€ ADD n€ INT {ATTRIBUTES}",
    f"SET sql_mode = NO_BACKSLASH_ESCAPES; {ALTER} ADD note INT COMMENT 'C:\\', {ADD} COMMENT ''",
    f'SET sql_mode = ANSI_QUOTES; RENAME TABLE keyless TO "a""`\\"; ALTER TABLE "a""`\\" {ADD}',
    f"{NATURAL_KEY}, ADD PRIMARY KEY (day, id), ADD KEY (id); ALTER TABLE codes DROP`day`",
    f"{NATURAL_KEY}, ADD UNIQUE code (code), ADD UNIQUE (id); DROP INDEX code ON codes",
    f'{NATURAL_KEY}, ADD PRIMARY KEY (id, day) COMMENT "ALGORITHM = COPY"',
    f"{NATURAL_KEY}, ADD PRIMARY KEY (id, day), ALGORITHM = COPY, ALGORITHM = INPLACE",
    f"{ALTER} ADD n INT AUTO_INCREMENT KEY, ALGORITHM = COPY; {ALTER} DROP PRIMARY KEY, ADD KEY (n)",
    "ALTER TABLE nullable ADD CONSTRAINT pk PRIMARY KEY (id), ALGORITHM = COPY",
]
HARMLESS_MIGRATIONS = [
    f"ALTER TABLE keyed ADD note INT AFTER id; {WIDEN}",
    f"ALTER TABLE keyed ADD note INT, ADD FOREIGN KEY (note) REFERENCES t (id); {WIDEN}",
    f"{NATURAL_KEY} PRIMARY KEY".replace("DROP PRIMARY KEY", "DROP INDEX `PRIMARY`"),
    f"{NATURAL_KEY}, ADD PRIMARY KEY (id, day) PARTITION BY HASH (day) PARTITIONS 2",
    f"{ALTER} ADD note INT -- , {ADD}\n/* , {ADD} */ /*!99999 , {ADD} */ # , {ADD}",
    f'{ALTER} ADD note INT COMMENT "no AUTO_INCREMENT"',
    f"{ALTER} ADD auto_increment INT, ADD serial INT AFTER auto_increment, ADD `id serial` INT",
    '--\n-- Widen\n--\nALTER TABLE t MODIFY `id` BIGINT COMMENT "a, MODIFY b" AUTO_INCREMENT',
    'SET sql_mode = ANSI; ALTER TABLE "t" MODIFY "id" BIGINT AUTO_INCREMENT',
    f"{NATURAL_KEY} PRIMARY KEY; ALTER TABLE codes DROP day",
    f"{NATURAL_KEY}, ADD CONSTRAINT pk PRIMARY KEY (`id`); ALTER TABLE codes DROP day",
    f"{NATURAL_KEY}, ADD PRIMARY KEY (id, day), ALGORITHM=COPY, LOCK=SHARED",
]


@pytest.mark.mysql
async def test_syntax_of_a_migration_does_not_change_its_mark(has_new_mark):  # noqa: F811
    missed = [text for text in RENUMBERING_MIGRATIONS if not await has_new_mark(text)]
    assert (missed, [text for text in HARMLESS_MIGRATIONS if await has_new_mark(text)]) == ([], [])


@pytest.mark.mysql
async def test_statement_is_read_in_the_character_set_of_its_client(has_new_mark):  # noqa: F811
    cases = {
        ("latin1", "cp1252", f"RENAME TABLE keyless TO reçu; ALTER TABLE reçu {ADD}"): True,
        ("latin1", "cp1252", "RENAME TABLE keyed TO reçu; ALTER TABLE reçu MODIFY id SERIAL"): False,
        ("sjis", "shift_jis", f"{ALTER} ADD note INT COMMENT '表', {ADD} COMMENT ''"): True,
        ("cp1251", "cp1251", f"RENAME TABLE keyless TO счета; ALTER TABLE счета {ADD}"): True,
        ("cp1251", "cp1251", "ALTER TABLE keyed MODIFY id SERIAL COMMENT 'счета'"): False,
    }
    assert {case: await has_new_mark(format_encoded_migration(*case)) for case in cases} == cases


@pytest.mark.mysql
@mark_known_issue("the log does not show whether the dropped column was a part of the clustered key")
async def test_added_column_beside_a_dropped_one_marks_no_replica(has_new_mark):  # noqa: F811
    assert not await has_new_mark(f"{NATURAL_KEY} UNIQUE".replace("DROP PRIMARY KEY", "DROP day"))


@pytest.mark.parametrize("statement", ["DO --\n'Alice\nBob'", "DO /*!50000 'Alice */ Bob' */"])
def test_comment_reveals_no_part_of_a_string(statement):
    assert format_statement(statement).rstrip(" ?") == "DO"
