"""Producers that misbehave, and restarts, leave the other clients their service."""

import contextlib
import math
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.duplicator import Duplicator
from harness.gateway import RETRYABLE_STATUS_CODES
from harness.namespaces import NamespaceCluster, run_script
from harness.processes import measure_resident_megabytes, wait_until
from harness.workload import BENCH_MODEL, FAULT_MODEL, LIGHT_MODEL, PROBE_ROWS, make_batch

FLOOD_THREAD_COUNT = 4
FLOOD_REQUEST_COUNT = 100


@contextlib.contextmanager
def flood_gateways(cluster, make_body):
    """Sends batches without a pause. Yields the growing list of final responses."""
    responses = []
    is_finished = threading.Event()

    def send_batches(thread_index):
        gateway = cluster.get_gateway(thread_index % 2)
        while not is_finished.is_set():
            response = gateway.send_request("/v1/train", make_body(len(responses)))
            if response.status_code not in RETRYABLE_STATUS_CODES:
                responses.append(response)

    with ThreadPoolExecutor(FLOOD_THREAD_COUNT) as pool:
        results = pool.map(send_batches, range(FLOOD_THREAD_COUNT))
        try:
            wait_until(lambda: len(responses) >= FLOOD_REQUEST_COUNT, "the flood is under way")
            yield responses
        finally:
            is_finished.set()
        list(results)


def test_flood_of_duplicates(start_scenario):
    scenario = start_scenario()
    cluster = scenario.cluster
    duplicator = scenario.resources.enter_context(Duplicator(cluster))
    scenario.start_load(urls=[duplicator.url], score_rate=0, ca_file=None, token_file=None)
    bodies = wait_until(lambda: list(duplicator.acknowledgements), "a batch is acknowledged")
    with flood_gateways(cluster, lambda index: bodies[index % len(bodies)]) as responses:
        cluster.wait_for_training(step_count=20)
    assert all(response.body["duplicate"] for response in responses)
    scenario.finish()


def test_flood_of_rows_over_the_work_limit(start_scenario):
    visit_limit = 15_000 if FAULT_MODEL == LIGHT_MODEL else 120_000
    scenario = start_scenario(model_text=f"{FAULT_MODEL}max_visits_per_row = {visit_limit}\n")
    input_count = scenario.cluster.get_gateway().fetch_json("/v1/model")["input_count"]
    row = {"indices": list(range(input_count)), "values": [1] * input_count}

    def make_body(sequence):
        return {"producer_id": "flood", "sequence": sequence, "inputs": [row], "labels": [1]}

    with flood_gateways(scenario.cluster, make_body) as responses:
        scenario.cluster.wait_for_training(step_count=20)
    assert {response.body["error"]["code"] for response in responses} == {"limit_exceeded"}
    scenario.finish()


def test_huge_inputs_leave_the_model_finite_and_recoverable(start_cluster):
    cluster = start_cluster()
    gateway = cluster.get_gateway()

    def make_body(sequence, value):
        rows = [{"indices": [index], "values": [value * (-1) ** sequence]} for index in range(200)]
        return {"producer_id": "huge", "sequence": sequence, "inputs": rows, "labels": [1] * 200}

    assert gateway.send_until_decided("/v1/train", make_body(0, 3e38)).status_code == 413
    for sequence in range(20):
        gateway.train_batch(make_body(sequence, 4e6))
    gateway.train_batch(make_batch(0))
    state, logits = gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)["logits"]
    assert all(map(math.isfinite, logits))
    cluster.kill_all_processes()
    cluster.start()
    gateway = cluster.get_gateway()
    assert (gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)["logits"]) == (state, logits)


def test_memory_does_not_grow_with_the_version_count(start_scenario):
    """The soak run also checks latency, and the other roles."""
    scenario = start_scenario()
    cluster = scenario.cluster
    pid = cluster.processes["server-0"].pid
    # A server retains the versions of the last 3 s, which are up to 30.
    cluster.wait_for_training(step_count=35)
    initial_megabytes = measure_resident_megabytes(pid)
    cluster.wait_for_training(step_count=100)
    assert measure_resident_megabytes(pid) < 1.25 * initial_megabytes
    scenario.finish()


def test_messages_larger_than_the_socket_buffers(create_scenario):
    """A step's gradients and deltas are hundreds of kilobytes, and every buffer has 16 KiB."""
    scenario = create_scenario(NamespaceCluster, model_text=BENCH_MODEL)
    cluster = scenario.cluster
    for prefix in cluster.command_prefixes.values():
        paths = [f"/proc/sys/net/ipv4/{name}" for name in ("tcp_rmem", "tcp_wmem")]
        run_script([*prefix, "tee", *paths], "4096 16384 16384")
    cluster.start()
    scenario.start_load()
    cluster.wait_for_training(step_count=20)
    cluster.kill_nodes("server-0")
    cluster.wipe_disk("server-0")
    scenario.restart_nodes("server-0")
    scenario.finish()
