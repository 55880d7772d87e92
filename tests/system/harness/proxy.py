"""A TCP proxy that reads the messages between nodes, and drops those that a test selects.

Dropping a message holds the protocol at an exact stage, which needs no switch in the product.
"""

import asyncio
import base64
import contextlib
import functools
import json
import os
import re
import struct
import subprocess
import threading
from collections.abc import Callable
from dataclasses import dataclass

from google.protobuf import descriptor_pb2, message_factory

from harness.fault_cluster import FaultCluster
from harness.gateway import Gateway
from harness.processes import SOURCE_DIRECTORY, wait_until

FRAME_HEADER = struct.Struct("<II")
ETCD_HOST_HEADER = "neurocut%controller"
DECISION_CHECKSUM_BYTES = 8
# A host's proxy address has this much added to its last number.
PROXY_HOST_OFFSET = 100
# The proxy's one thread is the whole network. At the default priority, a busy host delays every
# link by up to seconds. Like the etcd members' -10, this applies only with CAP_SYS_NICE.
PROXY_NICE_VALUE = -15


@functools.cache
def load_message_classes():
    command = ["protoc", "--include_imports", "--descriptor_set_out=/dev/stdout"]
    command += ["wire/messages.proto", "wire/checkpoint.proto", "transport/handshake.proto"]
    output = subprocess.check_output(command, cwd=SOURCE_DIRECTORY / "src")
    return message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(output).file)


def parse_message(class_name, payload):
    return load_message_classes()[f"neurocut.wire.{class_name}"].FromString(payload)


@dataclass(frozen=True)
class Message:
    """`kind` is a field of Envelope, or "etcd_write" or "etcd_success", whose body is a Decision.

    The sender of both etcd kinds is the writing controller, and the receiver is the etcd member.
    """

    kind: str
    sender: str
    receiver: str
    body: object
    http_body: bytes = b""
    # Writes a dropped frame to its connection. Call it only from a predicate.
    deliver_frame: Callable[[], None] | None = None

    def get_write_condition(self):
        """The key and version that an "etcd_write" expects. One write with it can take effect."""
        comparison = json.loads(self.http_body)["compare"][0]
        return comparison["key"], comparison["version"]


async def read_frame(reader):
    header = await reader.readexactly(FRAME_HEADER.size)
    return header, await reader.readexactly(FRAME_HEADER.unpack(header)[0])


async def copy_stream(reader, writer, is_dropped=lambda chunk: False):
    while chunk := await reader.read(1 << 16):
        if not is_dropped(chunk):
            writer.write(chunk)
            await writer.drain()


def get_proxy_host(host):
    subnet, _, number = host.rpartition(".")
    return f"{subnet}.{int(number) + PROXY_HOST_OFFSET}"


class Proxy:
    """Listens at the proxy address of each node. Predicates run on the proxy's thread."""

    def __init__(self, nodes):
        load_message_classes()
        self.names = list(nodes)
        # Tuples of a kind, a predicate, the list of matches, and whether those are dropped.
        self.rules = ()
        self.delivered_write_conditions = set()
        self.errors = []
        self.is_stopping = False
        listeners = []
        for node in nodes.values():
            listeners.append((node["host"], node["port"], self.create_link_pumps))
            if node["role"] == "controller":
                create_pumps = functools.partial(self.create_etcd_pumps, node["name"])
                listeners.append((node["host"], node["etcd_port"], create_pumps))
                listeners.append((node["host"], node["etcd_port"] + 1, self.create_raw_pumps))
        self.thread = threading.Thread(target=asyncio.run, args=[self.serve_all(listeners)])
        self.thread.start()

    def stop(self):
        self.is_stopping = True
        self.thread.join()
        assert not self.errors

    @contextlib.contextmanager
    def apply_rule(self, kind, predicate, drops_matches):
        rule = (kind, predicate, [], drops_matches)
        self.rules += (rule,)
        try:
            yield rule[2]
        finally:
            self.rules = tuple(other for other in self.rules if other is not rule)

    def watch_messages(self, kind, predicate=lambda message: True):
        """A context manager that yields the growing list of matching messages."""
        return self.apply_rule(kind, predicate, drops_matches=False)

    def drop_messages(self, kind, predicate=lambda message: True):
        """Like watch_messages, and the matching messages are not delivered."""
        return self.apply_rule(kind, predicate, drops_matches=True)

    def is_dropped(self, message):
        is_dropped = False
        for kind, predicate, matches, drops_matches in self.rules:
            if kind == message.kind and predicate(message):
                matches.append(message)
                is_dropped |= drops_matches
        return is_dropped

    async def serve_all(self, listeners):
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), PROXY_NICE_VALUE)
        async with contextlib.AsyncExitStack() as servers:
            for host, port, create_pumps in listeners:
                handler = functools.partial(self.serve_connection, host, port, create_pumps)
                server = await asyncio.start_server(
                    handler, get_proxy_host(host), port, backlog=1024
                )
                servers.callback(server.close)
            while not self.is_stopping:
                await asyncio.sleep(0.05)

    async def serve_connection(self, host, port, create_pumps, client_reader, client_writer):
        with contextlib.ExitStack() as stack:
            stack.callback(client_writer.close)
            try:
                node_reader, node_writer = await asyncio.open_connection(host, port)
                stack.callback(node_writer.close)
                pumps = create_pumps((client_reader, node_writer), (node_reader, client_writer))
                tasks = [asyncio.create_task(self.run_pump(pump)) for pump in pumps]
                for task in tasks:
                    stack.callback(task.cancel)
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            except (OSError, asyncio.CancelledError):
                return

    async def run_pump(self, pump):
        try:
            await pump
        except (OSError, asyncio.IncompleteReadError):
            return
        except Exception as error:
            self.errors.append(error)

    def create_raw_pumps(self, requests, replies):
        return copy_stream(*requests), copy_stream(*replies)

    def create_link_pumps(self, requests, replies):
        return self.copy_frames(*requests), self.copy_frames(*replies)

    async def copy_frames(self, reader, writer):
        header, payload = await read_frame(reader)
        handshake = parse_message("Handshake", payload)
        names = self.names[handshake.sender], self.names[handshake.receiver]
        writer.write(header + payload)
        while True:
            header, payload = await read_frame(reader)
            if self.rules and payload:
                envelope = parse_message("Envelope", payload)
                kind = envelope.WhichOneof("body")
                deliver_frame = functools.partial(writer.write, header + payload)
                body = getattr(envelope, kind)
                if self.is_dropped(Message(kind, *names, body, deliver_frame=deliver_frame)):
                    continue
            writer.write(header + payload)
            await writer.drain()

    def parse_etcd_write(self, member_name, http_body):
        """Returns None for reads and for the bootstrap protocol's requests."""
        if b"request_put" not in http_body:
            return None
        put = json.loads(http_body)["success"][0]["request_put"]
        value = base64.b64decode(put["value"])[:-DECISION_CHECKSUM_BYTES]
        if not value or b"removal" in base64.b64decode(put["key"]):
            return None
        decision = parse_message("Decision", value)
        sender = self.names[decision.coordinator]
        return Message("etcd_write", sender, member_name, decision, http_body)

    def create_etcd_pumps(self, member_name, requests, replies):
        write = None
        is_reply_dropped = False

        async def copy_requests(reader, writer):
            nonlocal write
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                body = await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
                write = self.parse_etcd_write(member_name, body)
                if write:
                    if self.is_dropped(write):
                        continue
                    self.delivered_write_conditions.add(write.get_write_condition())
                writer.write(head + body)

        def is_chunk_dropped(chunk):
            nonlocal is_reply_dropped
            if write and b'"succeeded":true' in chunk:
                message = Message("etcd_success", write.sender, write.receiver, write.body)
                is_reply_dropped = self.is_dropped(message)
            return is_reply_dropped

        return copy_requests(*requests), copy_stream(*replies, is_chunk_dropped)


