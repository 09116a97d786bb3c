"""Reads which settings are in effect on a running server, and which declared options are not."""

import time
from collections.abc import Mapping

from msgspec.structs import replace

from ackctl.config.mysql_visible_settings import BASELINE_VALUES, VARIABLES_BY_OPTION
from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.configuration.script_variables import select_script_options
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.connection.variables import read_whole_values
from ackctl.engines.mysql.formats.option_values import normalize_value
from ackctl.engines.mysql.replica.readers import remove_refusal
from ackctl.protocol.observation import SettingsReport

REFRESH_INTERVAL = 2.0

NATIVE_PASSWORD_QUERY = """
    SELECT 'mysql_native_password' AS name, IF(COUNT(*), 'ON', 'OFF') AS value FROM information_schema.plugins
        WHERE plugin_name = 'mysql_native_password' AND plugin_status = 'ACTIVE'
"""
_VARIABLE_QUERY = f"""
    SELECT variable_name AS name, variable_value AS value FROM performance_schema.global_variables
        WHERE variable_name IN %s;
    {NATIVE_PASSWORD_QUERY}
"""


def _list_variables(option: str) -> tuple[str, ...]:
    name = option.removeprefix("loose_")
    return VARIABLES_BY_OPTION.get(name, (name,))


def select_visible_values(variables: Mapping[str, str]) -> dict[str, str]:
    time_zone = variables["system_time_zone" if variables["time_zone"] == "SYSTEM" else "time_zone"]
    values = {**variables, "time_zone": "UTC" if time_zone == "+00:00" else time_zone}
    return {
        name: values[name]
        for name, baseline in BASELINE_VALUES.items()
        if values.get(name, baseline) != baseline
    }


def _is_in_effect(option: str, declared_value: str | None, variables: Mapping[str, str]) -> bool:
    value = variables.get(_list_variables(option)[0])
    if declared_value is None or value is None:
        return False
    return normalize_value(value) == normalize_value(declared_value)


def create_report(changed_options: Mapping[str, str | None], variables: Mapping[str, str]) -> SettingsReport:
    """`changed_options` has the declared values that the start did not use. SET GLOBAL can apply them too."""
    pending_options = sorted(
        name for name, value in changed_options.items() if not _is_in_effect(name, value, variables)
    )
    return SettingsReport(
        values=select_visible_values(variables),
        pending_options=tuple(pending_options),
        pending_names=frozenset(
            name for option in pending_options for name in _list_variables(option) if name in BASELINE_VALUES
        ),
    )


def _invert_baseline(report: SettingsReport, name: str) -> SettingsReport:
    """Report the switch `name` only if it is OFF. Agents with either default then agree, as in an upgrade."""
    values = dict(report.values)
    if values.pop(name, None) is None:
        values[name] = "OFF"
    return replace(report, values=values)


class SettingsReader:
    """Valid for one run of the server, and for the declared settings of `context`."""

    def __init__(self, context: InstanceContext) -> None:
        self.settings = context.settings
        self._declared_options = files.get_user_options(context)
        self._changed_options = files.find_changed_options(context)
        # An option line does not show that the start has applied these, so their values are compared.
        self._changed_options |= select_script_options(files.get_user_options(context))
        self._uses_default_foreign_keys = not any(
            name.endswith(files.NATIVE_FOREIGN_KEYS) for name in self._declared_options
        )
        self._trusts_by_default = not files.is_option_declared(context, files.TRUSTED_CREATORS_OPTION)
        self._report = SettingsReport()
        self._first_variables: Mapping[str, str] = {}
        self._expiry = 0.0

    async def read_report(self, session: Session, user_variables: Mapping[str, str]) -> SettingsReport:
        """`user_variables` has the user's values of the variables that the driver adjusts."""
        if time.monotonic() >= self._expiry:
            changed_names = (_list_variables(option)[0] for option in self._changed_options)
            results = await session.execute_batch(
                _VARIABLE_QUERY,
                ("system_time_zone", files.NATIVE_FOREIGN_KEYS, *BASELINE_VALUES, *changed_names),
            )
            variables = await read_whole_values(session, (row for rows in results for row in rows))
            variables["init_connect"] = remove_refusal(variables["init_connect"])
            self._first_variables = self._first_variables or variables
            changed_options = dict(self._changed_options)
            if self._uses_default_foreign_keys and files.NATIVE_FOREIGN_KEYS in variables:
                # A server that its former service started lacks this default.
                changed_options[files.NATIVE_FOREIGN_KEYS] = "ON"
            report = create_report(changed_options, {**variables, **user_variables})
            if self._trusts_by_default:
                report = _invert_baseline(report, files.TRUSTED_CREATORS_OPTION)
            self._report = replace(
                report,
                overridden_names=self._find_overridden_names(variables),
            )
            self._expiry = time.monotonic() + REFRESH_INTERVAL
        return self._report

    def _find_overridden_names(self, variables: Mapping[str, str]) -> frozenset[str]:
        changed_names = frozenset(
            name for name in BASELINE_VALUES if variables.get(name) != self._first_variables.get(name)
        )
        return changed_names - {
            name
            for option, value in self._declared_options.items()
            if _is_in_effect(option, value, variables)
            for name in _list_variables(option)
        }
