"""`neurocut bench` does not train a user's model by accident."""

from harness.workload import make_batch


def test_bench_trains_a_users_model_only_on_request(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    cluster.run_bench(duration=1)
    cluster.run_bench(duration=1)
    gateway.train_batch(make_batch(0))
    state = gateway.get_model_state()

    options = {"load": 0.01, "warmup": 0, "duration": 1, "history": tmp_path / "refused.history"}
    result = cluster.run_client("bench", check=False, **options)
    cluster.run_bench(duration=1, train_rate=0)
    assert gateway.get_model_state() == state
    assert result.returncode == 1
    assert "--train-user-model" in result.stderr

    cluster.run_bench(duration=1, train_user_model=True)
    assert gateway.get_model_state() != state
