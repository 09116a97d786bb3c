import shutil

import pytest

from ackctl.agent import log_continuity
from ackctl.agent.log_continuity import continue_log


@pytest.fixture
def data_directory(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data"


def test_restarts_on_the_same_files_continue_the_log(data_directory):
    continuity = None
    for incarnation in "abc":
        continuity = continue_log(continuity, incarnation, data_directory)
    assert continuity.predecessors == ("a", "b")


def test_restored_copy_does_not_continue_the_log(data_directory, tmp_path):
    continuity = continue_log(None, "a", data_directory)
    shutil.copytree(data_directory.rename(tmp_path / "backup"), data_directory)
    assert continue_log(continuity, "b", data_directory).predecessors == ()


def test_reboot_does_not_continue_the_log(data_directory, tmp_path, monkeypatch):
    continuity = continue_log(None, "a", data_directory)
    (tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(log_continuity, "BOOT_ID_PATH", tmp_path / "boot_id")
    assert continue_log(continuity, "b", data_directory).predecessors == ()
