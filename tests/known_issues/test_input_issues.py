"""Valid input that is refused."""

import contextlib
import http.server
import threading

from harness.processes import wait_until
from harness.workload import PAYMENT_MODEL, make_transactions
from known_issue import check_promise, known_issue
from neurocut import Client, NeurocutError, Producer

pytestmark = known_issue

CARD_MODEL = """
[features]
categorical = ["card"]

[network]
neurons = 20_000
layer_shares = [1]
dense_neurons = 0
"""


def test_added_category_accepts_a_version_number(start_cluster):
    cluster = start_cluster(CARD_MODEL)
    cluster.run_client("fields", "add", "app_version", categorical=True)

    def score_version(text):
        body = {"transactions": [{"card": "c1", "app_version": text}]}
        return cluster.get_gateway().send_until_decided("/v1/score", body)

    wait_until(lambda: score_version("2.9").status_code == 200, "the gateway has the field")
    response = score_version("2.10")
    check_promise(response.status_code == 200, response.text)


def test_one_learned_until_statement_covers_the_next_window(start_cluster, tmp_path):
    cluster = start_cluster(CARD_MODEL)
    path = tmp_path / "export.csv"

    def train_days(days, **options):
        lines = [
            f"{day * 1000 + index},2024-04-{day:02}T{index // 60:02}:{index % 60:02}:00,"
            f"c{day}-{index},{int(index % 9 == 4)}\n"
            for day in days
            for index in range(300)
        ]
        path.write_text("id,time,card,fraud\n" + "".join(lines))
        return cluster.run_client("train", path, label="fraud", **options)

    train_days([1, 2, 3])
    train_days([2, 3, 4], id_column="id", time_column="time", assume="learned-until=2024-04-03")
    result = train_days([3, 4, 5], check=False)
    check_promise(result.returncode == 0, result.stderr)
    assert cluster.get_gateway().get_model_state()[1] == 5 * 300


@contextlib.contextmanager
def drop_first_batch(gateway):
    """Yields the URL of a proxy that closes the first POST's connection without a response."""
    has_dropped = threading.Event()

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self, body=None):
            response = gateway.send_until_decided(self.path, body)
            self.send_response(response.status_code)
            self.send_header("Content-Length", str(len(response.text.encode())))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(response.text.encode())

        def do_GET(self):
            self.forward_request()

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if has_dropped.is_set():
                self.forward_request(body)
            has_dropped.set()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_producer_accepts_another_batch_after_a_guard_refusal(start_cluster, resources):
    """The first attempt's connection is lost, so the client cannot know its outcome."""
    cluster = start_cluster(PAYMENT_MODEL + "[guards]\nmax_positive_run = 150\n")
    rows = make_transactions(0, 200)
    proxy_url = resources.enter_context(drop_first_batch(cluster.get_gateway()))
    producer = Producer(resources.enter_context(Client(proxy_url)), "ledger")

    def is_refused():
        try:
            producer.send_batch(rows, [1] * len(rows))
        except NeurocutError as error:
            return error.code == "label_run_exceeded"
        raise AssertionError("max_positive_run did not refuse the batch")

    wait_until(is_refused, "the batch gets 409")
    try:
        producer.send_batch(rows, [index % 2 for index in range(len(rows))])
    except ValueError as error:
        check_promise(False, f"the mixed batch raises ValueError: {error}")


def test_python_client_claims_an_empty_range_on_raw_inputs(start_cluster):
    cluster = start_cluster("[network]\nneurons = 5000\n")
    with Client(cluster.list_urls()[0]) as client:

        def claim_range():
            try:
                return client.train_batch("payments", 0, [], [], last_sequence=9)
            except NeurocutError as error:
                check_promise(error.code != "invalid_argument", str(error))
                if not error.is_retryable:
                    raise

        wait_until(claim_range, "the range is applied")
