"""Wrong scores of models whose files lack the settings that `draft` now writes."""

from harness.feed_traffic import write_rows
from known_issue import check_promise, known_issue

pytestmark = known_issue


def start_trained_gateway(start_cluster, directory, features, rows):
    network = "neurons = 100_000\nlayer_shares = [1]\ndense_neurons = 0\nseed = 1"
    cluster = start_cluster(f"[features]\n{features}\n[network]\n{network}")
    cluster.run_client("train", write_rows(directory / "history.jsonl", rows), label="fraud")
    return cluster.get_gateway()


def test_old_model_gives_spellings_of_one_instant_one_score(start_cluster, tmp_path):
    rows = [
        {"time": f"2024-03-01T{index % 24:02}:00:00+09:00", "fraud": int(index % 48 == 2)}
        for index in range(5000)
    ]
    gateway = start_trained_gateway(start_cluster, tmp_path, 'timestamps = ["time"]', rows)
    times = ["2024-03-01T02:00:00+09:00", "2024-02-29T17:00:00Z"]
    scores = gateway.score_rows([{"time": time} for time in times])["scores"]
    check_promise(scores[0] == scores[1], f"one instant has the scores {scores}")


def test_old_model_gives_no_unseen_card_the_score_of_a_compromised_one(start_cluster, tmp_path):
    rows = [{"card": f"c{index % 500}", "fraud": int(index % 10 == 0)} for index in range(10_000)]
    gateway = start_trained_gateway(start_cluster, tmp_path, 'categorical = ["card"]', rows)
    (compromised_score,) = gateway.score_rows([{"card": "c0"}])["scores"]
    max_score = max(
        max(gateway.score_rows([{"card": f"new{n}-{i}"} for i in range(500)])["scores"])
        for n in range(20)
    )
    check_promise(max_score < compromised_score / 2, f"an unseen card has the score {max_score}")


def test_old_model_refuses_a_row_without_a_field_that_all_rows_had(start_cluster, tmp_path):
    rows = [{"card": f"c{index % 500}", "fraud": int(index % 50 == 0)} for index in range(10_000)]
    features = 'categorical = ["card", "shop"]'
    gateway = start_trained_gateway(start_cluster, tmp_path, features, rows)
    response = gateway.send_until_decided("/v1/score", {"transactions": [{"shop": "s1"}]})
    check_promise(response.status_code == 400, response.text)
