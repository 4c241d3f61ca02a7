"""Measure what QUIC adds to one link's traffic, with aioquic on loopback UDP sockets and a virtual clock.

Each end sends 10 payloads of 1,000 bytes per 10 s round. Certificates are Ed25519, and both ends present one.
Bytes include IP and UDP headers. The `mesh` columns are computed for the mesh's own format, sent once through the same
outages. aioquic is not a dependency of the package: `pip install aioquic` first.

    python benchmarks/quic_overhead.py
"""

import datetime
import random
import socket
import ssl
from dataclasses import dataclass

from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from sheafmesh.mesh.wire import IP_UDP_HEADER_BYTES, PAYLOAD_OVERHEAD_BYTES

PAYLOAD_BYTES = 1000
PAYLOADS_PER_ROUND = 10
ROUND_SECONDS = 10
ROUND_COUNT = 300
TICK_SECONDS = 0.02
PACKET_LOSS = 0.02
MEAN_OUTAGE_SECONDS = 20


@dataclass(frozen=True)
class Case:
    name: str
    payload_interval_seconds: float
    outage_fraction: float = 0.0
    idle_timeout_seconds: float = 60.0
    uses_streams: bool = False


CASES = (
    Case("DATAGRAM frames, one burst", 0.0),
    Case("DATAGRAM frames, spread over the round", 1.0),
    Case("DATAGRAM frames, spread, 10% outage", 1.0, 0.1),
    Case("DATAGRAM frames, spread, 30% outage", 1.0, 0.3),
    Case("DATAGRAM frames, spread, 30% outage, 22 s idle timeout", 1.0, 0.3, 22.0),
    Case("streams, spread, 30% outage", 1.0, 0.3, uses_streams=True),
)


def create_configuration(is_client: bool, idle_timeout_seconds: float) -> QuicConfiguration:
    key, now = Ed25519PrivateKey.generate(), datetime.datetime.now(datetime.UTC)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "node")])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now + datetime.timedelta(days=1))
    return QuicConfiguration(
        is_client=is_client,
        certificate=builder.sign(key, None),
        private_key=key,
        verify_mode=ssl.CERT_NONE,
        idle_timeout=idle_timeout_seconds,
        max_datagram_frame_size=1200,
    )


class Link:
    """Two ends, indexed 0 (client) and 1 (server). Either end's termination replaces both, which favours QUIC."""

    def __init__(self, case: Case, sockets: list[socket.socket]) -> None:
        self.case, self.sockets, self.rng = case, sockets, random.Random(0)
        self.addresses = [udp_socket.getsockname() for udp_socket in sockets]
        self.configurations = [create_configuration(index == 0, case.idle_timeout_seconds) for index in (0, 1)]
        self.is_down = [False, False]
        self.sent_bytes = self.delivered_bytes = self.connection_count = 0
        self.offered_count = self.offered_while_up_count = 0
        self.open_connection(0.0)

    def open_connection(self, now: float) -> None:
        client = QuicConnection(configuration=self.configurations[0])
        client.connect(self.addresses[1], now)
        server = QuicConnection(
            configuration=self.configurations[1],
            original_destination_connection_id=client.original_destination_connection_id,
        )
        # aioquic has no public setting for mutual authentication.
        initialize = server._initialize

        def initialize_with_client_authentication(peer_cid: bytes) -> None:
            initialize(peer_cid)
            server.tls._request_client_certificate = True

        server._initialize = initialize_with_client_authentication
        self.ends, self.is_connected = (client, server), [False, False]
        self.connection_count += 1

    def send_payloads(self) -> None:
        for end, is_connected, is_down in zip(self.ends, self.is_connected, self.is_down, strict=True):
            self.offered_count += 1
            self.offered_while_up_count += not is_down
            if is_connected and self.case.uses_streams:
                end.send_stream_data(end.get_next_available_stream_id(True), bytes(PAYLOAD_BYTES), end_stream=True)
            elif is_connected:
                end.send_datagram_frame(bytes(PAYLOAD_BYTES))

    def run_tick(self, now: float) -> None:
        """Run timers, then deliver what each end sends. The one-way delay is one tick."""
        deliveries = []
        for index, end in enumerate(self.ends):
            fraction = self.case.outage_fraction
            rate = (1 if self.is_down[index] else fraction / (1 - fraction)) / MEAN_OUTAGE_SECONDS
            self.is_down[index] ^= self.rng.random() < rate * TICK_SECONDS
            if (timer := end.get_timer()) is None:
                continue
            if timer <= now:
                end.handle_timer(now)
            for data, address in end.datagrams_to_send(now):
                self.sent_bytes += len(data) + IP_UDP_HEADER_BYTES
                if not self.is_down[index] and self.rng.random() >= PACKET_LOSS:
                    self.sockets[index].sendto(data, address)
                    deliveries.append((1 - index, *self.sockets[1 - index].recvfrom(2048)))
        for index, data, address in deliveries:
            self.ends[index].receive_datagram(data, address, now + TICK_SECONDS)
        self.handle_events(now)

    def handle_events(self, now: float) -> None:
        for index, end in enumerate(self.ends):
            while event := end.next_event():
                if isinstance(event, events.HandshakeCompleted):
                    self.is_connected[index] = True
                elif isinstance(event, events.DatagramFrameReceived | events.StreamDataReceived):
                    self.delivered_bytes += len(event.data)
                elif isinstance(event, events.ConnectionTerminated):
                    self.open_connection(now)
                    return


def measure_case(case: Case, sockets: list[socket.socket]) -> str:
    """Return one row of the table."""
    link = Link(case, sockets)
    round_ticks, interval_ticks = round(ROUND_SECONDS / TICK_SECONDS), case.payload_interval_seconds / TICK_SECONDS
    for tick in range(round_ticks):
        link.run_tick(tick * TICK_SECONDS)
    handshake_bytes, link.sent_bytes = link.sent_bytes, 0
    send_ticks = [round(index * interval_ticks) for index in range(PAYLOADS_PER_ROUND)]
    for tick in range(round_ticks, (ROUND_COUNT + 1) * round_ticks):
        for _ in range(send_ticks.count(tick % round_ticks)):
            link.send_payloads()
        link.run_tick(tick * TICK_SECONDS)
    mesh_delivered_fraction = link.offered_while_up_count / link.offered_count * (1 - PACKET_LOSS)
    columns = (
        case.name,
        handshake_bytes,
        link.connection_count - 1,
        round(link.sent_bytes / ROUND_COUNT / 2),
        f"{link.delivered_bytes / link.offered_count / PAYLOAD_BYTES:.0%}",
        round(link.sent_bytes / link.delivered_bytes * PAYLOAD_BYTES),
        f"{mesh_delivered_fraction:.0%}",
        round((PAYLOAD_BYTES + PAYLOAD_OVERHEAD_BYTES) / mesh_delivered_fraction),
    )
    return f"| {' | '.join(map(str, columns))} |"


def main() -> None:
    print("| case | handshake bytes | reconnects | bytes per end and round | delivered | bytes per delivery ", end="")
    print("| mesh: delivered | mesh: bytes per delivery |")
    print("| --- " * 8 + "|")
    with socket.socket(type=socket.SOCK_DGRAM) as client, socket.socket(type=socket.SOCK_DGRAM) as server:
        for udp_socket in (client, server):
            udp_socket.bind(("127.0.0.1", 0))
            udp_socket.settimeout(1)
        for case in CASES:
            print(measure_case(case, [client, server]), flush=True)


if __name__ == "__main__":
    main()
