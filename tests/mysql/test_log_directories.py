"""The paths of the logs, their directories and their stamps, without a server."""

import shutil

import pytest

from ackctl.config.fleet_file import parse_fleet_file
from ackctl.config.mysql_options import validate_mysql_options
from ackctl.config.spec import MysqlSettings
from ackctl.engines import log_volumes
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.log_volumes import DATA_STAMP_NAME, find_volume_error, load_layout, renew_stamps
from ackctl.engines.mysql.configuration.files import get_log_paths
from ackctl.engines.mysql.server.log_directories import create_log_directories
from tests.support.fleet_files import format_fleet_file


def create_instance(tmp_path, name="pay-1", **options):
    directory = tmp_path / "instances" / name
    context = InstanceContext(
        cluster="pay",
        instance=name,
        data_directory=directory / "data",
        runtime_directory=directory / "run",
        bind_host="127.0.0.1",
        port=1,
        settings=MysqlSettings(options=options),
        cluster_secret="secret",
    )
    context.data_directory.mkdir(parents=True)
    create_log_directories(context)
    return context


@pytest.fixture
def context(tmp_path):
    return create_instance(tmp_path, log_bin=f"{tmp_path}/binlog", innodb_log_group_home_dir="../redo")


@pytest.mark.parametrize(
    "value",
    [
        "",
        "ON",
        "/binlog",
        "/logs/",
        "/logs/../etc/binlog",
        "/a b/binlog",
        "logs/binlog",
        "../binlog",
        "relay",
        "../../pay-2/data/binlog",
        "../run/binlog",
        "../data/binlog",
        "/logs/bin*",
        f"/{'a' * 200}/binlog",
    ],
)
def test_bad_log_path_is_rejected(value):
    with pytest.raises(ValueError, match="log_bin"):
        validate_mysql_options({"log-bin": value})


@pytest.mark.parametrize(
    ("name", "value"),
    [("binlog_encryption", "ON"), ("log_bin", "../logs/binlog"), ("innodb_log_group_home_dir", "../logs")],
)
def test_fleet_file_may_encrypt_the_logs_and_move_them(name, value):
    text = format_fleet_file(engine="mysql", mysql={"options": {name: value}})
    (spec,) = parse_fleet_file(text.encode()).clusters.values()
    assert spec.mysql.get_server_options()[name] == value


def test_base_name_without_a_directory_stays_in_the_data_directory(tmp_path):
    context = create_instance(tmp_path, log_bin="mysql-bin.log", innodb_log_group_home_dir="./")
    assert get_log_paths(context)["log_bin"] == "mysql-bin"
    assert not load_layout(context.runtime_directory).directories and not find_volume_error(context)


def test_missing_directory_is_not_created(tmp_path):
    with pytest.raises(EngineError, match="create or mount it"):
        create_instance(tmp_path, log_bin=f"{tmp_path}/absent/binlog")
    assert not (tmp_path / "absent").exists()


def test_directory_of_another_instance_is_refused(tmp_path, context):
    (tmp_path / "link").symlink_to(context.data_directory)
    directories = (tmp_path / "link", *load_layout(context.runtime_directory).directories)
    for index, directory in enumerate(directories):
        with pytest.raises(EngineError, match="among the files of an instance"):
            create_instance(tmp_path, f"other-{index}", log_bin=f"{directory}/binlog")


def test_existing_directory_never_becomes_an_instances_own(tmp_path):
    (directory := tmp_path / "instances/pay-1/logs").mkdir(parents=True)
    with pytest.raises(EngineError, match="it exists"):
        create_instance(tmp_path, log_bin="../logs/binlog")
    assert not load_layout(directory.with_name("run")).directories


def test_only_absent_files_on_another_volume_may_be_unmounted(tmp_path, context):
    log_directory = load_layout(context.runtime_directory).directories[0]
    assert not log_volumes.may_be_unmounted(context)
    log_directory.rename(tmp_path / "detached")
    assert log_volumes.may_be_unmounted(context)
    log_directory.mkdir()
    assert not log_volumes.may_be_unmounted(context)
    (tmp_path / "detached").replace(log_directory)

    (context.data_directory / DATA_STAMP_NAME).write_text("other")
    assert not log_volumes.may_be_unmounted(context)
    shutil.rmtree(context.data_directory)
    assert not log_volumes.may_be_unmounted(context)

    context.data_directory.symlink_to(tmp_path / "imported")
    assert log_volumes.may_be_unmounted(context)
    (tmp_path / "imported").mkdir()
    assert log_volumes.may_be_unmounted(context)


def test_data_without_its_layout_is_no_copy(context):
    log_volumes.get_layout_path(context.runtime_directory).unlink()
    assert "does not name" in find_volume_error(context)


@pytest.mark.parametrize("write_counts", [(first, second) for first in range(4) for second in range(4)])
def test_interrupted_renewals_leave_a_match(context, monkeypatch, write_counts):
    write_file = log_volumes.write_private_file

    def write_until_crash(*arguments, **options):
        if not next(remaining_writes, False):
            raise OSError("crash")
        write_file(*arguments, **options)

    monkeypatch.setattr(log_volumes, "write_private_file", write_until_crash)
    for write_count in write_counts:
        remaining_writes = iter([True] * write_count)
        with pytest.raises(OSError, match="crash"):
            renew_stamps(context)
        assert find_volume_error(context) is None


@pytest.mark.parametrize("index", range(3))
def test_rollback_of_one_directory_stays_a_mismatch_until_it_is_undone(tmp_path, context, index):
    directory = (context.data_directory, *load_layout(context.runtime_directory).directories)[index]
    (path,) = directory.glob(f"{DATA_STAMP_NAME}*")
    shutil.copy(path, tmp_path / "old")
    renew_stamps(context)
    path.rename(tmp_path / "new")
    shutil.copy(tmp_path / "old", path)
    renew_stamps(context)
    assert "different moments" in find_volume_error(context)
    (tmp_path / "new").rename(path)
    assert find_volume_error(context) is None
