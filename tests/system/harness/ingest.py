"""`neurocut ingest` processes, and a model that shows how each single row was learned."""

import ctypes
import functools
import itertools
import re
import subprocess
from urllib.parse import urlsplit

from harness.gateway import Gateway
from harness.processes import TIMEOUT_SECONDS, build_command, wait_until

INPUT_COUNT = 200_000
# Each key has a weight of its own. Learning its row once moves it by this much, towards the label.
WEIGHT_CHANGE = 0.5 / 1.25**0.5
ROW_TRACKING_MODEL = f"""
[features]
categorical = ["key"]
numeric = ["amount"]

[network]
neurons = {INPUT_COUNT}
layer_shares = [1]
dense_neurons = 0

[training]
output_bias_rate = 0
base_rate_bias = false

[training.input]
output_rate = 1
"""


@functools.cache
def list_keys():
    """Returns keys that have distinct inputs."""
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    compute_hash.restype = ctypes.c_uint64
    compute_hash.argtypes = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64
    seed = compute_hash(b"key", 3, 0)
    keys = (f"k{number}" for number in range(INPUT_COUNT // 2))
    return list({compute_hash(k.encode(), len(k), seed) % INPUT_COUNT: k for k in keys}.values())


class RowTracker:
    """Creates rows with unique keys, and compares the model with the expected labels."""

    def __init__(self):
        self.keys = []
        self.expected_labels = {}

    def create_rows(self, row_count, is_expected=True):
        keys = list_keys()[len(self.keys) :][:row_count]
        self.keys += keys
        rows = [{"key": key, "fraud": int(key.endswith("7"))} for key in keys]
        if is_expected:
            self.expect_rows(rows)
        return rows

    def expect_rows(self, rows):
        self.expected_labels |= {row["key"]: row["fraud"] for row in rows}

    def exclude_rows(self, rows):
        for row in rows:
            del self.expected_labels[row["key"]]

    def check_model(self, gateway):
        """Requires that the model has each expected row exactly once, and no other."""
        version = gateway.fetch_json("/v1/producers/any")["version"]
        chunks = (self.keys[index : index + 1000] for index in range(0, len(self.keys), 1000))
        logits = itertools.chain.from_iterable(
            gateway.score_rows([{"key": key} for key in keys], min_version=version)["logits"]
            for keys in chunks
        )
        actual = {
            key: round((1 + logit / WEIGHT_CHANGE) / 2, 3)
            for key, logit in zip(self.keys, logits, strict=True)
            if logit != 0
        }
        assert actual == self.expected_labels


class IngestProcess:
    def __init__(self, log_file, *arguments, **options):
        self.log_file = log_file
        command = build_command("ingest", *arguments, metrics_address="127.0.0.1:0", **options)
        with log_file.open("w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self):
        self.process.kill()
        self.process.wait()
        print(f"--- {self.log_file}", self.log_file.read_text()[-2000:], sep="\n")

    def wait_for_output(self, pattern):
        def find_match():
            has_exited = self.process.poll() is not None
            match = re.search(pattern, self.log_file.read_text())
            assert match or not has_exited, self.log_file.read_text()
            return match

        return wait_until(find_match, f"ingest prints {pattern}")

    def wait_for_exit(self, exit_status):
        assert self.process.wait(TIMEOUT_SECONDS) == exit_status, self.log_file.read_text()
        return self.log_file.read_text()

    def fetch_metrics(self):
        """Returns the value of each series, without the common prefix."""
        url = urlsplit(self.wait_for_output(r"Metrics: (\S+)\n")[1])
        text = Gateway(f"http://{url.netloc}").send_request(url.path).text
        series = re.findall(r"^neurocut_ingest_(\S+) (\S+)$", text, re.MULTILINE)
        return {name: float(value) for name, value in series}

    def wait_for_metric(self, name, value):
        def has_value():
            assert self.process.poll() is None, self.log_file.read_text()
            return self.fetch_metrics().get(name) == value

        wait_until(has_value, f"{name} is {value}")


class Stream:
    """A cluster with ROW_TRACKING_MODEL, and the options with which `ingest` feeds it."""

    def __init__(self, cluster, broker, directory, resources):
        self.cluster = cluster
        self.broker = broker
        self.directory = directory
        self.resources = resources
        self.rows = RowTracker()
        self.options = {"brokers": broker.address, "topic": "payments", "label": "fraud"}
        self.process_count = 0

    def start_ingest(self, *arguments, **options):
        self.process_count += 1
        log_file = self.directory / f"ingest-{self.process_count}.log"
        urls = [f"--url={url}" for url in self.cluster.list_urls()]
        ingest = IngestProcess(log_file, *arguments, *urls, **self.options | options)
        self.resources.callback(ingest.stop)
        return ingest

    def run_ingest(self, *arguments, exit_status=0, **options):
        """Runs until the end of the topic, and returns the output."""
        return self.start_ingest(*arguments, until_end=True, **options).wait_for_exit(exit_status)

    def check_model(self):
        self.rows.check_model(self.cluster.get_gateway())

    def wait_for_applied_rows(self, row_count):
        gateway = self.cluster.get_gateway()
        wait_until(lambda: gateway.get_model_state()[1] >= row_count, f"{row_count} rows")

    def fetch_ranges(self, partition_index=0):
        producer = f"/v1/producers/kafka:payments:{partition_index}"
        ranges = self.cluster.get_gateway().fetch_json(producer)["ranges"]
        return [(item["first"], item["last"]) for item in ranges]
