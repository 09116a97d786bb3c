"""Findings about a server's process and X Protocol clients, which need no running server."""

import pytest
from msgspec.structs import replace

from ackctl.engines.mysql.configuration.imported import Account
from ackctl.engines.mysql.takeover.checks import check_server
from ackctl.engines.mysql.takeover.messages import AccountFacts, ServerFacts
from ackctl.engines.mysql.takeover.options import get_cluster_options
from ackctl.protocol.gtid import EMPTY_GTID_SET

LOGIN = Account("admin", "localhost")
VARIABLES = {"version": "8.4.8", "relay_log_recovery": "OFF", "ssl_cert": "server-cert.pem", "ssl_ca": ""}
ENFORCED_FORMAT = "caching_sha2_password_enforce_storage_format"
SAFE_FACTS = ServerFacts(
    address="db-01:3306",
    variables=VARIABLES,
    configured_names=frozenset(),
    runtime_names=frozenset(),
    command_line_names=frozenset({"defaults_file", "log_bin"}),
    option_files=("/etc/my.cnf",),
    held_set=EMPTY_GTID_SET,
    channels=(),
    dump_threads=(),
    accounts=(AccountFacts(LOGIN, frozenset({"SUPER", "GRANT OPTION"})),),
    login=LOGIN,
    filters=(),
    option_plugins=(),
    uncloned_tables=(),
    x_session_count=0,
    host_problems=(),
)


@pytest.mark.parametrize(
    ("changes", "expected_findings"),
    [
        ({}, []),
        ({"option_files": ()}, [("blocker", "option_file")]),
        ({"command_line_names": frozenset({"read_only"})}, [("blocker", "command_line")]),
        ({"option_plugins": ("audit_log.so",)}, [("blocker", "plugin")]),
        ({"host_problems": ("the error log is not a file",)}, [("blocker", "host")]),
        ({"accounts": (AccountFacts(LOGIN, frozenset({"SUPER"})),)}, [("blocker", "login")]),
        ({"option_lines": (("datadir", "/data"), ("default_time_zone", "+02:00"))}, []),
        ({"option_lines": (("init_file", "/etc/start.sql"),)}, [("blocker", "options")]),
        (
            {"option_lines": tuple(("performance_schema_instrument", value) for value in ("a=ON", "b=ON"))},
            [("blocker", "options")],
        ),
        ({"option_lines": (("replica_net_timeout", "60"),)}, [("corrected", "options")]),
        ({"option_lines": (("gtid_mode", "on"), ("log_slave_updates", "1"), ("sync_binlog", "1"))}, []),
        ({"option_lines": (("sync_binlog", "1"), ("sync_binlog", "0"))}, [("corrected", "options")]),
        ({"option_lines": (("skip_log_replica_updates", "ON"),)}, [("corrected", "options")]),
        ({"option_lines": (("tmpdir", "/scratch"),)}, [("warning", "options")]),
        ({"x_session_count": 1}, [("blocker", "x_protocol")]),
        ({"variables": VARIABLES | {"mysqlx_port": "33060"}}, [("warning", "x_protocol")]),
        ({"variables": VARIABLES | {"version": "8.0.40"}}, [("blocker", "version")]),
        ({"variables": VARIABLES | {"rpl_semi_sync_master_enabled": "ON"}}, [("blocker", "plugin")]),
        ({"variables": VARIABLES | {"ssl_cert": "/etc/tls/db.pem"}}, [("blocker", "tls")]),
        ({"variables": VARIABLES | {"ssl_cipher": "ECDHE-RSA-AES256-GCM-SHA384"}}, [("blocker", "tls")]),
        ({"variables": VARIABLES | {"ssl_cipher": "ECDHE-ECDSA-AES256-GCM-SHA384"}}, []),
        ({"variables": VARIABLES | {"performance_schema": "OFF"}}, [("blocker", "performance_schema")]),
        ({"variables": VARIABLES | {ENFORCED_FORMAT: "ON"}}, [("blocker", ENFORCED_FORMAT)]),
        ({"variables": VARIABLES | {"socket": "/run/mysqld/s.sock"}}, [("warning", "runtime_directory")]),
    ],
)
def test_server_findings(changes, expected_findings):
    findings = check_server("db-01", replace(SAFE_FACTS, **changes), ())
    assert [(finding.severity, finding.code) for finding in findings] == [
        *expected_findings,
        ("warning", "admin_account"),
    ]


def test_root_needs_a_confirmation_unless_it_is_the_login():
    root = AccountFacts(Account("root", "localhost"), frozenset({"SUPER", "GRANT OPTION"}))
    facts = replace(SAFE_FACTS, accounts=(*SAFE_FACTS.accounts, root))

    def list_codes(facts, *admin_accounts):
        return [item.code for item in check_server("db-01", facts, admin_accounts) if "root@" in item.message]

    assert list_codes(facts) == ["gate_bypass"]
    assert list_codes(facts, "root@localhost") == ["admin_account"]
    assert list_codes(replace(facts, login=root.account)) == ["admin_account"]


def test_key_administrator_needs_a_confirmation_if_the_server_has_a_keyring_file():
    account = AccountFacts(Account("keys", "%"), frozenset({"ENCRYPTION_KEY_ADMIN"}))
    for has_keyring_file, admin_accounts, expected_severities in (
        (False, (), []),
        (True, (), ["blocker"]),
        (True, (str(account.account),), ["warning"]),
    ):
        facts = replace(SAFE_FACTS, accounts=(account,), has_keyring_file=has_keyring_file)
        findings = check_server("db-01", facts, admin_accounts)
        assert [item.severity for item in findings if item.code == "key_rotation"] == expected_severities


def test_variable_without_a_startup_option_is_not_carried_over():
    variables = VARIABLES | {"character_set_client": "latin1", "time_zone": "+02:00"}
    names = frozenset({"character_set_client", "time_zone"})
    options = get_cluster_options(
        replace(SAFE_FACTS, variables=variables, configured_names=names, runtime_names=names)
    )
    assert options == {"default_time_zone": "+02:00"}
