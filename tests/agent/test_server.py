"""The HTTP routes, invalid input and the command line."""

import asyncio
import os
import signal
import sys

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from ackctl.agent.http.health import HAPROXY_STATE_HEADER
from ackctl.agent.settings import AgentSettings
from ackctl.agent.supervision.host import open_host
from ackctl.lab.local.nodes import write_toml_file
from ackctl.protocol.configuration import FENCED_ROLE, Bootstrap, WriteMode
from ackctl.protocol.messages import PROTOCOL_VERSION, Configure, Report, Subscribe
from ackctl.protocol.observation import InstanceState
from ackctl.transport.settings import SettingsError, load_settings
from tests.support.agent_harness import CLUSTER, PRIMARY, REPLICA, WAIT_TIMEOUT
from tests.support.engine_cluster import wait_until


async def get_status_code(agent, path, headers=None):
    """Send no token."""
    async with aiohttp.request("GET", agent.base_url + path, headers=headers) as response:
        return response.status


async def run_agent_command(agent, tmp_path, *options):
    config_path = tmp_path / "agent.toml"
    write_toml_file(config_path, agent.settings)
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "ackctl.agent", *options, config_path, stderr=asyncio.subprocess.PIPE
    )
    try:
        _, error_output = await asyncio.wait_for(process.communicate(), WAIT_TIMEOUT)
    finally:
        if process.returncode is None:
            process.kill()
    return process.returncode, error_output.decode()


async def test_health_checks_follow_the_gate_and_the_role(agent):
    await agent.create_cluster(REPLICA)
    primary_port = agent.observations[PRIMARY].client_address.rpartition(":")[2]
    haproxy_headers = {HAPROXY_STATE_HEADER: f"UP 2/3; address=127.0.0.1; port={primary_port}; name=a/b"}
    assert await get_status_code(agent, f"/primary?cluster={CLUSTER}", haproxy_headers) == 200
    assert await get_status_code(agent, "/primary?cluster=other", haproxy_headers) == 503
    assert await get_status_code(agent, "/replica", haproxy_headers) == 503
    assert await get_status_code(agent, f"/replica?instance={REPLICA}") == 200
    assert await get_status_code(agent, f"/primary?instance={REPLICA}") == 503
    assert await get_status_code(agent, "/primary") == 400

    await agent.change_role(PRIMARY, write_mode=WriteMode.GATED)
    await agent.confirm_role(REPLICA, FENCED_ROLE)

    assert await get_status_code(agent, f"/primary?instance={PRIMARY}") == 503
    assert await get_status_code(agent, f"/replica?instance={REPLICA}") == 503


async def test_waiting_health_check_is_no_controller(agent, monkeypatch):
    monkeypatch.setattr("ackctl.agent.http.health.LONG_POLL_TIMEOUT", WAIT_TIMEOUT)
    await agent.bootstrap_primary()
    services = agent.host.instances[PRIMARY].host
    assert services.is_controller_connected()

    async def count_listeners():
        return len(agent.host.listeners)

    await agent.disconnect_controller()
    await wait_until(count_listeners, lambda count: count == 0)
    headers = {HAPROXY_STATE_HEADER: "DOWN"}
    check = asyncio.create_task(get_status_code(agent, "/primary?cluster=other&wait=1", headers))
    await wait_until(count_listeners)
    assert not services.is_controller_connected()
    check.cancel()


@pytest.mark.parametrize("path", ["/v1/stream", "/v1/instances", f"/v1/instances/{PRIMARY}/ack-waits"])
async def test_route_requires_the_token(agent, path):
    assert await get_status_code(agent, path) == 401


async def test_only_the_inventory_holds_the_cluster_secret(agent):
    await agent.bootstrap_primary()
    secret = agent.configurations[PRIMARY].cluster_secret
    async with agent.session.get(f"{agent.base_url}/v1/instances") as response:
        assert PRIMARY in await response.text()
        assert secret not in await response.text()
    async with agent.session.post(f"{agent.base_url}/v1/inventory") as response:
        assert secret in await response.text()


@pytest.mark.parametrize("changes", [None, {"instance": "../outside"}, {"cluster": "other"}])
async def test_invalid_message_closes_only_its_stream(agent, changes):
    await agent.bootstrap_primary()
    configuration = replace(agent.configurations[PRIMARY], version=(9, 9), **changes or {})
    frame = msgspec.msgpack.encode(Configure(configuration)) if changes else b"\xc1 malformed"

    async with agent.session.ws_connect(f"{agent.base_url}/v1/stream") as socket:
        await socket.send_bytes(frame)
        async with asyncio.timeout(WAIT_TIMEOUT):
            async for _ in socket:
                pass
        assert socket.close_code == aiohttp.WSCloseCode.UNSUPPORTED_DATA

    await agent.change_role(PRIMARY)
    assert list(agent.host.instances) == [PRIMARY]


