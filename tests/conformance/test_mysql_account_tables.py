"""The comparison of accounts, which a copy needs after a crash that may have rolled back one volume."""

import pytest

from ackctl.engines.mysql.verification.accounts import ACCOUNT_TABLES
from ackctl.protocol.verification import VerificationState
from tests.conformance.test_mysql_row_hasher import change_copy, get_differences, start_copies
from tests.support.comparisons import compare_copies

pytestmark = pytest.mark.mysql

ACCOUNTS = """
    CREATE TABLE app.t (id INT PRIMARY KEY); CREATE PROCEDURE app.p() DO 0; CREATE ROLE reader;
    CREATE USER clerk IDENTIFIED BY 'First-pass-1', other IDENTIFIED BY RANDOM PASSWORD PASSWORD HISTORY 3;
    ALTER USER clerk IDENTIFIED BY 'Second-pass-2' RETAIN CURRENT PASSWORD;
    GRANT SHOW_ROUTINE ON *.* TO clerk; GRANT SELECT ON app.* TO clerk;
    GRANT DELETE, UPDATE (id) ON app.t TO clerk; GRANT EXECUTE ON PROCEDURE app.p TO clerk;
    GRANT PROXY ON other TO clerk; GRANT reader TO clerk; SET DEFAULT ROLE reader TO clerk
"""


async def test_replicated_accounts_are_equal_and_each_table_is_compared(series_cluster, monkeypatch):
    monkeypatch.setattr("ackctl.agent.verification.checkpoint.MAX_DIFFERENCE_COUNT", 100)
    primary, replica = await start_copies(series_cluster)
    await primary.execute_as_root(ACCOUNTS)
    report = await compare_copies(replica, primary, primary, includes_accounts=True)
    assert report.state is VerificationState.EQUAL, report

    await change_copy(replica, primary, "DROP USER clerk")
    assert (await compare_copies(replica, primary, primary)).state is VerificationState.EQUAL
    report = await compare_copies(replica, primary, primary, includes_accounts=True)
    assert get_differences(report).keys() == {table.full_name for table in ACCOUNT_TABLES}
    assert get_differences(await compare_copies(replica, primary, primary, "mysql.db")).keys() == {"mysql.db"}
