"""The notices and texts that an agent reports."""

from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.observation import CloneProgress, InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA

ORIGIN = "11111111-1111-1111-1111-111111111111"


async def test_exposures_and_rare_notices_outlast_a_controller_outage(agent):
    await agent.create_cluster(REPLICA)
    await agent.disconnect_controller()
    instance = agent.host.instances[PRIMARY]
    instance.add_notice("errant_export", "exported")
    for number in range(1, 21):
        instance.record_exposure("semi-sync was off", GtidSet.parse(f"{ORIGIN}:{number}"))
    for _ in range(20):
        instance.add_notice("drift", "restoring changed settings")
    await instance.state_file.flush()
    await agent.restart_agent()

    notices = (await agent.wait_until(PRIMARY, lambda observation: observation.notices)).notices
    assert any(f"{ORIGIN}:1-20" in notice.message for notice in notices)
    assert "errant_export" in {notice.kind for notice in notices}
    assert len(notices) < 15


async def test_no_control_character_is_reported(agent):
    await agent.create_cluster(REPLICA)
    instance, text, expected = agent.host.instances[REPLICA], "`é\x1b]0;\x07\x9b\n`", "`é?]0;???`"
    instance.add_notice("drift", text)
    instance.publish_observation(
        InstanceState.DOWN,
        error=text,
        warnings=(text,),
        preparation_blocker=text,
        clone_precondition_error=text,
        clone=CloneProgress(attempt=1, error=text),
        activities={ActivityKind.APPLY: Activity(ActivityState.STALLED, text)},
    )
    assert repr(instance.observation).count(expected) == 7
