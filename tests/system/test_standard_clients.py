"""Unmodified tritonclient and grpcurl, over the Open Inference Protocol."""

import base64
import contextlib
import json
import os
import signal
import subprocess
from array import array
from pathlib import Path

import pytest
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.workload import make_batch, make_transactions

CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
PROGRAM_DIRECTORY = CACHE_DIRECTORY / "neurocut/standard-clients/bin"
SERVICE = "inference.GRPCInferenceService"
HEALTH_SERVICE = "grpc.health.v1.Health"

requires_standard_clients = pytest.mark.skipif(
    not (PROGRAM_DIRECTORY / "grpcurl").exists(),
    reason="tritonclient and grpcurl are absent; scripts/install-standard-clients installs them",
)


def round_to_float32(values):
    return array("f", values).tolist()


def run_program(name, *arguments, request=None):
    return subprocess.run(
        [PROGRAM_DIRECTORY / name, *arguments],
        input=json.dumps(request),
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )


def run_grpcurl(gateway, *arguments, request=None, options=()):
    options = list(options)
    options += ["-cacert", gateway.ca_file] if gateway.ca_file else ["-plaintext"]
    if gateway.token:
        options += ["-H", f"authorization: Bearer {gateway.token}"]
    if request is not None:
        options += ["-emit-defaults", "-d", "@"]
    address = gateway.url.partition("://")[2]
    return run_program("grpcurl", *options, address, *arguments, request=request)


@requires_standard_clients
@pytest.mark.parametrize("is_secure", [False, True])
def test_standard_clients_get_the_scores_of_the_http_interface(start_cluster, is_secure):
    cluster = start_cluster(servers=2, secure=is_secure)
    cluster.get_gateway().train_batch(make_batch(0))
    gateway = cluster.get_gateway(right="score")
    rows = make_transactions("standard", 10_000)
    expected = gateway.score_rows(rows, timeout_ms=60_000)
    scores = round_to_float32(expected["scores"])
    assert len(set(scores)) > 100

    task = {"url": gateway.url, "token": gateway.token, "rows": rows}
    task["ca_file"] = gateway.ca_file and str(gateway.ca_file)
    result = run_program("python", Path(__file__).parent / "harness/triton_driver.py", request=task)
    assert result.returncode == 0, result.stderr
    observations = json.loads(result.stdout)
    for observed in observations["http"], observations["grpc"]:
        assert observed["health"] == [True, True, True, False]
        assert observed["server"] == "neurocut"
        assert observed["inputs"] == ["customer", "terminal", "amount"]
        assert observed["scores"] == scores
        assert observed["logits"] == round_to_float32(expected["logits"])
        assert observed["field_error"] == 'unknown field "custmer"'
        assert ("Bearer TOKEN" in (observed["token_error"] or "")) == is_secure
    assert observations["grpc"]["streamed_scores"] == scores[:40]

    assert run_grpcurl(gateway, "list").stdout.split() == [HEALTH_SERVICE, SERVICE]
    health = run_grpcurl(gateway, HEALTH_SERVICE + "/Check", request={"service": SERVICE})
    assert json.loads(health.stdout) == {"status": "SERVING"}
    assert "rpc ModelInfer" in run_grpcurl(gateway, "describe", SERVICE).stdout
    customer = base64.b64encode(b"c1").decode()
    tensor = {"name": "customer", "datatype": "BYTES", "shape": [1]}
    request = {
        "model_name": "fraud",
        "inputs": [tensor | {"contents": {"bytes_contents": [customer]}}],
    }
    response = json.loads(run_grpcurl(gateway, SERVICE + "/ModelInfer", request=request).stdout)
    assert round_to_float32(response["outputs"][0]["contents"]["fp32Contents"]) == (
        round_to_float32(gateway.score_rows([{"customer": "c1"}])["scores"])
    )
    if is_secure:
        anonymous_gateway = type(gateway)(gateway.url, gateway.ca_file)
        assert "Unauthenticated" in run_grpcurl(anonymous_gateway, "list").stderr
        trainer = cluster.get_gateway(right="train")
        result = run_grpcurl(trainer, SERVICE + "/ModelInfer", request=request)
        assert "PermissionDenied" in result.stderr


def test_readiness_follows_the_ability_to_score(start_cluster):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()

    def is_ready():
        return gateway.send_request("/v2/health/ready").status_code == 200

    wait_until(is_ready, "the gateway is ready")
    with cluster.pause_node("server-0"):
        assert not is_ready()
        assert gateway.send_request("/v2/health/live").status_code == 200
    wait_until(is_ready, "the gateway is ready again")


@requires_standard_clients
def test_grpc_channel_loses_no_score_while_gateways_restart(start_cluster):
    cluster = start_cluster(servers=1, gateways=2)
    addresses = [url.partition("://")[2] for url in cluster.list_urls()]
    driver = Path(__file__).parent / "harness/grpc_load.py"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}

    def restart_gateway(index):
        name = f"gateway-{index}"
        old_pid = cluster.get_pid(name)
        cluster.signal_node(name, signal.SIGTERM)
        wait_until(lambda: cluster.get_pid(name) not in (old_pid, None), f"{name} has restarted")

        def is_ready():
            with contextlib.suppress(ConnectionError):
                return cluster.get_gateway(index).fetch_json("/v2/health/ready")

        wait_until(is_ready, f"{name} is ready")

    with subprocess.Popen([PROGRAM_DIRECTORY / "python", driver, *addresses], **pipes) as process:
        assert process.stdout.readline() == "started\n"
        for index in (0, 1, 0):
            restart_gateway(index)
        output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0
    assert int(output) > 0
