"""Scores over one gRPC channel until standard input ends. Runs in tritonclient's Python.

The arguments are the gateways' addresses. Prints the number of scores, or fails on the first error.
"""

import select
import sys

import tritonclient.grpc
from triton_driver import make_inputs

if __name__ == "__main__":
    # The default backoff could outlast the interval between two restarts.
    backoff = [("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 100)]
    target = "ipv4:" + ",".join(sys.argv[1:])
    client = tritonclient.grpc.InferenceServerClient(target, channel_args=backoff)
    inputs = make_inputs(tritonclient.grpc, [{"customer": "c1"}])
    client.infer("fraud", inputs)
    print("started", flush=True)
    score_count = 0
    while not select.select([sys.stdin], [], [], 0)[0]:
        client.infer("fraud", inputs)
        score_count += 1
    print(score_count)
