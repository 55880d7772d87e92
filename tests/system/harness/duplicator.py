"""An HTTP proxy that sends each of bench's batches through every gateway at the same time."""

import contextlib
import http.server
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.gateway import Response


class Duplicator(http.server.ThreadingHTTPServer):
    """`bench` gets the one reply that is no duplicate, or else a request to resend."""

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.gateways = [cluster.get_gateway(i) for i in range(len(cluster.list_urls()))]
        # For each acknowledged request body, the replies with status 200 from all its attempts.
        self.acknowledgements = {}
        self.undecided_bodies = set()

    def __enter__(self):
        threading.Thread(target=self.serve_forever).start()
        return self

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def send_batch(self, body):
        with ThreadPoolExecutor(len(self.gateways)) as pool:
            responses = list(pool.map(lambda g: g.send_request("/v1/train", body), self.gateways))
        successes = [response for response in responses if response.status_code == 200]
        if successes:
            self.acknowledgements.setdefault(body, []).extend(r.body for r in successes)
            response = min(successes, key=lambda response: response.body["duplicate"])
            if not response.body["duplicate"] or body in self.undecided_bodies:
                return response
        self.undecided_bodies.add(body)
        return Response(504, '{"error":{"code":"outcome_unknown","message":""}}')

    def check_exactly_once(self):
        assert any(len(replies) > 1 for replies in self.acknowledgements.values())
        for replies in self.acknowledgements.values():
            assert len({reply["applied_version"] for reply in replies}) == 1, replies
            assert sum(not reply["duplicate"] for reply in replies) <= 1, replies


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        # bench closes a connection that has been silent for 5 s, and resends its batches.
        with contextlib.suppress(ConnectionError):
            super().handle()

    def do_GET(self):
        self.write_response(self.server.gateways[0].send_request(self.path))

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.write_response(self.server.send_batch(body))

    def write_response(self, response):
        body = response.text.encode()
        self.send_response_only(response.status_code)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
