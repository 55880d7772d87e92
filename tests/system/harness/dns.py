"""A cluster whose hosts are names that a DNS server of the test resolves. Needs root."""

import ipaddress
import socket
import socketserver
import struct
import threading
from unittest import mock

from harness.mounts import write_binary_wrapper
from harness.namespaces import NamespaceCluster, run_script

RESOLVER_OPTIONS = "options timeout:30 attempts:5"
HEADER_BYTES = 12
RECORD_TYPES = {4: 1, 6: 28}  # A and AAAA, by IP version.
NO_ERROR_FLAGS = 0x8180
NO_SUCH_NAME_FLAGS = 0x8183
QUESTION_NAME_POINTER = 0xC000 | HEADER_BYTES


class DnsServer(socketserver.ThreadingUDPServer):
    def __init__(self, listen_address, addresses):
        self.address_family = socket.AF_INET6 if ":" in listen_address else socket.AF_INET
        super().__init__((listen_address, 53), None)
        self.addresses = addresses
        # By name. None means no response.
        self.delay_seconds = {}
        self.is_stopping = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.05,)).start()

    def stop(self):
        self.is_stopping.set()
        self.shutdown()
        self.server_close()

    def finish_request(self, request, client_address):
        query, server_socket = request
        labels, offset = [], HEADER_BYTES
        while length := query[offset]:
            labels.append(query[offset + 1 : offset + 1 + length].decode())
            offset += 1 + length
        name = ".".join(labels)
        if self.is_stopping.wait(self.delay_seconds.get(name, 0)):
            return
        (record_type,) = struct.unpack_from(">H", query, offset + 1)
        address = self.addresses.get(name)
        answer = b""
        if address and RECORD_TYPES[address.version] == record_type:
            fields = (QUESTION_NAME_POINTER, record_type, 1, 0, len(address.packed))
            answer = struct.pack(">HHHIH", *fields) + address.packed
        flags = NO_ERROR_FLAGS if address else NO_SUCH_NAME_FLAGS
        header = query[:2] + struct.pack(">HHHHH", flags, 1, bool(answer), 0, 0)
        server_socket.sendto(header + query[HEADER_BYTES : offset + 5] + answer, client_address)


class DnsCluster(NamespaceCluster):
    def configure(self, model, network="10.0.0.0/24", uses_names=True, **options):
        self.network = ipaddress.ip_network(network)
        self.client_address = str(self.network[254])
        self.uses_names = uses_names
        self.addresses = {}
        super().configure(model, **options)
        # A node must accept IPv4 even where that is not the default of an IPv6 socket.
        for prefix in self.command_prefixes.values():
            run_script([*prefix, "sh"], "echo 1 >/proc/sys/net/ipv6/bindv6only")
        self.dns_server = DnsServer(self.client_address, self.addresses)
        self.resources.callback(self.dns_server.stop)
        files = {
            "/etc/resolv.conf": f"nameserver {self.client_address}\n{RESOLVER_OPTIONS}\n",
            "/etc/nsswitch.conf": "hosts: files dns\n",
        }
        self.binary = write_binary_wrapper(self.directory / "mounts", files)
        # The test's own process is outside the mount namespace.
        get_address_info = socket.getaddrinfo

        def resolve_host(host, *arguments):
            return get_address_info(str(self.addresses.get(host, host)), *arguments)

        self.resources.enter_context(mock.patch("socket.getaddrinfo", resolve_host))

    def get_node_options(self, name):
        return super().get_node_options(name) | {"binary": self.binary}

    def get_host(self, index):
        name = f"host-{index}.test"
        address = self.addresses[name] = self.network[index + 1]
        return name if self.uses_names else str(address)

    def format_address_command(self, host, device):
        address = self.addresses.get(host, host)
        if self.network.version == 4:
            return super().format_address_command(address, device)
        return f"address add {address}/{self.network.prefixlen} dev {device} nodad\n"
