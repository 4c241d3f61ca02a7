"""Accepts the connections of HTTP and gRPC, and closes those that are stalled or idle.

uvloop's own server accepts one connection per loop iteration. Under overload an iteration is long, so new clients
would wait for seconds in the kernel's backlog instead of being answered or refused (journal/serving.md).

A connection's *idle time* is the time since the node last sent data on it, which the kernel keeps. It grows while a
client sends nothing, sends a request or a TLS handshake byte by byte, or does not read its response. The idle timeout
spares a connection with an admitted request in progress.
"""

import asyncio
import resource
import socket
import ssl
import struct
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from sheafmesh.config import InputError, parse_address

BACKLOG = 1024
MAX_CONNECTIONS = 4096
# Descriptors that connections leave for requests to the trainer, publications and the event loops. A small limit
# on descriptors is shared in halves.
RESERVED_DESCRIPTOR_COUNT = 256
# `tcpi_last_data_sent` of Linux's `struct tcp_info`, in milliseconds.
_LAST_DATA_SENT = struct.Struct("44xI")


@dataclass(frozen=True)
class ConnectionLimits:
    """At `max_count` connections, the `eviction_fraction` of them with the longest idle times are closed."""

    max_count: int = MAX_CONNECTIONS
    eviction_fraction: float = 1 / 8
    idle_timeout_seconds: float = 75.0


def bind_socket(address: str, field_name: str = "http_address") -> socket.socket:
    """Return a non-blocking TCP socket, which refuses connections until it listens, or raise `InputError`."""
    host, port = parse_address(address)
    try:
        with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as bound_socket:
            bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if bound_socket.family == socket.AF_INET6:
                bound_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
            bound_socket.bind((host, port))
            bound_socket.setblocking(False)
            return bound_socket.dup()
    except (OSError, TypeError) as error:
        raise InputError(f"{field_name} = {address!r}: {error}") from error


class Port(NamedTuple):
    """Each connection gets a protocol from `create_protocol`, behind TLS if `get_tls_context` returns a context."""

    listening_socket: socket.socket
    create_protocol: Callable[[], asyncio.Protocol]
    get_tls_context: Callable[[], ssl.SSLContext | None]
    list_active_descriptors: Callable[[], set[int]] = set
    descriptors_per_connection: int = 1


class HttpListener:
    """The connections of all `ports` share `limits`, and the process's limit on descriptors."""

    def __init__(self, ports: Sequence[Port], limits: ConnectionLimits) -> None:
        self._ports, self._limits = ports, limits
        # By descriptor. A closed connection stays until its descriptor is reused or `_list_idle_times` runs.
        self._connections: dict[int, tuple[socket.socket, Port]] = {}
        self._descriptor_count = 0
        self._opening_tasks: set[asyncio.Task[None]] = set()
        self._loop = asyncio.get_running_loop()
        for port in ports:
            port.listening_socket.listen(BACKLOG)
            self._loop.add_reader(port.listening_socket, self._accept_connections, port)
        self._close_idle_connections()

    def close(self) -> None:
        """Stop accepting. Open connections belong to their protocols."""
        self._timer.cancel()
        for port in self._ports:
            self._loop.remove_reader(port.listening_socket)
            port.listening_socket.close()

    def _accept_connections(self, port: Port) -> None:
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        max_descriptor_count = max(descriptor_limit - RESERVED_DESCRIPTOR_COUNT, descriptor_limit // 2)

        def is_full() -> bool:
            return len(self._connections) >= self._limits.max_count or self._descriptor_count >= max_descriptor_count

        if is_full() and (idle_times := self._list_idle_times()) and is_full():
            # The stable sort puts the older of two equally idle connections first.
            idle_times.sort(key=lambda item: -item[0])
            for _, connection in idle_times[: 1 + int(self._limits.eviction_fraction * len(idle_times))]:
                self._close_connection(connection)
            return
        while not is_full():
            try:
                connection, _address = port.listening_socket.accept()
            except OSError:
                return
            connection.setblocking(False)
            self._remove_connection(connection.fileno())
            self._connections[connection.fileno()] = connection, port
            self._descriptor_count += port.descriptors_per_connection
            task = self._loop.create_task(self._open_connection(connection, port))
            self._opening_tasks.add(task)
            task.add_done_callback(self._opening_tasks.remove)

    async def _open_connection(self, connection: socket.socket, port: Port) -> None:
        try:
            await self._loop.connect_accepted_socket(port.create_protocol, connection, ssl=port.get_tls_context())
        except OSError:
            connection.close()

    def _close_idle_connections(self) -> None:
        timeout_seconds = self._limits.idle_timeout_seconds
        self._timer: asyncio.TimerHandle = self._loop.call_later(timeout_seconds / 5, self._close_idle_connections)
        active_descriptors = {descriptor for port in self._ports for descriptor in port.list_active_descriptors()}
        for idle_seconds, connection in self._list_idle_times():
            if idle_seconds > timeout_seconds and connection.fileno() not in active_descriptors:
                self._close_connection(connection)

    def _list_idle_times(self) -> list[tuple[float, socket.socket]]:
        for descriptor in [key for key, (connection, _) in self._connections.items() if connection.fileno() < 0]:
            self._remove_connection(descriptor)
        return [(_get_idle_seconds(connection), connection) for connection, _ in self._connections.values()]

    def _remove_connection(self, descriptor: int) -> None:
        if item := self._connections.pop(descriptor, None):
            self._descriptor_count -= item[1].descriptors_per_connection

    def _close_connection(self, connection: socket.socket) -> None:
        """The protocol sees the end of the stream or a failed write, and then closes the descriptor."""
        self._remove_connection(connection.fileno())
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def _get_idle_seconds(connection: socket.socket) -> float:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_SENT.size)
    return int(_LAST_DATA_SENT.unpack(info)[0]) / 1000
