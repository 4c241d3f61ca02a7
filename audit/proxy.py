"""UDP proxies on loopback: one socket per direction of each link, which records, drops and injects datagrams."""

import base64
import random
import selectors
import socket
import struct
import threading
import time
from collections import deque

from audit.history import Recorder

Link = tuple[str, str]  # (sender, receiver)
LOOPBACK_HOST = "127.0.0.1"
PACKET_LOSS = 0.02
CAPTURE_DATAGRAM_COUNT = 1000
SO_TIMESTAMP = 29  # Linux; the socket module has no name for it.
TIMEVAL = struct.Struct("ll")


class Proxy:
    """A datagram's recorded time is the kernel's, so a delay in this process does not distort the byte accounting."""

    def __init__(self, links: list[Link], node_ports: dict[str, int], recorder: Recorder, seed: int) -> None:
        self.blocked_links: frozenset[Link] = frozenset()
        self._node_ports, self._recorder = node_ports, recorder
        self._generator = random.Random(seed)
        self._selector = selectors.DefaultSelector()
        self._sockets = {link: self._open_socket(link) for link in links}
        self._captures = {link: deque[tuple[float, bool, bytes]](maxlen=CAPTURE_DATAGRAM_COUNT) for link in links}
        self._is_running = True
        self._thread = threading.Thread(target=self._forward_datagrams)
        self._thread.start()

    def get_address(self, link: Link) -> str:
        """Return the address at which the link's sender reaches its receiver."""
        return f"{LOOPBACK_HOST}:{self._sockets[link].getsockname()[1]}"

    def get_captured_datagrams(self, link: Link, is_delivered: bool, after: float, before: float) -> list[bytes]:
        return [
            data
            for arrival_time, was_delivered, data in self._captures[link].copy()
            if was_delivered == is_delivered and after < arrival_time < before
        ]

    def deliver_datagram(self, link: Link, data: bytes) -> None:
        """Send `data` to the link's receiver, from the address that it has for the sender."""
        sender, receiver = link
        self._sockets[receiver, sender].sendto(data, (LOOPBACK_HOST, self._node_ports[receiver]))

    def close_sockets(self) -> None:
        self._is_running = False
        self._thread.join()
        self._selector.close()
        for link_socket in self._sockets.values():
            link_socket.close()

    def _open_socket(self, link: Link) -> socket.socket:
        link_socket = socket.socket(type=socket.SOCK_DGRAM)
        link_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        link_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        link_socket.bind((LOOPBACK_HOST, 0))
        self._selector.register(link_socket, selectors.EVENT_READ, link)
        return link_socket

    def _forward_datagrams(self) -> None:
        while self._is_running:
            for key, _ in self._selector.select(timeout=0.1):
                self._forward_datagram(key.data)

    def _forward_datagram(self, link: Link) -> None:
        data, ancillary_data, _, _ = self._sockets[link].recvmsg(65536, socket.CMSG_SPACE(TIMEVAL.size))
        seconds, microseconds = TIMEVAL.unpack(ancillary_data[0][2])
        is_delivered = link not in self.blocked_links and self._generator.random() >= PACKET_LOSS
        if is_delivered:
            self.deliver_datagram(link, data)
        self._captures[link].append((time.time(), is_delivered, data))
        self._recorder.write_record(
            "datagram",
            time=seconds + microseconds / 1e6,
            node=link[0],
            receiver=link[1],
            is_delivered=is_delivered,
            size=len(data),
            payload=base64.b64encode(data).decode(),
        )
