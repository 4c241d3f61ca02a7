"""Accepts the HTTP connections, and closes those that are stalled or idle.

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
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from sheafmesh.config import InputError, parse_address

BACKLOG = 1024
MAX_CONNECTIONS = 4096
# Descriptors that connections leave for the database, the UDP socket and the event loops.
RESERVED_DESCRIPTOR_COUNT = 64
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
                bound_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
            bound_socket.bind((host, port))
            bound_socket.setblocking(False)
            return bound_socket.dup()
    except (OSError, TypeError) as error:
        raise InputError(f"{field_name} = {address!r}: {error}") from error


class HttpListener:
    """Gives each connection a protocol from `create_protocol`, behind TLS if `get_tls_context` returns a context."""

    def __init__(
        self,
        listening_socket: socket.socket,
        create_protocol: Callable[[], asyncio.Protocol],
        get_tls_context: Callable[[], ssl.SSLContext | None],
        limits: ConnectionLimits,
        list_active_descriptors: Callable[[], set[int]] = set,
    ) -> None:
        self._list_active_descriptors = list_active_descriptors
        self._socket = listening_socket
        listening_socket.listen(BACKLOG)
        self._create_protocol = create_protocol
        self._get_tls_context = get_tls_context
        self._limits = limits
        # By descriptor. A closed connection stays until its descriptor is reused or `_list_idle_times` runs.
        self._connections: dict[int, socket.socket] = {}
        self._opening_tasks: set[asyncio.Task[None]] = set()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket, self._accept_connections)
        self._close_idle_connections()

    def close(self) -> None:
        """Stop accepting. Open connections belong to their protocols."""
        self._timer.cancel()
        self._loop.remove_reader(self._socket)
        self._socket.close()

    def _accept_connections(self) -> None:
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        max_count = min(self._limits.max_count, descriptor_limit - RESERVED_DESCRIPTOR_COUNT)
        if len(self._connections) >= max_count and len(idle_times := self._list_idle_times()) >= max_count:
            # The stable sort puts the older of two equally idle connections first.
            idle_times.sort(key=lambda item: -item[0])
            for _, connection in idle_times[: 1 + int(self._limits.eviction_fraction * max_count)]:
                self._close_connection(connection)
            return
        while len(self._connections) < max_count:
            try:
                connection, _address = self._socket.accept()
            except OSError:
                return
            connection.setblocking(False)
            self._connections[connection.fileno()] = connection
            task = self._loop.create_task(self._open_connection(connection))
            self._opening_tasks.add(task)
            task.add_done_callback(self._opening_tasks.remove)

    async def _open_connection(self, connection: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(self._create_protocol, connection, ssl=self._get_tls_context())
        except OSError:
            connection.close()

    def _close_idle_connections(self) -> None:
        timeout_seconds = self._limits.idle_timeout_seconds
        active_descriptors = self._list_active_descriptors()
        for idle_seconds, connection in self._list_idle_times():
            if idle_seconds > timeout_seconds and connection.fileno() not in active_descriptors:
                self._close_connection(connection)
        self._timer: asyncio.TimerHandle = self._loop.call_later(timeout_seconds / 5, self._close_idle_connections)

    def _list_idle_times(self) -> list[tuple[float, socket.socket]]:
        self._connections = {key: item for key, item in self._connections.items() if item.fileno() >= 0}
        return [(_get_idle_seconds(connection), connection) for connection in self._connections.values()]

    def _close_connection(self, connection: socket.socket) -> None:
        """The protocol sees the end of the stream or a failed write, and then closes the descriptor."""
        del self._connections[connection.fileno()]
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def _get_idle_seconds(connection: socket.socket) -> float:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_SENT.size)
    return int(_LAST_DATA_SENT.unpack(info)[0]) / 1000
