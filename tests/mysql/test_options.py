import pytest

from ackctl.engines.mysql.configuration.options import SMALL_FOOTPRINT_OPTIONS, validate_mysql_options


@pytest.mark.parametrize(
    "name",
    [
        "sync_binlog",
        "Sync-Binlog",
        "loose-rpl_semi_sync_source_timeout",
        "rpl_semi_sync_master_enabled",
        "skip-log-bin",
        "loose_disable_log_slave_updates",
        "skip_slave_start",
        "skip-grant-tables",
        "skip_networking",
        "replicate-ignore-db",
        "slave_skip_errors",
        "relay_log_recovery",
        "cache.sync_binlog",
        "datadir",
        "init_file",
        "plugin-innodb-force-recovery",
        "loose_plugin_innodb_read_only",
        "mysqlx",
        "loose-enable-plugin-mysqlx",
        "performance_schema_max_thread_instances",
    ],
)
def test_option_that_breaks_a_guarantee_is_rejected_by_name(name):
    with pytest.raises(ValueError, match=f"mysql.options.{name} cannot be set: "):
        validate_mysql_options({name: "1"})


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"max_connections": "1\nsync_binlog=0"}, "control character"),
        ({"sync_binlog=0 #": "1"}, "has the name"),
        ({"!include /etc/my.cnf": ""}, "has the name"),
        ({"innodb-flush-method": "nosync"}, "could lose commits"),
        ({"loose_innodb_flush_method": "3"}, "could lose commits"),
        ({"ssl-cert": "/etc/server.pem"}, "lacks ssl_ca, ssl_key"),
    ],
)
def test_malformed_options_are_rejected(options, message):
    with pytest.raises(ValueError, match=message):
        validate_mysql_options(options)


def test_tuning_options_are_accepted():
    tuning_options = {"replica_parallel_workers": "8", "skip-name-resolve": "OFF", "sql_mode": ""}
    tuning_options |= {"innodb_flush_method": "o_direct", "plugin_load_add": "auth_socket.so"}
    tls_options = {"ssl_ca": "/ca.pem", "ssl_cert": "/server.pem", "ssl_key": "/server.key"}
    validate_mysql_options(SMALL_FOOTPRINT_OPTIONS | tuning_options | tls_options)
