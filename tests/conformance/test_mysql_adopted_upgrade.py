"""The program and the plugins with which an adopted server starts during an upgrade of MySQL."""

import shutil
from pathlib import Path

import msgspec
import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.configuration.imported import IMPORT_FILE_NAME, ImportedServer, load_imported_server
from ackctl.engines.mysql.takeover.directory import _follows_mysqld_path
from ackctl.lab.tools import install_package
from tests.support.engine_cluster import EngineCluster, get_result
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql


@pytest.fixture
async def old_cluster(tmp_path):
    """An encrypted first copy must not become the shared template."""
    program = install_package("mysql-8.4") / "bin" / "mysqld"
    async with EngineCluster(tmp_path, program, tmp_path / "template") as cluster:
        yield cluster


def adopt_member(member, program, **options):
    server = ImportedServer(
        program=str(program),
        options={name: str(value) for name, value in options.items()},
        option_files=(),
        locked_accounts=frozenset(),
        error_log_offset=0,
        is_managed=True,
    )
    (member.context.runtime_directory / IMPORT_FILE_NAME).write_bytes(msgspec.json.encode(server))
    member.engine = member.engine_class(member.context)


@pytest.mark.parametrize("is_encrypted", [False, True])
async def test_crashed_release_recovers_with_its_own_plugins(old_cluster, is_encrypted):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=is_encrypted)
    (member,) = await old_cluster.start_copies(1, settings=settings)
    await member.engine.stop()
    prefix = install_package("mysql-9")
    adopt_member(member, prefix / "bin/mysqld", basedir=prefix, plugin_dir=prefix / "lib/plugin")

    await member.engine.start()
    await get_result(member.engine.wait_for_exit())
    assert "Aborting" not in (member.context.runtime_directory / "error.log").read_text()
    await member.start_process()
    assert (await member.engine.read_status()).engine_version.startswith("9.")


async def test_server_of_a_released_instance_gets_the_plugins_of_its_new_program(old_cluster, tmp_path):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=True)
    (member,) = await old_cluster.start_copies(1, settings=settings)
    await member.shut_down_process()
    await member.engine.stop()
    former_directory = tmp_path / "released/run/installation"
    shutil.copytree(member.context.runtime_directory / "installation", former_directory, symlinks=True)
    (program := former_directory / "bin/mysqld").unlink()
    program.symlink_to(install_package("mysql-9") / "bin/mysqld")
    (former_directory / "plugin/user_library.so").write_text("library")
    adopt_member(member, program, plugin_dir=former_directory / "plugin")

    await member.start_process()
    assert (await member.engine.read_status()).engine_version.startswith("9.")
    assert Path(await member.execute_as_root("SELECT @@plugin_dir"), "user_library.so").is_file()


UNIMPORTED_KEYS = mark_known_issue("only the new program's manifest locates the keys", raises=EngineError)


@pytest.mark.parametrize("has_restarted", [True, pytest.param(False, marks=UNIMPORTED_KEYS)])
async def test_server_of_a_released_instance_recovers_before_its_upgrade(
    old_cluster, tmp_path, has_restarted
):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=True)
    (member,) = await old_cluster.start_copies(1, settings=settings)
    await member.engine.stop()
    own_directory = member.context.runtime_directory / "installation"
    former_directory = tmp_path / "released/run/installation"
    shutil.copytree(own_directory, former_directory, symlinks=True)
    if not has_restarted:
        shutil.rmtree(own_directory)
    (program := former_directory / "bin/mysqld").unlink()
    program.symlink_to(install_package("mysql-9") / "bin/mysqld")
    adopt_member(member, program, plugin_dir=former_directory / "plugin")

    await member.engine.start()
    await get_result(member.engine.wait_for_exit())
    assert "Aborting" not in (member.context.runtime_directory / "error.log").read_text()
    await member.start_process()
    assert (await member.engine.read_status()).engine_version.startswith("9.")


async def test_link_that_an_earlier_adoption_resolved_is_restored(old_cluster, tmp_path):
    (member,) = await old_cluster.start_copies(1)
    target = member.engine.find_process().exe()
    await member.engine.stop()
    (tmp_path / "link").symlink_to(install_package("mysql-8.4"))
    adopt_member(member, program := tmp_path / "link/bin/mysqld")
    await member.start_process()
    await member.engine.disconnect()

    adopt_member(member, target)
    await member.engine.connect()
    assert load_imported_server(member.context.runtime_directory).program == str(program)


async def test_only_a_server_that_an_agent_created_follows_mysqld_path(old_cluster):
    (member,) = await old_cluster.start_copies(1)
    context, program = member.context, member.engine.find_process().exe()
    variables = {"init_file": await member.execute_as_root("SELECT @@init_file")}
    assert _follows_mysqld_path(context, program, variables)
    assert not _follows_mysqld_path(context, program, {"init_file": ""})
    assert not _follows_mysqld_path(context, "/opt/mysql/bin/mysqld", variables)
    await member.engine.stop()
    adopt_member(member, program)
    assert not _follows_mysqld_path(context, program, variables)
