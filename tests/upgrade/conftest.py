import pytest

from tests.support.old_release import RELEASE_COMMITS, OldRelease


@pytest.fixture(scope="session")
def old_release(request, tmp_path_factory):
    """The last release, unless the test's parameter names a format version."""
    return OldRelease(tmp_path_factory.mktemp("release"), getattr(request, "param", max(RELEASE_COMMITS)))
