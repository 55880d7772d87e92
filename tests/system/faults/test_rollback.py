"""An operator notices a feed of inverted labels, stops it and undoes it."""

import random
from concurrent.futures import ThreadPoolExecutor

from harness.processes import wait_until
from harness.prometheus import fetch_metrics

CATEGORY_COUNT = 20
# Only the first category is fraudulent.
PROBE_ROWS = [{"f00": f"c{index}", "f47": "t0"} for index in range(CATEGORY_COUNT)]


def write_rows(path):
    generator = random.Random(1)
    categories = (generator.randrange(CATEGORY_COUNT) for _ in range(4000))
    lines = (f"c{index},t{generator.randrange(5)},{int(index == 0)}\n" for index in categories)
    path.write_text("f00,f47,label\n" + "".join(lines))
    return path


def fetch_label_counts(gateway):
    """Returns the rows and the positives of all producers, or None without a coordinator."""
    metrics = fetch_metrics(gateway)
    counts = [
        sum(value for series, value in metrics.items() if series.startswith(name))
        for name in ("neurocut_producer_rows_total", "neurocut_producer_positives_total")
    ]
    return counts if counts[0] else None


def wait_for_inverted_labels(gateway, earlier_counts):
    """Waits for the condition of the alert NeurocutLabelsInverted."""
    share = earlier_counts[1] / earlier_counts[0]

    def is_condition_met():
        counts = fetch_label_counts(gateway) or earlier_counts
        rows, positives = (new - old for new, old in zip(counts, earlier_counts, strict=True))
        has_high_odds = positives * (1 - share) > 4 * (rows - positives) * share
        return has_high_odds and positives > rows * share + 20

    wait_until(is_condition_met, "the labels are inverted")


def test_poisoned_model_is_rolled_back_while_nodes_are_killed(create_scenario, tmp_path):
    scenario = create_scenario()
    cluster = scenario.cluster
    cluster.start()
    gateway = cluster.get_gateway()
    feed = {"rows": write_rows(tmp_path / "rows.csv"), "label": "label"}
    scenario.start_load(**feed)

    def get_highest_legitimate_score():
        return max(gateway.score_rows(PROBE_ROWS)["scores"][1:])

    wait_until(lambda: get_highest_legitimate_score() < 0.1, "the model has learned")
    # The pause makes the snapshot and the expected scores have the same parameters.
    cluster.run_client("training", "pause")
    expected = gateway.score_rows(PROBE_ROWS)
    cluster.run_client("snapshot", "create")
    earlier_counts = wait_until(lambda: fetch_label_counts(gateway), "a coordinator reports")
    # The derived guards would refuse so gross a feed.
    cluster.run_client("guards", "set", max_positive_run=0, feed_burst_rows=0)
    cluster.run_client("training", "resume")

    poison = scenario.start_load(**feed, positive="0", score_rate=0)
    wait_for_inverted_labels(gateway, earlier_counts)
    wait_until(lambda: get_highest_legitimate_score() > 0.4, "the model is poisoned")
    scenario.loads.remove(poison)
    poison.stop()
    cluster.run_client("training", "pause")
    poisoned = gateway.score_rows(PROBE_ROWS)
    assert poisoned["logits"] != expected["logits"]
    _, applied_rows = gateway.get_model_state()

    coordinator = cluster.get_coordinator()
    servers = [cluster.list_group(partition)[partition] for partition in range(2)]
    with ThreadPoolExecutor() as executor:
        # The rollback waits for the stopped server, so the kills come between the other servers'
        # preparation and the commit.
        with cluster.pause_nodes(servers[0]):
            rollback = executor.submit(
                cluster.run_client, "rollback", to_version=expected["version"]
            )
            cluster.wait_for_log_line("prepared a rollback")
            cluster.kill_nodes(coordinator, *servers)
        rollback.result()

    def check_restored_scores():
        for index in range(len(cluster.list_urls())):
            restored = cluster.get_gateway(index).score_rows(PROBE_ROWS)
            assert restored["logits"] == expected["logits"]
            assert restored["version"] > poisoned["version"]
        assert gateway.get_model_state()[1] == applied_rows

    check_restored_scores()
    assert cluster.count_recoveries() == 0
    cluster.wipe_disk(servers[0])
    cluster.start_nodes(coordinator, *servers)
    cluster.wait_until_healthy()
    check_restored_scores()

    cluster.run_client("training", "resume")
    for server in servers:
        scenario.check_server_state(server)
    scenario.finish()
