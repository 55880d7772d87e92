"""The coordinator fails around the commit write. Every batch applies once, and no score fails.

Each batch is sent through both gateways at the same time, and so is each resend.
"""

import pytest
from harness.duplicator import Duplicator
from harness.processes import wait_until
from harness.proxy import ProxiedCluster, wait_for_record


@pytest.fixture
def scenario(create_scenario):
    scenario = create_scenario(ProxiedCluster)
    scenario.cluster.start()
    scenario.duplicator = scenario.resources.enter_context(Duplicator(scenario.cluster))
    scenario.start_load(train_rate=0)
    scenario.start_load(urls=[scenario.duplicator.url], score_rate=0)
    scenario.cluster.wait_for_training()
    scenario.heartbeats = scenario.resources.enter_context(scenario.cluster.watch_records())
    return scenario


def check_outcome(scenario, write, is_committed):
    record = write.body.record
    assert (wait_for_record(scenario.heartbeats, record.version) == record) == is_committed
    scenario.finish()
    scenario.duplicator.check_exactly_once()


@pytest.mark.parametrize(
    ("kind", "is_committed"),
    [("etcd_write", False), ("etcd_success", True)],
    ids=["before", "after"],
)
def test_coordinator_killed_at_the_commit_write(scenario, kind, is_committed):
    cluster = scenario.cluster
    # A repeated write would tell the coordinator the outcome.
    with (
        cluster.drop_next_commit(kind) as messages,
        cluster.proxy.drop_messages("etcd_write", lambda m: m.body in [o.body for o in messages]),
    ):
        message = wait_until(lambda: messages, f"an {kind} is dropped")[0]
        cluster.kill_nodes(message.sender)
        cluster.wait_for_training()
    scenario.restart_nodes(message.sender)
    check_outcome(scenario, message, is_committed)


def test_coordinator_killed_before_the_acknowledgement(scenario):
    cluster = scenario.cluster

    def has_applied_batch(message):
        return any(outcome.kind == outcome.APPLIED for outcome in message.body.outcomes)

    with cluster.proxy.drop_messages("outcomes", has_applied_batch) as messages:
        coordinator = wait_until(lambda: messages, "an acknowledgement is dropped")[0].sender
        cluster.kill_nodes(coordinator)
    cluster.wait_for_training()
    scenario.restart_nodes(coordinator)
    scenario.finish()
    scenario.duplicator.check_exactly_once()


def wait_for_timeout(writes):
    return wait_until(lambda: writes[1:], "a commit write has timed out and was repeated")[0]


def test_lost_reply_to_a_commit_write(scenario):
    """The coordinator repeats a write that has landed, and must recognize it as its own."""
    with scenario.cluster.drop_next_commit("etcd_success") as replies:
        reply = wait_until(lambda: replies, "a reply is dropped")[0]
        scenario.cluster.wait_for_training()
    check_outcome(scenario, reply, is_committed=True)


def test_late_commit_write_lands_under_the_same_coordinator(scenario):
    with scenario.cluster.drop_next_commit() as writes:
        write = wait_for_timeout(writes)
        assert scenario.cluster.deliver_write(write)
    check_outcome(scenario, write, is_committed=True)


def test_late_commit_write_lands_between_the_read_and_the_claim_of_a_successor(scenario):
    cluster = scenario.cluster
    with cluster.drop_next_commit() as writes:
        write = wait_for_timeout(writes)
        # Its etcd member keeps running.
        with cluster.pause_processes([cluster.processes[write.sender].pid]):
            with cluster.proxy.drop_messages(
                "etcd_write", lambda message: message.body.epoch > write.body.epoch
            ) as claims:
                wait_until(lambda: claims, "a successor has read the register")
                assert cluster.deliver_write(write)
            cluster.wait_for_training()
    scenario.wait_for_recovery()
    check_outcome(scenario, write, is_committed=True)


def test_late_commit_write_is_fenced_off_by_a_successor(scenario):
    cluster = scenario.cluster
    with cluster.drop_next_commit() as writes:
        write = wait_for_timeout(writes)
        with cluster.pause_processes([cluster.processes[write.sender].pid]):
            cluster.wait_for_training()
            assert not cluster.deliver_write(write)
    scenario.wait_for_recovery()
    check_outcome(scenario, write, is_committed=False)
