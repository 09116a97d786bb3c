"""Tables just outside the allow list of batches get the result of MySQL's applier."""

import pytest

from ackctl.engines.mysql.batches import runner
from tests.support.batches import (
    advance_batches,
    attach_replicas,
    commit_in_batches,
    commit_scripts,
    finish_catch_up,
    read_contents,
    start_backlog,
)

pytestmark = pytest.mark.mysql

SCHEMA = """
    USE app; SET sql_generate_invisible_primary_key = ON;
    CREATE TABLE postings (account BIGINT, amount BIGINT, KEY ((ABS(amount))));
    CREATE TABLE generated_key (account BIGINT, amount BIGINT);
    SET sql_generate_invisible_primary_key = OFF;
    CREATE TABLE invoices (id INT PRIMARY KEY, note TEXT, FULLTEXT (note));
    CREATE TABLE sections (name VARCHAR(30) PRIMARY KEY);
    CREATE TABLE categories (name VARCHAR(30) PRIMARY KEY,
        FOREIGN KEY (name) REFERENCES sections (name) ON DELETE CASCADE);
    CREATE TABLE articles (id INT PRIMARY KEY, category VARCHAR(30), FULLTEXT (category),
        FOREIGN KEY (category) REFERENCES categories (name) ON DELETE SET NULL);
    INSERT INTO sections VALUES ('books'); INSERT INTO categories VALUES ('books');
    INSERT INTO articles VALUES (1, 'books');
    CREATE TABLE functional (id INT PRIMARY KEY, amount INT, KEY ((amount + 1)));
    CREATE TABLE tagged (id INT PRIMARY KEY, tags JSON, KEY ((CAST(tags AS UNSIGNED ARRAY))));
    CREATE TABLE areas (id INT PRIMARY KEY, area GEOMETRY NOT NULL SRID 0, SPATIAL KEY (area));
    CREATE TABLE points (id INT PRIMARY KEY, value /*!90000 VECTOR(2), unused */ POINT);
    CREATE TABLE localized (paid_at DATETIME, month_name CHAR(20) AS (DATE_FORMAT(paid_at, '%M')) STORED);
    CREATE TABLE halves (id INT PRIMARY KEY, half INT AS (id DIV 2) VIRTUAL, KEY (half));
    CREATE TABLE redundant_rows (id INT PRIMARY KEY) ROW_FORMAT = REDUNDANT
"""
SCRIPTS = [
    "INSERT INTO postings VALUES (1000, -1)",
    "INSERT INTO generated_key VALUES (1000, -1)",
    "INSERT INTO invoices VALUES (1, 'refund'); UPDATE invoices SET id = -1",
    "DELETE FROM sections",
    "INSERT INTO functional VALUES (1, 2); UPDATE functional SET amount = 3",
    "INSERT INTO tagged VALUES (1, '[1, 2]'); UPDATE tagged SET tags = '[2, 3]'",
    "INSERT INTO areas VALUES (1, POINT(1, 1)); UPDATE areas SET id = -1",
    "INSERT INTO points (id) VALUES (1)",
    "SET lc_time_names = de_DE; INSERT INTO localized (paid_at) VALUES (FROM_UNIXTIME(1e6))",
    "INSERT INTO halves (id) VALUES (4); UPDATE halves SET id = 8",
    "INSERT INTO redundant_rows VALUES (1)",
    "INSERT INTO mysql.time_zone_leap_second VALUES (1, 1)",
]
INDEX_LOOKUPS = [
    "app.invoices WHERE MATCH (note) AGAINST ('refund')",
    "app.functional WHERE amount + 1 = 4",
    "app.tagged WHERE 3 MEMBER OF (tags)",
    "app.areas FORCE INDEX (area) WHERE MBRCONTAINS(ST_BUFFER(POINT(1, 1), 1), area)",
]


async def test_other_table_shapes_are_left_to_the_native_applier(series_cluster, monkeypatch):
    monkeypatch.setattr(runner, "MIN_RETRY_DELAY", 0.0)
    primary, native, batched = await attach_replicas(series_cluster, SCHEMA)
    for replica in (native, batched):
        await replica.execute_as_root("SET GLOBAL show_gipk_in_create_table_and_information_schema = OFF")
    plain_script = "REPLACE INTO items VALUES ('key', UUID())"
    for script in SCRIPTS:
        await start_backlog(primary, batched)
        await commit_in_batches(primary, batched, [plain_script])
        logged_set = await commit_scripts(primary, [script, plain_script])
        await advance_batches(
            batched,
            lambda status, expected=logged_set: status.is_applier_ordered or expected <= status.applied_set,
        )
        status = await finish_catch_up(primary, batched)
        await native.wait_until_applied(primary)
        assert await read_contents(batched) == await read_contents(native), script
        assert not logged_set & status.purged_set, script
    source_contents, contents = await read_contents(primary), await read_contents(batched)
    for name, (rows, *_) in source_contents.items():
        assert contents[name][0] == rows, name
    for lookup in INDEX_LOOKUPS:
        assert await batched.execute_as_root(f"SELECT COUNT(*) FROM {lookup}") == 1, lookup
