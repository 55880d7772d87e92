"""Prints what an unmodified tritonclient gets from a gateway. Runs in tritonclient's Python.

Standard input is a JSON object with "url", "ca_file", "token" and "rows".
"""

import json
import queue
import ssl
import sys

import numpy as np
import tritonclient.grpc
import tritonclient.http
from tritonclient.utils import InferenceServerException, np_to_triton_dtype


def make_inputs(module, rows):
    inputs = []
    for name in rows[0]:
        values = [row[name] for row in rows]
        array = np.array(values, dtype=object if isinstance(values[0], str) else None)
        inputs.append(module.InferInput(name, [len(rows)], np_to_triton_dtype(array.dtype)))
        inputs[-1].set_data_from_numpy(array)
    return inputs


def connect_client(module, url, ca_file):
    address = url.partition("://")[2]
    if not ca_file:
        return module.InferenceServerClient(address)
    if module is tritonclient.grpc:
        return module.InferenceServerClient(address, ssl=True, root_certificates=ca_file)
    return module.InferenceServerClient(
        address,
        ssl=True,
        ssl_context_factory=lambda **_: ssl.create_default_context(cafile=ca_file),
    )


def get_error_message(function, *arguments, **options):
    try:
        function(*arguments, **options)
    except InferenceServerException as error:
        return error.message()
    return None


def observe_gateway(module, url, ca_file, token, rows):
    client = connect_client(module, url, ca_file)
    options = {"headers": {"authorization": f"Bearer {token}"}} if token else {}
    inputs = make_inputs(module, rows)
    metadata = client.get_model_metadata("fraud", **options)
    server = client.get_server_metadata(**options)
    is_grpc = module is tritonclient.grpc
    logit_result = client.infer(
        "fraud",
        inputs,
        outputs=[module.InferRequestedOutput("logit")],
        parameters={"min_version": 1, "timeout_ms": 60_000},
        **options,
    )
    observations = {
        "health": [
            client.is_server_live(**options),
            client.is_server_ready(**options),
            client.is_model_ready("fraud", **options),
            client.is_model_ready("other", **options),
        ],
        "server": server.name if is_grpc else server["name"],
        "inputs": [i.name for i in metadata.inputs]
        if is_grpc
        else [i["name"] for i in metadata["inputs"]],
        "scores": client.infer("fraud", inputs, **options).as_numpy("score").tolist(),
        "logits": logit_result.as_numpy("logit").tolist(),
        "field_error": get_error_message(
            client.infer, "fraud", make_inputs(module, [{"custmer": "c1"}]), **options
        ),
        "token_error": get_error_message(client.infer, "fraud", inputs),
    }
    if is_grpc:
        results = queue.Queue()
        client.start_stream(lambda result, error: results.put(error or result), **options)
        for row in rows[:40]:
            client.async_stream_infer("fraud", make_inputs(module, [row]))
        scores = (results.get(timeout=120).as_numpy("score") for _ in rows[:40])
        observations["streamed_scores"] = [float(score[0]) for score in scores]
    client.close()
    return observations


if __name__ == "__main__":
    task = json.load(sys.stdin)
    modules = {"http": tritonclient.http, "grpc": tritonclient.grpc}
    print(json.dumps({name: observe_gateway(module, **task) for name, module in modules.items()}))
