"""The link emulator of one slice: it takes its nodes' datagrams, applies the link model, and delivers them.

A datagram is charged at the kernel's receive timestamp, which on loopback is taken inside the sender's system call.
So the budget accounting is exact however far the emulator lags; lag only delays delivery, and is counted.
"""

import hashlib
import heapq
import math
import select
import signal
import socket
import struct
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import count

import msgspec

from sheafmesh.mesh.wire import IP_UDP_HEADER_BYTES, is_file_datagram, open_captured_datagram
from sheafmesh.testbed.city import City
from sheafmesh.testbed.cluster.processes import send_signal
from sheafmesh.testbed.cluster.recording import BackgroundRecorder
from sheafmesh.testbed.cluster.rendezvous import resolve_hosts
from sheafmesh.testbed.cluster.shard import LOOPBACK_HOST, Shard, Slice, get_node_host
from sheafmesh.testbed.links import LinkModel
from sheafmesh.testbed.record.recorder import Recorder

MAX_DATAGRAM_BYTES = 65_535
SOCKET_BUFFER_BYTES = 4 * 2**20
MAX_POLL_SECONDS = 0.1
LATE_DELIVERY_SECONDS = 0.02
# Long enough for a node to read and apply a datagram, and far shorter than the wait for its next commit.
CRASH_DELAY_SECONDS = 0.002
# Sender, receiver and send time, before a datagram that is copied to the scorer.
CAPTURE_HEADER = struct.Struct("<iid")
# Run token, sender and receiver, before a datagram that goes to another host.
_TUNNEL_HEADER = struct.Struct("<8sii")

_SO_TIMESTAMPNS = 35
_SO_RXQ_OVFL = 40
_TIMESPEC = struct.Struct("@ll")
_DROP_COUNT = struct.Struct("@I")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMESPEC.size) + socket.CMSG_SPACE(_DROP_COUNT.size)


