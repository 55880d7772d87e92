import signal, time
import pytest
from harness.fault_cluster import FaultCluster
from harness.load import REFUSAL_CODES, CONNECTION_CODES
from harness.workload import BENCH_MODEL

@pytest.mark.parametrize("threads", [4, 2])
def test_races(create_scenario, tmp_path, threads):
    class C(FaultCluster):
        def get_node_options(self, name):
            return super().get_node_options(name) | {"threads": threads}
    s = create_scenario(C, BENCH_MODEL.replace("5_000","20_000"), partitions=2, replicas=2, gateways=1, checkpoint_interval_ms=1000)
    c = s.cluster
    c.start()
    s.start_load(score_rate=100, train_rate=300)
    c.wait_for_training()
    c.wait_for_checkpoint()
    for i in range(4):
        with c.pause_nodes(f"server-{i}", min_seconds=0.5 + i):
            pass
        s.wait_for_recovery()
    c.run_client("training", "pause")
    v = c.get_gateway().score_rows([{"f00": "1"}])["version"]
    c.run_client("snapshot", "create")
    c.run_client("training", "resume")
    for names in (["server-0"], [c.get_coordinator()], c.list_group(1)):
        c.kill_nodes(*names)
        s.restart_nodes(*names)
    c.run_client("export", tmp_path / "export")
    c.run_client("snapshot", "create")
    c.run_client("training", "pause")
    print(c.run_client("rollback", to_version=v))
    c.run_client("training", "resume")
    print(s.check_load(REFUSAL_CODES + CONNECTION_CODES))
    print([(n, c.stop_node(n, signal.SIGTERM)) for n in reversed(c.nodes)])
    print(c.verify_histories())
