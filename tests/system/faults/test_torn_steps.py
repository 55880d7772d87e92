"""Half of the owners are killed in the middle of a step. The step is whole or absent."""

import os

import pytest
from harness.load import REFUSAL_CODES
from harness.processes import wait_until
from harness.proxy import ProxiedCluster, wait_for_record
from harness.workload import LIGHT_MODEL

MIN_CORES_FOR_400_SERVERS = 16


def kill_after_prepare(cluster, victims):
    """No Prepared message arrives, so the attempt must not commit."""
    proxy = cluster.proxy
    with cluster.watch_records() as heartbeats:
        with (
            proxy.watch_messages("prepare") as prepares,
            proxy.drop_messages("prepared", lambda m: is_watched(m, prepares)) as reports,
            proxy.drop_messages("training_request", lambda m: reports),
        ):

            def find_prepared_step():
                for prepare in reversed(prepares):
                    bodies = (m.body for m in reports if m.body.attempt == prepare.body.attempt)
                    servers = {entry.server for body in bodies for entry in body.entries}
                    if len(servers) == len(cluster.list_names("server")):
                        return prepare.body.result
                return None

            prepared_state = wait_until(find_prepared_step, "every server has prepared a step")
            cluster.kill_nodes(*victims)
        yield
        assert wait_for_record(heartbeats, prepared_state.version).state != prepared_state


def is_watched(report, prepares):
    return any(prepare.body.attempt == report.body.attempt for prepare in prepares)


def kill_before_commit_write(cluster, victims):
    """The write arrives after the kill, so the step commits without the victims' prepared state."""
    with cluster.watch_records() as heartbeats:
        # A held commit becomes overdue, so a successor may try to claim the register at any time.
        # That claim would fence off the write, which is the case of another test.
        with cluster.hold_next_commit() as writes:
            write = wait_until(lambda: writes, "a step is about to commit")[0]
            cluster.kill_nodes(*victims)
            assert cluster.deliver_write(write)
        yield
        assert wait_for_record(heartbeats, write.body.record.version) == write.body.record


def kill_after_half_have_applied(cluster, victims):
    """A server applies a step when a DesiredState or a pass names it. Only victims get one."""
    proxy = cluster.proxy
    with cluster.watch_records() as heartbeats, proxy.watch_messages("prepare") as prepares:

        def names_step(state):
            return len(prepares) > 0 and state.version >= prepares[0].body.result.version

        with (
            proxy.drop_messages("stage_request", lambda m: names_step(m.body.state)),
            proxy.drop_messages("training_request", lambda m: names_step(m.body.base.state)),
            proxy.drop_messages(
                "desired_state", lambda m: m.receiver not in victims and names_step(m.body.state)
            ),
            proxy.watch_messages("server_status", lambda m: names_step(m.body.state)) as statuses,
        ):
            wait_until(lambda: {m.sender for m in statuses} >= set(victims), "half have applied")
            cluster.kill_nodes(*victims)
            assert {message.sender for message in statuses} == set(victims)
        yield
        applied_state = statuses[0].body.state
        assert wait_for_record(heartbeats, applied_state.version).state == applied_state


# Each stage yields after the kill, and is resumed after the recovery.
STAGES = [kill_after_prepare, kill_before_commit_write, kill_after_half_have_applied]


def run_stage(scenario, stage):
    servers = scenario.cluster.list_names("server")
    victims = servers[: len(servers) // 2]
    for _ in stage(scenario.cluster, victims):
        if len(scenario.cluster.list_group(0)) > 1:
            scenario.cluster.wait_for_training()
        scenario.restart_nodes(*victims)


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize(("partitions", "replicas"), [(6, 1), (2, 3)])
def test_half_of_the_owners(start_scenario, partitions, replicas, stage):
    scenario = start_scenario(ProxiedCluster, partitions=partitions, replicas=replicas)
    run_stage(scenario, stage)
    assert (scenario.cluster.count_recoveries() > 0) == (replicas == 1)
    scenario.finish(REFUSAL_CODES if replicas == 1 else ())


@pytest.mark.needs_all_cores
@pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < MIN_CORES_FOR_400_SERVERS,
    reason=f"400 server processes need {MIN_CORES_FOR_400_SERVERS} cores",
)
def test_200_of_400_owners(create_scenario):
    scenario = create_scenario(ProxiedCluster, LIGHT_MODEL, partitions=400, replicas=1, gateways=1)
    scenario.cluster.start()
    scenario.start_load(score_rate=2, train_rate=100)
    scenario.cluster.wait_for_training()
    for stage in STAGES:
        run_stage(scenario, stage)
    scenario.finish(REFUSAL_CODES)
