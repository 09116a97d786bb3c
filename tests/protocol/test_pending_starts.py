"""Switchovers and releases that depend on how a server will start next."""

from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.lifecycle_commands import cancel_change, request_decommission, request_restart
from ackctl.protocol.observation import SettingsReport
from tests.protocol.test_lifecycle import UpgradedCluster, list_restarted_instances
from tests.protocol.test_rotation import begin_rotation


class AdoptedCluster(UpgradedCluster):
    settings = SettingsReport()

    def get_observations(self):
        observations = super().get_observations()
        return {name: replace(item, settings=self.settings) for name, item in observations.items()}


def test_switchover_during_a_blocked_upgrade_promotes_no_newer_series():
    cluster = UpgradedCluster()
    cluster.resources.mysqld_versions[host := cluster.record.primary_instance.placement.host] = "8.4.2"
    cluster.run_command(request_restart)
    for target in (None, "db-2"):
        cluster.run_command(commands.request_switchover, target, cluster.now, duration=35)
        assert cluster.record.primary.instance == "db-1"
        assert cluster.outcome.reason.code == "primary_host_not_upgraded"
    cluster.resources.mysqld_versions[host] = "9.6.0"
    assert list_restarted_instances(cluster.run_for(10)) == ["db-1"]


def test_adopted_primary_stays_until_its_own_program_is_upgraded():
    cluster = AdoptedCluster()
    cluster.settings = SettingsReport(program_version="8.4.2")
    cluster.run_command(request_restart)
    assert cluster.outcome.reason.code == "primary_host_not_upgraded"
    cluster.settings = SettingsReport(program_version="9.6.0")
    assert list_restarted_instances(cluster.run_for(10)) == ["db-1"]


def test_release_needs_each_server_on_its_own_keyring():
    cluster = AdoptedCluster()
    cluster.settings = SettingsReport(uses_installed_keyring=True)
    cluster.run_command(request_decommission, Disposition.RELEASE)
    assert cluster.outcome.reason.code == "release_needs_restart"
    cluster.run_command(cancel_change)
    assert len(list_restarted_instances(cluster.run_command(request_restart))) == 3
    cluster.settings = SettingsReport()
    cluster.run_command(request_decommission, Disposition.RELEASE)
    assert cluster.outcome.reason.code == "cluster_released"


class SharedKeyringCluster(UpgradedCluster):
    sharing_names = unreported_names = ()

    def get_observations(self):
        return {
            name: replace(item, settings=SettingsReport(uses_installed_keyring=name in self.sharing_names))
            for name, item in super().get_observations().items()
            if name not in self.unreported_names
        }


def test_key_rotation_is_withheld_on_all_members_until_each_reports_its_own_keyring():
    cluster = SharedKeyringCluster()
    for sharing_names, unreported_names, is_withheld in (
        (("db-3",), (), True),
        ((), ("db-3",), True),
        ((), (), False),
        ((), ("db-3",), False),
    ):
        cluster.sharing_names, cluster.unreported_names = sharing_names, unreported_names
        cluster.run_for(2)
        configurations = [instance.configuration for instance in cluster.record.instances.values()]
        assert [bool(item.withholds_key_rotation) for item in configurations] == [is_withheld] * 3


def test_release_needs_the_restart_that_applies_encryption():
    cluster = AdoptedCluster()
    cluster.settings = SettingsReport(pending_options=("loose_default_table_encryption",))
    cluster.run_command(request_decommission, Disposition.RELEASE)
    assert cluster.outcome.reason.code == "release_needs_restart"
    cluster.settings = SettingsReport(pending_options=("max_connections",))
    cluster.run_for(10)
    assert cluster.outcome.reason.code == "cluster_released"


def test_rotation_keeps_the_certificate_until_pending_tls_options_are_applied():
    cluster = AdoptedCluster()
    cluster.settings = SettingsReport(pending_options=("ssl_ca", "ssl_cert", "ssl_key"))
    begin_rotation(cluster, "new")
    cluster.run_for(10)
    assert cluster.outcome.reason.code == "rotation_needs_restart"
    assert len(list_restarted_instances(cluster.run_command(request_restart))) == 3
    assert cluster.record.account_secrets.accepted == (cluster.record.cluster_secret, "new")
    cluster.settings = SettingsReport()
    cluster.run_for(10)
    assert (cluster.record.account_secrets.accepted, cluster.outcome.reason.code) == (("new",), "converged")


def test_release_needs_the_restart_that_upgrades_mysql():
    cluster = AdoptedCluster()
    cluster.resources.mysqld_versions.update(
        {instance.placement.host: "9.6.0" for instance in cluster.record.instances.values()}
    )
    cluster.run_command(request_decommission, Disposition.RELEASE)
    assert cluster.outcome.reason.code == "release_needs_upgrade"
    cluster.run_command(cancel_change)
    assert len(list_restarted_instances(cluster.run_command(request_restart))) == 3
    cluster.run_command(request_decommission, Disposition.RELEASE)
    assert cluster.outcome.reason.code == "cluster_released"


def test_release_of_an_adopted_server_depends_on_its_own_program():
    cluster = AdoptedCluster()
    cluster.settings = SettingsReport(program_version="9.6.0")
    cluster.run_command(request_decommission, Disposition.RELEASE)
    assert cluster.outcome.reason.code == "release_needs_upgrade"
    cluster.resources.mysqld_versions[cluster.record.primary_instance.placement.host] = "9.6.0"
    cluster.settings = SettingsReport(program_version="8.4.2")
    cluster.run_for(10)
    assert cluster.outcome.reason.code == "cluster_released"
