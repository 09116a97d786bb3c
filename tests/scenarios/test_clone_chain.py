"""One clone stream for several recipients, under faults. The checker compares every copy's checksums."""

import asyncio

from msgspec.structs import replace

from ackctl.agent.resources.relay_process import SOURCE_DIRECTORY_PREFIX, list_relays
from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.relay.messages import RelayUpdate
from tests.support.scenario import TIMEOUT


def get_copied_bytes(status):
    return {item.name: item.clone.copied_bytes for item in status.instances if item.clone}


def wait_for_progress(scenario, names):
    """The second report cannot predate the call."""
    for _ in range(2):
        before = get_copied_bytes(scenario.get_status())
        scenario.wait_for_status(
            lambda status, before=before: all(
                get_copied_bytes(status).get(name, 0) > before.get(name, 0) for name in names
            )
        )


def start_chain(scenario, replicas):
    scenario.declare_slow_clones(100, replicas=replicas)
    names = [event.details["instance"] for event in scenario.wait_for_events("start_clone", replicas - 2)]
    wait_for_progress(scenario, names)
    [(donor, chain)] = {
        (item.clone.donor, item.clone.chain) for item in scenario.get_status().instances if item.clone
    }
    assert list(chain) == names
    return donor, chain


def remove_rate_limit(scenario, donor):
    """Send the donor's running relay a new cap, which otherwise needs a recipient's agent."""
    relays = list_relays(scenario.fleet.get_instance(donor).runtime_directory, SOURCE_DIRECTORY_PREFIX)
    [relay] = [relay for relay in relays if relay.is_running()]
    limits = relay.read_settings().limits
    update = RelayUpdate(replace(limits, version=(limits.version[0] + 1, 0), max_rate=200_000_000))
    wait_until(lambda: asyncio.run(relay.exchange_update(update)), "the relay's answer", TIMEOUT)


def test_faults_in_a_chain_cost_only_the_copy_whose_relay_dies(start_scenario):
    with start_scenario(host_count=6, commit_timeout="10s") as scenario:
        donor, chain = start_chain(scenario, 5)
        first, second, third = chain

        scenario.inject(faults.Kill(("controllers", *(f"agent:{name}" for name in (donor, *chain))))).heal()
        scenario.inject(faults.Reset(first)).heal()
        with scenario.inject(faults.Hold(third, peers=(second, donor))):
            wait_for_progress(scenario, chain)
        [relay] = scenario.fleet.get_instance(second).find_relay_processes()
        relay.kill()
        scenario.wait_for_events("fail_clone")
        wait_for_progress(scenario, (first, third))
        scenario.declare(max_clone_rate="200MB/s")

        scenario.wait_until_ready()
        assert [len(scenario.get_donors(name)) for name in chain] == [1, 2, 1]
        assert scenario.finish() == {}


def test_chain_retries_as_one_after_its_donor_dies_and_keeps_running_when_it_shrinks(start_scenario):
    with start_scenario(host_count=6, commit_timeout="10s") as scenario:
        donor, chain = start_chain(scenario, 5)
        # The relay first delivers what it has already read from the donor.
        scenario.declare_slow_clones(30)
        scenario.inject(faults.Kill(donor))
        retries = scenario.wait_for_events("start_clone", 6)[3:]
        assert len({event.details["order"]["chain"]["chain_id"] for event in retries}) == 1
        wait_for_progress(scenario, chain)

        scenario.declare(replicas=4)
        scenario.wait_for_events("discard_instance")
        scenario.declare(max_clone_rate="200MB/s")

        scenario.wait_until_ready()
        assert len(scenario.get_events("start_clone")) == 6


def test_clone_that_finishes_without_its_agent_is_kept_as_the_only_second_copy(start_scenario):
    with start_scenario(replicas=1, ack_count=1) as scenario:
        scenario.declare_slow_clones(100)
        scenario.inject(faults.Destroy(scenario.get_status().instances[1].name))
        name = scenario.wait_for_events("start_clone")[0].details["instance"]
        scenario.wait_for_status(lambda status: get_copied_bytes(status).get(name))
        # A running controller would abort a copy that takes longer than its grace period for the agent.
        pause = scenario.inject(faults.Pause("controller-1"))
        with scenario.inject(faults.Kill(f"agent:{name}")):
            with pause:
                remove_rate_limit(scenario, scenario.primary)
                wait_until(lambda: not scenario.fleet.find_process(name), "the exit after the copy", TIMEOUT)
            scenario.wait_for_events("start_clone", 2)
        scenario.wait_for_events("start_acking")
        assert not scenario.get_events("discard_instance")
        scenario.declare(max_clone_rate="200MB/s")
        scenario.wait_until_ready()
        scenario.finish()
