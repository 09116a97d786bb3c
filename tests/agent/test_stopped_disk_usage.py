"""The disk usage of an instance whose server does not answer."""

from types import SimpleNamespace

from ackctl.agent.storage import instance_monitor
from ackctl.engines.log_volumes import LogLayout
from ackctl.protocol.observation import InstanceState, Observation


async def test_log_size_excludes_the_redo_on_the_log_volume(tmp_path, monkeypatch):
    sizes = {"data/table": 1, "logs/binlog.000001": 20, "logs/relay.000001": 300, "logs/#ib_redo1": 4000}
    for name, size in sizes.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(bytes(size))
    logs = tmp_path / "logs"
    layout = LogLayout(
        log_base=f"{logs}/binlog", relay_log_base=f"{logs}/relay", redo_directory=str(logs), is_owned=True
    )
    monkeypatch.setattr(instance_monitor, "load_layout", lambda _: layout)
    context = SimpleNamespace(data_directory=tmp_path / "data", runtime_directory=None)
    instance = SimpleNamespace(cluster="db", engine=SimpleNamespace(context=context))
    monitor = instance_monitor.InstanceDiskMonitor(instance, None)
    await monitor._scan_files(Observation(cluster="db", instance="db-1", state=InstanceState.STOPPED))
    assert (monitor.usage.total_size, monitor.usage.log_size, monitor.usage.relay_log_size) == (4321, 20, 300)
