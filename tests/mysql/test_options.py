import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS, validate_mysql_options
from ackctl.config.spec import ClusterSpec, MysqlSettings
from ackctl.config.validation import ValidationError, validate_cluster, validate_fleet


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


@pytest.mark.parametrize(
    "options",
    [
        {"loose_ssl_cert": "/server.pem", "loose-ssl-key": "/server.key"},
        {"ssl_ca": "ca.pem", "ssl_cert": "/server.pem", "ssl_key": "/server.key"},
        {"ssl_cipher": "ECDHE-RSA-AES256-GCM-SHA384", "loose_tls_version": "TLSv1.2"},
        {"tls_version": ""},
        {"tls_ciphersuites": ""},
        {"performance_schema_instrument": "wait/%=OFF"},
        {"performance-schema-instrument": "%=counted"},
        {"performance_schema_consumer_thread_instrumentation": "OFF"},
        {"performance_schema_max_metadata_locks": "0"},
        {"performance_schema_events_statements_history_size": "0"},
        {"innodb_temp_tablespaces_dir": "/mnt/temp"},
        {"innodb_temp_data_file_path": "../../../ibtmp1:12M:autoextend"},
        {"innodb_validate_tablespace_paths": "OFF"},
        {"innodb_log_writer_threads": "OFF"},
        {"loose-skip-innodb-log-writer-threads": ""},
        {"max_prepared_stmt_count": "0"},
        {"protocol_compression_algorithms": "zstd"},
        {"thread_handling": "no-threads"},
        {"tc_heuristic_recover": "ROLLBACK"},
        {"loose_caching_sha2_password_enforce_storage_format": "ON"},
        {"loose_time_zone": "+02:00"},
        {"loose-character-set-client": "latin1"},
        {"loose_keyring_operations": "OFF"},
    ],
)
def test_value_is_refused_unless_it_is_stored_already(options):
    spec = ClusterSpec(engine="mysql", replicas=2, ack_count=1, ack_floor=1, mysql=MysqlSettings(options))
    with pytest.raises(ValidationError, match=next(iter(options))):
        validate_fleet({}, {"payments": spec})
    validate_cluster("payments", spec)


@pytest.mark.parametrize(
    "options",
    [
        {"ssl_cipher": "ECDHE-ECDSA-AES256-GCM-SHA384", "tls_version": "TLSv1.2"},
        {"ssl_cipher": "ECDHE-RSA-AES256-GCM-SHA384"},
        {"performance_schema_instrument": "memory/%=OFF"},
        {"performance_schema_instrument": "%=ON", "performance_schema_max_metadata_locks": "-1"},
        {"innodb_temp_data_file_path": "ibtmp1:12M:autoextend:max:5G"},
        {"protocol_compression_algorithms": "zstd,uncompressed"},
        {"caching_sha2_password_enforce_storage_format": "OFF", "default_time_zone": "+02:00"},
    ],
)
def test_harmless_value_is_accepted(options):
    validate_mysql_options(options)
