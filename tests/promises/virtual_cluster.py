"""A cluster of VirtualHosts in three zones, deployed with `neurocut init`, TLS and tokens."""

import http.client
import json
import ssl
import time
import tomllib

from virtual_host import SUBNET_PREFIX, VirtualHost, create_bridge, run_command

ZONES = ("east", "west", "north")
HTTPS_PORT = 8470
WAIT_TIMEOUT_SECONDS = 120


class VirtualCluster:
    def __init__(self, binary, directory, model, layout, has_disk_images):
        """`layout` holds the partition, replica and controller counts. Each zone has a gateway."""
        self.partition_count, replica_count, controller_count = layout
        counts = {
            "server": self.partition_count * replica_count,
            "controller": controller_count,
            "gateway": len(ZONES),
        }
        roles = [role for role, count in counts.items() for _ in range(count)]
        (directory / "hosts.txt").write_text(
            "".join(
                f"{SUBNET_PREFIX}.{index + 2} {ZONES[index % len(ZONES)]} role={role} cores=1\n"
                for index, role in enumerate(roles)
            )
        )
        options = [f"--partitions={self.partition_count}", f"--replicas={replica_count}"]
        options += [f"--hosts={directory / 'hosts.txt'}", f"--output={directory / 'deployment'}"]
        # Frequent checkpoints make faults coincide with checkpoint writes and log trimming.
        run_command(binary, "init", "--model", model, "--checkpoint-interval-ms=1000", *options)
        create_bridge()
        nodes = tomllib.loads((directory / "deployment/cluster.toml").read_text())["nodes"]
        self.hosts = [VirtualHost(binary, directory, node, has_disk_images) for node in nodes]
        self.client_directory = directory / "deployment/client"
        self.tolerates_zone_failure = replica_count >= len(ZONES)
        self._tls_context = ssl.create_default_context(cafile=self.client_directory / "ca.crt")
        self._token = (self.client_directory / "admin.token").read_text().strip()

    def get_hosts(self, role):
        return [host for host in self.hosts if host.role == role]

    def get_group(self, partition):
        return [host for host in self.hosts if host.partition == partition]

    def wait_until_healthy(self):
        """Waits for the conditions of docs/operations.md for a restart. Returns the coordinator."""

        def find_coordinator():
            status = self._send_request(self.get_hosts("gateway")[0], "/v1/status")
            health = [node["health"] for node in status.get("nodes", [])]
            is_voting = all(host.is_etcd_voting() for host in self.get_hosts("controller"))
            if health == ["healthy"] * len(self.hosts) and status["is_fresh"] and is_voting:
                return next(host for host in self.hosts if host.name == status["coordinator"])
            return None

        return self._wait_until(find_coordinator, "every node is healthy")

    def wait_until_serving(self, gateway):
        """Waits until `gateway` has shown several new steps with rows, and has returned a score."""
        row_counts = set()

        def has_progressed():
            row_counts.add(self._send_request(gateway, "/v1/status").get("applied_rows"))
            body = '{"transactions": [{"amount": 1}]}'
            has_score = "scores" in self._send_request(gateway, "/v1/score", body)
            return has_score and len(row_counts - {None}) > 3

        self._wait_until(has_progressed, f"{gateway.name} scores and shows new steps")

    def _wait_until(self, get_result, description):
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not (result := get_result()):
            if exited := [host.name for host in self.hosts if host.has_exited()]:
                raise RuntimeError(f"nodes {exited} exited without a signal; see their logs")
            if time.monotonic() > deadline:
                statuses = list(map(self._summarize_status, self.get_hosts("gateway")))
                voters = [host.name for host in self.hosts if host.is_etcd_voting()]
                raise TimeoutError(
                    f"timed out waiting until {description}: {statuses}; etcd voters: {voters}"
                )
            time.sleep(0.1)
        return result

    def _summarize_status(self, gateway):
        status = self._send_request(gateway, "/v1/status")
        summary = {key: status.get(key) for key in ("version", "is_fresh", "phase", "detail")}
        for node in status.get("nodes", []):
            if node["health"] != "healthy":
                summary[node["name"]] = node["health"], node["detail"]
        return summary

    def _send_request(self, gateway, path, body=None):
        """Returns the response's JSON, or an empty dict if there is no response."""
        connection = http.client.HTTPSConnection(
            gateway.address, HTTPS_PORT, timeout=5, context=self._tls_context
        )
        try:
            headers = {"Authorization": f"Bearer {self._token}"}
            connection.request("POST" if body else "GET", path, body, headers)
            return json.load(connection.getresponse())
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()
