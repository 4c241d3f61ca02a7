"""Accepts the HTTP connections.

uvloop's own server accepts one connection per loop iteration. Under overload an iteration is long, so new clients
would wait for seconds in the kernel's backlog instead of being answered or refused (journal/serving.md).
"""

import asyncio
import resource
import socket
from contextlib import suppress

from sheafmesh.config import InputError, parse_address
from sheafmesh.runtime.connection import PredictionEndpoint

BACKLOG = 1024
MAX_CONNECTIONS = 4096
# Descriptors that connections leave for the database, the UDP socket and the event loops.
RESERVED_DESCRIPTOR_COUNT = 64
_REFUSAL_BODY = b'{"error":"too many open connections"}'
_REFUSAL = (
    b"HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nRetry-After: 1\r\nConnection: close\r\n"
    b"Content-Length: %d\r\n\r\n%b" % (len(_REFUSAL_BODY), _REFUSAL_BODY)
)


def open_listening_socket(http_address: str) -> socket.socket:
    """Return a non-blocking socket whose connections have TCP keep-alive, or raise `InputError`."""
    host, port = parse_address(http_address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listening_socket = socket.create_server((host, port), family=family, backlog=BACKLOG)
    except (OSError, TypeError) as error:
        raise InputError(f"http_address = {http_address!r}: {error}") from error
    listening_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    listening_socket.setblocking(False)
    return listening_socket


class HttpListener:
    """Hands the connections to `endpoint`, and answers 503 above the connection limit."""

    def __init__(self, listening_socket: socket.socket, endpoint: PredictionEndpoint) -> None:
        self._socket = listening_socket
        self._endpoint = endpoint
        self._opening_tasks: set[asyncio.Task[None]] = set()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket, self._accept_connections)

    def close(self) -> None:
        """Stop accepting. Open connections belong to the endpoint."""
        self._loop.remove_reader(self._socket)
        self._socket.close()

    def _accept_connections(self) -> None:
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        connection_limit = min(MAX_CONNECTIONS, descriptor_limit - RESERVED_DESCRIPTOR_COUNT)
        open_count = self._endpoint.count_connections()
        for _ in range(BACKLOG):
            try:
                connection, _address = self._socket.accept()
            except OSError:
                return
            connection.setblocking(False)
            if open_count + len(self._opening_tasks) >= connection_limit:
                with connection, suppress(OSError):
                    connection.send(_REFUSAL)
                continue
            task = self._loop.create_task(self._open_connection(connection))
            self._opening_tasks.add(task)
            task.add_done_callback(self._opening_tasks.remove)

    async def _open_connection(self, connection: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(self._endpoint.create_protocol, connection)
        except OSError:
            connection.close()
