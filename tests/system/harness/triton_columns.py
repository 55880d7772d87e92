"""Prints the logits that tritonclient gets for columns. Runs in tritonclient's Python.

Standard input is a JSON object with "address" and "columns", which maps each field to a NumPy dtype
and a list of values. With "explain", the reasons replace the logits.
"""

import json
import sys

import numpy as np
import tritonclient.grpc
import tritonclient.http
from tritonclient.utils import InferenceServerException, np_to_triton_dtype


def score_columns(module, address, columns, explain=0, **encoding_options):
    """Returns the logits, or an error message."""
    inputs = []
    for name, (dtype, values) in columns.items():
        array = np.array(values, dtype=dtype)
        inputs.append(module.InferInput(name, [len(array)], np_to_triton_dtype(array.dtype)))
        inputs[-1].set_data_from_numpy(array, **encoding_options)
    with module.InferenceServerClient(address) as client:
        try:
            result = client.infer(
                "fraud", inputs, parameters={"timeout_ms": 60_000, "explain": explain}
            )
        except InferenceServerException as error:
            return error.message()
        if explain:
            fields = result.as_numpy("reason_field").astype(str).tolist()
            return [fields, result.as_numpy("reason_contribution").tolist()]
        return result.as_numpy("logit").tolist()


if __name__ == "__main__":
    task = json.load(sys.stdin)
    results = {
        "gRPC": score_columns(tritonclient.grpc, **task),
        "REST, binary": score_columns(tritonclient.http, **task),
        "REST, JSON": score_columns(tritonclient.http, **task, binary_data=False),
    }
    print(json.dumps(results))
