"""An export says why it waits for the scrub, and outlasts that wait."""

import contextlib
import http.server
import subprocess
import threading
import urllib.request

from harness.processes import TIMEOUT_SECONDS, build_command, run_neurocut
from harness.workload import make_batch

# The encoding of ExportRequest.action = CHECK_SCRUB. An empty ExportReply is PENDING.
CHECK_SCRUB_PREFIX = b"\x08\x06"
READ_PAGE_PREFIX = b"\x08\x03"  # READ_LEDGER_PAGE.
MAX_PENDING_REPLY_COUNT = 150  # The command needs about 80 polls to reach its first note.


@contextlib.contextmanager
def run_proxy(gateway, intercept_request):
    """Yields its URL. It forwards a request if intercept_request(body) returns no reply."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = intercept_request(body)
            if reply is None:
                data = body if self.command == "POST" else None
                with opener.open(gateway.url + self.path, data, TIMEOUT_SECONDS) as response:
                    reply = response.read()
            self.send_response(200)
            self.send_header("Content-Length", len(reply))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_POST = forward_request  # noqa: N815
        protocol_version = "HTTP/1.1"

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_port}"
        finally:
            proxy.shutdown()


def test_export_names_the_cause_of_a_long_wait(start_cluster, tmp_path):
    gateway = start_cluster(servers=1).get_gateway()
    gateway.train_batch(make_batch(0))
    has_note = threading.Event()
    pending_replies = iter([b""] * MAX_PENDING_REPLY_COUNT)

    def hold_scrub(body):
        is_held = body.startswith(CHECK_SCRUB_PREFIX) and not has_note.is_set()
        return next(pending_replies, None) if is_held else None

    with run_proxy(gateway, hold_scrub) as url:
        command = build_command("export", tmp_path / "export", url=url)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            note = process.stderr.readline()
            has_note.set()
            process.communicate()
    assert "Waiting for the servers to scrub" in note
    assert process.returncode == 0
    assert (tmp_path / "export/model.toml").exists()


def test_export_reads_the_row_pages_before_its_wait(start_cluster, tmp_path):
    """Training may expire them during the wait. 11,000 ids of 19 digits fill a page."""
    (tmp_path / "model.toml").write_text(
        '[features]\ncategorical = ["terminal"]\n[network]\nneurons = 200\n'
    )
    cluster = start_cluster(model=tmp_path / "model.toml", servers=1)
    rows = (
        f"{10**18 + 7919 * index},t{index % 50},{int(index % 3 == 0)}\n" for index in range(20_000)
    )
    (tmp_path / "rows.csv").write_text("id,terminal,fraud\n" + "".join(rows))
    cluster.run_client(
        "train", tmp_path / "rows.csv", label="fraud", id_column="id", assume="exact-ids"
    )
    prefixes = []
    with run_proxy(cluster.get_gateway(), lambda body: prefixes.append(body[:2])) as url:
        run_neurocut("export", tmp_path / "export", url=url)
    wait_index = prefixes.index(CHECK_SCRUB_PREFIX)
    assert READ_PAGE_PREFIX in prefixes[:wait_index]
    assert READ_PAGE_PREFIX not in prefixes[wait_index:]
