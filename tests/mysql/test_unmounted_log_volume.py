"""A new instance whose log volume is not mounted yet."""

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.log_volumes import find_volume_error, load_layout
from ackctl.engines.mysql.server import log_directories
from tests.mysql.test_log_directories import create_instance
from tests.support.known_issues import mark_known_issue


@pytest.fixture(autouse=True)
def fstab_path(tmp_path, monkeypatch):
    (tmp_path / "volume/logs").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "volume")
    monkeypatch.setattr(log_directories, "FSTAB_PATH", tmp_path / "fstab", raising=False)
    return tmp_path / "fstab"


@pytest.mark.parametrize("mount_point", ["volume", "volume/logs/", "link"])
@pytest.mark.parametrize("directory", ["volume/logs", "link/logs"])
def test_directory_of_an_unmounted_fstab_entry_is_refused(tmp_path, fstab_path, mount_point, directory):
    fstab_path.write_text(f"LABEL=logs\t{tmp_path}/{mount_point}  xfs nofail 0 2\n")
    with pytest.raises(EngineError, match="is not mounted"):
        create_instance(tmp_path, log_bin=f"{tmp_path}/{directory}/binlog")
    assert not any((tmp_path / "volume/logs").iterdir())


def test_other_fstab_entries_do_not_matter(tmp_path, fstab_path):
    mount_point = next(path for path in tmp_path.parents if path.is_mount())
    fstab_path.write_text(
        f"\n #LABEL=old {tmp_path}/volume xfs\nLABEL=other {tmp_path}/vol xfs\n/swapfile none swap\n"
        f"LABEL=root / xfs\nLABEL=mounted {mount_point} xfs\n"
    )
    context = create_instance(tmp_path, log_bin=f"{tmp_path}/volume/binlog")
    (directory,) = load_layout(context.runtime_directory).directories
    assert directory.is_dir() and directory.parent == tmp_path / "volume"


@mark_known_issue("a mount point that fstab omits looks like any other directory")
def test_later_mount_without_an_fstab_entry_hides_no_logs(tmp_path):
    try:
        context = create_instance(tmp_path, log_bin=f"{tmp_path}/volume/binlog")
    except EngineError:
        return
    (tmp_path / "volume").rename(tmp_path / "hidden")
    (tmp_path / "volume").mkdir()
    assert find_volume_error(context) is None
