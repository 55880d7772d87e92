"""An export says why it waits for the scrub."""

import http.server
import subprocess
import threading
import urllib.request

from harness.processes import TIMEOUT_SECONDS, build_command
from harness.workload import make_batch

# The encoding of ExportRequest.action = CHECK_SCRUB. An empty ExportReply is PENDING.
CHECK_SCRUB_PREFIX = b"\x08\x06"
MAX_PENDING_REPLY_COUNT = 150  # The command needs about 80 polls to reach its first note.


def test_export_names_the_cause_of_a_long_wait(start_cluster, tmp_path):
    gateway = start_cluster(servers=1).get_gateway()
    gateway.train_batch(make_batch(0))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    has_note = threading.Event()
    pending_replies = iter([b""] * MAX_PENDING_REPLY_COUNT)

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_held = body.startswith(CHECK_SCRUB_PREFIX) and not has_note.is_set()
            reply = next(pending_replies, None) if is_held else None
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
        url = f"http://127.0.0.1:{proxy.server_port}"
        command = build_command("export", tmp_path / "export", url=url)
        try:
            with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
                note = process.stderr.readline()
                has_note.set()
                process.communicate()
        finally:
            proxy.shutdown()
    assert "Waiting for the servers to scrub" in note
    assert process.returncode == 0
    assert (tmp_path / "export/model.toml").exists()
