import pytest

from tests.support.old_release import OldRelease


@pytest.fixture(scope="session")
def old_release(tmp_path_factory):
    return OldRelease(tmp_path_factory.mktemp("release"))