class ProxiedCluster(FaultCluster):
    """Runs without TLS. Links between two servers bypass the proxy, unless proxies_servers."""

    proxy = None

    def configure(self, model, proxies_servers=False, **options):
        super().configure(model, **options)
        self.client_directory = self.directory / "absent"
        text = re.sub(r"(?m)^credentials = .*\n", "", self.cluster_file.read_text())
        server_direct_roles = [] if proxies_servers else ["server"]
        for file_name, direct_roles in (("servers.toml", server_direct_roles), ("others.toml", [])):
            hosts = {n["host"] for n in self.nodes.values() if n["role"] not in direct_roles}
            proxied_text = text
            for host in hosts:
                pattern = re.escape(host) + r"\b"
                proxied_text = re.sub(pattern, get_proxy_host(host), proxied_text)
            (self.output_directory / file_name).write_text(proxied_text)

    def get_node_options(self, name):
        node = self.nodes[name]
        file_name = "servers.toml" if node["role"] == "server" else "others.toml"
        options = {"cluster": self.output_directory / file_name, "listen": node["host"]}
        return super().get_node_options(name) | options

    def list_urls(self):
        gateways = (self.nodes[name] for name in self.list_names("gateway"))
        return [f"http://{node['host']}:{node['http_port']}" for node in gateways]

    def start(self):
        self.proxy = Proxy(self.nodes)
        super().start()

    def stop(self):
        super().stop()
        if self.proxy:
            self.proxy.stop()

    def deliver_write(self, write):
        """Sends a dropped "etcd_write" to its member now, and returns whether it took effect."""
        node = self.nodes[write.receiver]
        member = Gateway(f"http://{node['host']}:{node['etcd_port']}", host_header=ETCD_HOST_HEADER)
        return member.fetch_json("/v3/kv/txn", write.http_body).get("succeeded", False)

    def drop_next_commit(self, kind="etcd_write"):
        """Drops the next write of a step with batches, or its reply, and each repetition of it."""
        first_version = None
        selected_decision = None

        def is_selected(message):
            nonlocal first_version, selected_decision
            decision, record = message.body, message.body.record
            # The first message may repeat a write that has already been delivered.
            first_version = first_version or record.version
            is_new_step = record.version > first_version and record.epoch == decision.epoch
            if selected_decision is None and is_new_step and record.segments:
                selected_decision = decision
            return decision == selected_decision

        return self.proxy.drop_messages(kind, is_selected)

    def hold_next_commit(self):
        """Drops the next write of a step with batches that can still take effect, and every write
        that could fence it off, such as a successor's claim. The commit is the first match."""
        held_condition = None

        def is_held(message):
            nonlocal held_condition
            condition, decision = message.get_write_condition(), message.body
            if (
                held_condition is None
                and decision.record.segments
                and decision.record.epoch == decision.epoch
                and condition not in self.proxy.delivered_write_conditions
            ):
                held_condition = condition
            return condition == held_condition

        return self.proxy.drop_messages("etcd_write", is_held)

    def watch_records(self):
        """Yields the heartbeats that carry committed records, for wait_for_record."""
        return self.proxy.watch_messages("heartbeat", lambda m: m.body.HasField("head"))


def wait_for_record(heartbeats, version):
    """Returns the record that was committed at `version`."""

    def find_record():
        return next((m.body.head for m in heartbeats if m.body.head.version == version), None)

    return wait_until(find_record, f"version {version} is committed")
