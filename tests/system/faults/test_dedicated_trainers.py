"""Faults in a cluster that is large enough for separate scorers and trainers."""

from harness.workload import LIGHT_MODEL


def test_paused_and_killed_servers_refuse_no_score(create_scenario):
    scenario = create_scenario(model_text=LIGHT_MODEL, partitions=6, replicas=5)
    cluster = scenario.cluster
    cluster.start()
    load = scenario.start_load(score_rate=50, train_rate=200)
    cluster.wait_for_training()

    # The first replicas of a group score, and the last ones train.
    paused_server, killed_server, *_ = cluster.list_group(1)
    with cluster.pause_nodes(paused_server, min_seconds=3):
        load.wait_for_progress(2)
        cluster.kill_nodes(killed_server)
        load.wait_for_progress(3)
        cluster.wait_for_training()
    scenario.restart_nodes(killed_server)
    scenario.check_server_state(paused_server)
    scenario.finish()