class Emulator:
    """`captures` leads to the slice's scorer. `gateway` is the host's socket for other hosts, which all slices read."""

    def __init__(self, shard: Shard, nodes: Slice, captures: socket.socket, gateway: socket.socket | None) -> None:
        deployment = shard.deployment
        self._shard = shard
        self._captures = captures
        self._gateway = gateway
        self._node_ids = deployment.node_ids
        self._links = LinkModel(_build_emulated_city(shard))
        self._schedule = shard.schedule
        self._recorder = BackgroundRecorder(shard)
        self._hosts = resolve_hosts(shard.options.hosts)
        self._token = hashlib.blake2b(msgspec.json.encode(deployment.fleet), digest_size=8).digest()
        self._senders = {(get_node_host(index), shard.node_port): index for index in nodes.node_indices}
        self._local_addresses = {index: (get_node_host(index), shard.node_port) for index in shard.http_ports}
        self._is_crash_armed = shard.table["is_crash_armed"]
        self._last_send_times = dict.fromkeys(nodes.node_indices, -math.inf)
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._timer_numbers = count()
        self._counts: Counter[str] = Counter()
        self._drop_counts: dict[int, int] = {}
        self._poller = select.epoll()
        self._readers: dict[int, Callable[[], None]] = {}
        self._output = _bind_socket(LOOPBACK_HOST, 0)
        for peer in _list_peers(deployment.city, nodes.node_indices):
            proxy = _bind_socket(get_node_host(peer), nodes.proxy_port)
            self._add_reader(proxy, partial(self._receive_from_node, proxy, peer))
        if gateway is not None:
            self._add_reader(gateway, partial(self._receive_from_host, gateway))

    def carry_datagrams(self) -> None:
        """Carry datagrams until the shard stops."""
        shard = self._shard
        self._flush_record()
        while not shard.is_stopping[0]:
            for descriptor, _ in self._poller.poll(min(shard.get_delay_seconds(self._timers[0][0]), MAX_POLL_SECONDS)):
                with suppress(BlockingIOError):
                    self._readers[descriptor]()
            time = shard.get_time()
            while self._timers[0][0] <= time:
                heapq.heappop(self._timers)[2]()
        self._counts["emulator_overflowed_datagrams"] = sum(self._drop_counts.values())
        self._flush_record()
        self._recorder.close()

    def _add_reader(self, reader: socket.socket, callback: Callable[[], None]) -> None:
        self._readers[reader.fileno()] = callback
        self._poller.register(reader, select.EPOLLIN)

    def _add_timer(self, time: float, callback: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (time, next(self._timer_numbers), callback))

    def _flush_record(self) -> None:
        for name, amount in self._counts.items():
            self._recorder.submit_call(Recorder.add_total, name, amount)
        self._counts.clear()
        self._recorder.flush()
        self._add_timer(math.floor(self._shard.get_time()) + 1, self._flush_record)

    def _receive_from_node(self, proxy: socket.socket, receiver: int) -> None:
        data, ancillary, _, source = proxy.recvmsg(MAX_DATAGRAM_BYTES, _ANCILLARY_BYTES)
        sender = self._senders.get(source)
        if sender is None:
            return
        values = {kind: value for _, kind, value in ancillary}
        if _SO_RXQ_OVFL in values:
            (self._drop_counts[receiver],) = _DROP_COUNT.unpack(values[_SO_RXQ_OVFL])
        seconds, nanoseconds = _TIMESPEC.unpack(values[_SO_TIMESTAMPNS])
        time = self._shard.convert_time(seconds + nanoseconds / 1e9)
        sender_id = self._node_ids[sender]
        self._recorder.submit_call(
            Recorder.record_sent, sender_id, time, len(data) + IP_UDP_HEADER_BYTES, is_file_datagram(data)
        )
        self._counts["emulator_datagrams"] += 1
        if self._schedule.is_captured(sender_id, time):
            try:
                self._captures.send(CAPTURE_HEADER.pack(sender, receiver, time) + data, socket.MSG_DONTWAIT)
            except OSError:
                self._counts["emulator_uncaptured_datagrams"] += 1
        # A sender's datagrams to different peers arrive on different sockets, so they may be read out of order.
        link_time = self._last_send_times[sender] = max(self._last_send_times[sender], time)
        for arrival_time in self._links.transmit_datagram(sender, receiver, len(data), link_time):
            self._add_timer(arrival_time, partial(self._forward_datagram, sender, receiver, data, time, arrival_time))

    def _forward_datagram(self, sender: int, receiver: int, data: bytes, sent_time: float, arrival_time: float) -> None:
        if not self._links.is_reachable(sender, receiver, arrival_time):
            return
        shard = self._shard
        self._recorder.submit_call(
            Recorder.record_delivery, self._node_ids[sender], self._node_ids[receiver], sent_time
        )
        if (shard.get_time() - arrival_time) * shard.deployment.fleet.round_seconds > LATE_DELIVERY_SECONDS:
            self._counts["emulator_late_datagrams"] += 1
        if receiver in self._local_addresses:
            self._deliver_datagram(sender, receiver, data)
            return
        assert self._gateway is not None
        try:
            header = _TUNNEL_HEADER.pack(self._token, sender, receiver)
            self._gateway.sendto(header + data, self._hosts[shard.host_indices[receiver]])
            self._counts["emulator_tunnel_sent_datagrams"] += 1
        except OSError:
            self._counts["emulator_unsent_datagrams"] += 1

    def _receive_from_host(self, gateway: socket.socket) -> None:
        data = gateway.recv(MAX_DATAGRAM_BYTES)
        if len(data) >= _TUNNEL_HEADER.size:
            token, sender, receiver = _TUNNEL_HEADER.unpack_from(data)
            if token == self._token and receiver in self._local_addresses and 0 <= sender < len(self._node_ids):
                self._counts["emulator_tunnel_received_datagrams"] += 1
                self._deliver_datagram(sender, receiver, data[_TUNNEL_HEADER.size :])

    def _deliver_datagram(self, sender: int, receiver: int, data: bytes) -> None:
        try:
            self._output.sendto(data, self._local_addresses[receiver])
        except OSError:
            self._counts["emulator_unsent_datagrams"] += 1
        if self._is_crash_armed[receiver] and self._has_update(sender, receiver, data):
            delay = CRASH_DELAY_SECONDS / self._shard.deployment.fleet.round_seconds
            self._add_timer(self._shard.get_time() + delay, partial(self._crash_node, receiver))

    def _has_update(self, sender: int, receiver: int, data: bytes) -> bool:
        get_identity = self._shard.deployment.get_identity
        try:
            return bool(open_captured_datagram(data, get_identity(sender), get_identity(receiver)).frames)
        except ValueError:
            return False

    def _crash_node(self, index: int) -> None:
        if self._is_crash_armed[index]:
            self._is_crash_armed[index] = False
            send_signal(int(self._shard.table["process_id"][index]), signal.SIGKILL)


def open_gateway(address: tuple[str, int]) -> socket.socket:
    """Return the socket through which a host exchanges datagrams with the other hosts."""
    return _bind_socket(*address)


def _bind_socket(host: str, port: int) -> socket.socket:
    bound = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    bound.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
    bound.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
    bound.setsockopt(socket.SOL_SOCKET, _SO_RXQ_OVFL, 1)
    bound.bind((host, port))
    return bound


def _list_peers(city: City, node_indices: list[int]) -> set[int]:
    """Return the nodes that are ever linked to one of `node_indices`."""
    members = set(node_indices)
    bus_links = [(bus, other) for bus, stops in city.bus_stops.items() for stop in stops for other in stop.neighbors]
    return {peer for link in [*city.edges, *bus_links] for node, peer in (link, link[::-1]) if node in members}


def _build_emulated_city(shard: Shard) -> City:
    """Return the city whose link events the emulator applies: without `partition`, if the real network does that."""
    scenario = shard.deployment.scenario
    if not shard.options.are_partitions_external:
        return shard.deployment.city
    events = tuple(event for event in scenario.events if event.kind != "partition")
    return City(msgspec.structs.replace(scenario, events=events))
