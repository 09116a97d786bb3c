"""The rules of tests/conftest.py, checked on small suites of their own."""

import subprocess
import sys
import textwrap
from pathlib import Path

from ackctl.lab.local.addresses import reserve_host

CHECKOUT = Path(__file__).parents[2]
IMPORTS = """\
import subprocess
import pytest
from tests.support import engine_cluster
from tests.support.known_issues import mark_known_issue
"""


def run_suite(directory, source):
    (directory / "test_example.py").write_text(IMPORTS + textwrap.dedent(source))
    options = ["-p", "tests.conftest", "--asyncio-mode=auto", f"--basetemp={directory / 'temporary'}"]
    command = [sys.executable, "-m", "pytest", *options, directory]
    return subprocess.run(command, cwd=CHECKOUT, capture_output=True, text=True)


def test_only_a_failed_assertion_of_the_test_is_an_expected_failure(tmp_path):
    result = run_suite(
        tmp_path,
        """
        @pytest.fixture
        def broken_fixture():
            assert False

        @mark_known_issue("reason")
        def test_fixture_fails(broken_fixture): ...

        @mark_known_issue("reason")
        async def test_wait_times_out(monkeypatch):
            monkeypatch.setattr(engine_cluster, "TIMEOUT", 0.01)
            await engine_cluster.wait_until(lambda: engine_cluster.asyncio.sleep(0))

        @mark_known_issue("reason")
        def test_assertion_fails():
            assert False
        """,
    )
    assert "1 failed, 1 xfailed, 1 error" in result.stdout


def test_plain_xfail_is_refused(tmp_path):
    result = run_suite(tmp_path, "@pytest.mark.xfail\ndef test_anything(): ...")
    assert "use a marker of tests/support/known_issues.py" in result.stderr


def test_process_ends_with_its_test(tmp_path):
    pid_path = tmp_path / "pid"
    source = f"""
        def test_leaves_a_process(tmp_path):
            process = subprocess.Popen(["sleep", "600"], cwd=tmp_path, stdout=subprocess.DEVNULL)
            open({str(pid_path)!r}, "w").write(str(process.pid))

        def test_process_has_ended():
            import os
            assert os.waitpid(int(open({str(pid_path)!r}).read()), 0)[1] == 9
        """
    assert "2 passed" in run_suite(tmp_path, source).stdout


def test_reserved_host_is_not_selected_again():
    with reserve_host([f"127.255.255.{octet}" for octet in range(1, 255)]) as first:
        hosts = [first.getsockname()[0], *(f"127.255.254.{octet}" for octet in range(1, 9))]
        with reserve_host(hosts[:1] * 1000 + hosts) as second:
            assert second.getsockname()[0] != hosts[0]