async def test_stream_reports_only_subscribed_clusters_and_sends_keepalives(agent):
    async with agent.session.ws_connect(f"{agent.base_url}/v1/stream") as socket:
        await socket.send_bytes(msgspec.msgpack.encode(Subscribe(added_clusters=("other",))))
        await agent.confirm_configuration(PRIMARY, provisioning=Bootstrap())
        reports = [
            msgspec.msgpack.decode(await socket.receive_bytes(timeout=WAIT_TIMEOUT), type=Report)
            for _ in range(3)
        ]
    assert reports[0].disk.file_system.free_size > 0
    host_fields = {"disk": None, "mysqld_version": "", "cpu_shortage": None, "spare_core_count": None}
    reports = [msgspec.structs.replace(report, **host_fields) for report in reports]
    assert Report(subscribed_clusters=("other",), protocol_version=PROTOCOL_VERSION) in reports
    assert reports.count(Report(protocol_version=PROTOCOL_VERSION)) == 2


async def test_stream_reports_the_spare_cores_of_its_host(agent):
    async with (
        agent.session.ws_connect(f"{agent.base_url}/v1/stream") as socket,
        asyncio.timeout(WAIT_TIMEOUT),
    ):
        report = Report()
        while report.spare_core_count is None:
            report = msgspec.msgpack.decode(await socket.receive_bytes(), type=Report)
    assert 0 < report.spare_core_count <= len(os.sched_getaffinity(0))


async def test_second_agent_on_a_state_directory_is_refused(agent, tmp_path):
    exit_code, error_output = await run_agent_command(agent, tmp_path)
    assert exit_code == 2
    assert "is in use by another agent" in error_output


async def test_host_shutdown_reports_no_success_and_the_next_agent_restarts_the_instances(agent, tmp_path):
    await agent.create_cluster(REPLICA)
    write = await agent.start_waiting_write()
    await agent.stop_agent()

    exit_code, error_output = await run_agent_command(agent, tmp_path, "--stop-instances")

    assert exit_code == 0, error_output
    events = sorted(msgspec.json.decode(line)["event"] for line in error_output.splitlines())
    assert events == ["gate_closed"] * 2 + ["instance_stopped"] * 2
    assert await write != "OK"
    assert not any(instance.has_process() for instance in agent.host.instances.values())
    await agent.start_agent()
    assert (await agent.wait_for_state(PRIMARY, InstanceState.RUNNING)).exposure is None


async def test_host_shutdown_closes_the_gate_before_it_signals_the_process(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    await agent.stop_agent()
    gate_states = []
    async with open_host(agent.settings) as host:
        engine = host.instances[PRIMARY].engine
        stop_engine = engine.stop

        async def record_gate_and_stop():
            gate_states.append(agent.call_admin(PRIMARY, "read_status")["is_gate_open"])
            await stop_engine()

        monkeypatch.setattr(engine, "stop", record_gate_and_stop)
        assert agent.call_admin(PRIMARY, "read_status")["is_gate_open"]

        await host.stop_instances()

    assert gate_states == [False]


async def test_host_shutdown_keeps_a_copy_that_omits_fsyncs(agent, tmp_path):
    await agent.create_cluster(REPLICA)
    await agent.change_role(REPLICA, acking=False, serving=False, skips_fsync=True)
    incarnation = agent.observations[REPLICA].incarnation
    await agent.stop_agent()

    exit_code, error_output = await run_agent_command(agent, tmp_path, "--stop-instances")

    assert exit_code == 0, error_output
    await agent.start_agent()
    assert agent.observations[REPLICA].state is not InstanceState.WIPED
    await agent.wait_until(REPLICA, lambda seen: seen.incarnation not in (None, incarnation))


async def test_host_shutdown_stops_a_process_that_does_not_answer(agent, tmp_path):
    await agent.create_cluster(REPLICA)
    write = await agent.start_waiting_write()
    await agent.stop_agent()
    agent.signal_process(PRIMARY, signal.SIGSTOP)

    exit_code, error_output = await run_agent_command(agent, tmp_path, "--stop-instances")

    assert exit_code == 0, error_output
    assert "gate_not_closed" in error_output
    assert await write != "OK"
    assert not any(instance.has_process() for instance in agent.host.instances.values())


async def test_newer_state_file_stops_the_agent(agent, tmp_path):
    await agent.stop_agent()
    agent.get_directory(PRIMARY).mkdir()
    (agent.get_directory(PRIMARY) / "state.json").write_text('{"format_version": 6}')

    exit_code, error_output = await run_agent_command(agent, tmp_path)

    assert exit_code == 2
    assert "format_version=6" in error_output


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("port_range = [2000, 1000]", r"port_range=\[2000, 1000\]"),
        ('bind_host = "0.0.0.0"', "advertised_host"),
    ],
)
def test_impossible_setting_is_rejected(tmp_path, line, message):
    config_path = tmp_path / "agent.toml"
    config_path.write_text(f'state_directory = "state"\n{line}\n[security]\ntoken_file = "token"\n')
    with pytest.raises(SettingsError, match=message):
        load_settings(config_path, AgentSettings)
