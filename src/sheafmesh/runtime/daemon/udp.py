"""The node's UDP socket. Sending never blocks: host names are resolved by a background task."""

import asyncio
import errno
import logging
import socket
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from math import inf
from typing import Any

from sheafmesh.config import InputError, parse_address

logger = logging.getLogger(__name__)

# Above the protocol's maximum, so that the node sees an oversized datagram as one and counts the refusal.
RECEIVE_BUFFER_BYTES = 2048
# Bounds the time for which a flood of datagrams can delay HTTP requests.
MAX_DATAGRAMS_PER_READ = 32
RESOLVE_INTERVAL_SECONDS = 30.0
# Far above a node's link count. The source that has been silent longest is forgotten first.
MAX_REPLY_ADDRESS_COUNT = 1024
_IP_PKTINFO = 8  # The `socket` module has it from Python 3.12.
_CONTROL_BUFFER_BYTES = socket.CMSG_SPACE(20)

_ControlMessage = tuple[int, int, bytes]


class DatagramSocket:
    """A non-blocking socket bound to `listen_address`. `dropped_counts` counts unsent datagrams by reason.

    A datagram leaves from the local address to which its destination last sent, since a NAT admits no other.
    """

    def __init__(self, listen_address: str, silence_timeout_seconds: float = RESOLVE_INTERVAL_SECONDS) -> None:
        self._silence_timeout_seconds = silence_timeout_seconds
        host, port = parse_address(listen_address)
        try:
            self._socket = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM)
        except OSError as error:
            if error.errno != errno.EAFNOSUPPORT:
                raise
            if host != "::":
                raise InputError(f"listen_address = {listen_address!r}: {error}") from error
            logger.warning("listen_address = %r serves only IPv4, since the host has no IPv6", listen_address)
            self._socket, host = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), "0.0.0.0"
        try:
            if self._socket.family == socket.AF_INET6:
                self._socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, False)
                self._socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, True)
            else:
                self._socket.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, True)
            self._socket.bind((host, port))
        except (OSError, TypeError) as error:
            self._socket.close()
            raise InputError(f"listen_address = {listen_address!r}: {error}") from error
        self._socket.setblocking(False)
        self._destinations: dict[str, Any] = {}
        self._addresses_by_destination: dict[Any, str] = {}
        self._named_addresses: list[str] = []
        self._alternatives: dict[str, list[Any]] = {}
        self._heard_seconds: dict[str, float] = {}
        self._reply_controls: dict[Any, tuple[list[_ControlMessage], float]] = {}
        self._addresses_changed = asyncio.Event()
        # The event loop waits for its default executor at exit, and a look-up cannot be interrupted.
        self._resolver_executor = ThreadPoolExecutor(thread_name_prefix="resolver")
        self.dropped_counts: Counter[str] = Counter()

    def fileno(self) -> int:
        """Return the descriptor, for the event loop."""
        return self._socket.fileno()

    def close(self) -> None:
        """Close the socket, without waiting for the look-ups in progress."""
        self._resolver_executor.shutdown(wait=False, cancel_futures=True)
        self._socket.close()

    def set_addresses(self, addresses: Iterable[str]) -> None:
        """Replace the destinations. An IP address is usable at once, a host name after `resolve_host_names` ran."""
        self._destinations = {address: self._destinations.get(address) for address in addresses}
        self._named_addresses = []
        self._alternatives = {name: items for name, items in self._alternatives.items() if name in self._destinations}
        for address in self._destinations:
            if destination := self._parse_destination(address):
                self._destinations[address] = destination
            elif address.startswith("["):
                logger.warning("cannot send to peer address %r from listen_address; that peer must send first", address)
            else:
                self._named_addresses.append(address)
        self._index_destinations()
        self._addresses_changed.set()

    async def resolve_host_names(self) -> None:
        """Refresh the destinations forever. A failed look-up keeps the last result.

        A name with several IP addresses keeps one while datagrams arrive from it. Otherwise they take turns.
        """
        while True:
            self._addresses_changed.clear()
            await asyncio.gather(*map(self._refresh_destination, self._named_addresses))
            with suppress(TimeoutError):
                await asyncio.wait_for(self._addresses_changed.wait(), RESOLVE_INTERVAL_SECONDS)

    def send_datagram(self, data: bytes, address: str) -> None:
        """Send one datagram, or count it as dropped."""
        if (alternatives := self._alternatives.get(address)) and self._is_silent(address):
            alternatives.append(alternatives.pop(0))
            self._destinations[address] = alternatives[-1]
        destination = self._destinations.get(address) or self._parse_destination(address)
        if destination is None:
            self.dropped_counts["unresolved_address"] += 1
            return
        controls, expiry_seconds = self._reply_controls.get(destination, ([], -inf))
        try:
            self._socket.sendmsg([data], controls if time.monotonic() < expiry_seconds else [], 0, destination)
        except OSError:
            self._reply_controls.pop(destination, None)  # The host may have lost that address.
            self.dropped_counts["socket_error"] += 1

    def read_datagrams(self) -> Iterator[tuple[bytes, str]]:
        """Yield at most `MAX_DATAGRAMS_PER_READ` datagrams with their sources, spelled as in `set_addresses`."""
        for _ in range(MAX_DATAGRAMS_PER_READ):
            try:
                data, controls, _, source = self._socket.recvmsg(RECEIVE_BUFFER_BYTES, _CONTROL_BUFFER_BYTES)
            except BlockingIOError:
                return
            self._record_local_address(source, controls)
            if address := self._addresses_by_destination.get(source):
                if source == self._destinations[address] or self._is_silent(address):
                    self._destinations[address], self._heard_seconds[address] = source, time.monotonic()
                else:
                    address = None
            yield data, address or _format_address(*source)

    def _record_local_address(self, source: Any, controls: list[_ControlMessage]) -> None:
        self._reply_controls.pop(source, None)
        expiry_seconds = time.monotonic() + self._silence_timeout_seconds
        self._reply_controls[source] = ([_clear_interface_index(*control) for control in controls], expiry_seconds)
        if len(self._reply_controls) > MAX_REPLY_ADDRESS_COUNT:
            del self._reply_controls[next(iter(self._reply_controls))]

    def _index_destinations(self) -> None:
        self._addresses_by_destination = {destination: address for address, destination in self._destinations.items()}
        self._addresses_by_destination |= {item: name for name, items in self._alternatives.items() for item in items}

    def _is_silent(self, address: str) -> bool:
        return time.monotonic() - self._heard_seconds.get(address, -inf) > self._silence_timeout_seconds

    def _parse_destination(self, address: str) -> Any:
        """Return None for a host name, and for an IP address of a family that the socket lacks."""
        try:
            return self._resolve_address(address, socket.AI_NUMERICHOST)[0]
        except (OSError, UnicodeError):
            return None

    def _resolve_address(self, address: str, flags: int = socket.AI_ALL) -> list[Any]:
        host, port = parse_address(address)
        results = socket.getaddrinfo(host, port, self._socket.family, socket.SOCK_DGRAM, 0, flags | socket.AI_V4MAPPED)
        return list(dict.fromkeys(result[-1] for result in results))

    async def _refresh_destination(self, address: str) -> None:
        loop = asyncio.get_running_loop()
        try:
            destinations = await loop.run_in_executor(self._resolver_executor, self._resolve_address, address)
        except (OSError, UnicodeError) as error:
            logger.warning("cannot resolve peer address %r for %s: %s", address, self._socket.family.name, error)
            return
        if address in self._destinations:
            if self._destinations[address] not in destinations:
                self._destinations[address] = destinations[0]
            if set(destinations) != set(self._alternatives.get(address, ())):
                self._alternatives[address] = destinations
            self._index_destinations()


def _clear_interface_index(level: int, kind: int, data: bytes) -> _ControlMessage:
    """Leave the interface to the routing table. Its index is first in `in_pktinfo`, and last in `in6_pktinfo`."""
    return level, kind, bytes(4) + data[4:] if level == socket.IPPROTO_IP else data[:16] + bytes(4)


def _format_address(host: str, port: int, _flow_label: int = 0, scope_id: int = 0) -> str:
    if "." in host:
        return f"{host.removeprefix('::ffff:')}:{port}"
    return f"[{host}%{scope_id}]:{port}" if scope_id else f"[{host}]:{port}"
