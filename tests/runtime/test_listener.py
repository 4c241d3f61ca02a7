"""Stalled connections close, and never lock out a new one."""

import asyncio
from contextlib import asynccontextmanager, closing

import uvloop

from sheafmesh.runtime.server.listener import ConnectionLimits, HttpListener, Port, bind_socket
from tests.runtime.support import TIMEOUT_SECONDS, find_free_address


class LineEcho(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        if data.endswith(b"\n"):
            self.transport.write(data)


@asynccontextmanager
async def serve_echo(limits):
    """Yield a function that opens a connection."""
    listening_socket = bind_socket(find_free_address())
    with closing(HttpListener([Port(listening_socket, LineEcho, lambda: None)], limits)):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            yield lambda: asyncio.open_connection(*listening_socket.getsockname())


async def exchange_line(reader, writer):
    writer.write(b"line\n")
    assert await reader.readline() == b"line\n"


def test_silent_and_trickling_connections_close_while_an_answered_one_stays():
    async def run_clients():
        async with serve_echo(ConnectionLimits(idle_timeout_seconds=2)) as connect:
            active, silent, trickling = [await connect() for _ in range(3)]
            reads = asyncio.gather(silent[0].read(), trickling[0].read(), return_exceptions=True)
            while not reads.done():
                await exchange_line(*active)
                if not trickling[1].is_closing():
                    trickling[1].write(b"x")
                await asyncio.sleep(0.02)
            await exchange_line(*active)
            assert silent[0].at_eof()

    uvloop.run(run_clients())


def test_at_the_limit_the_longest_idle_connection_makes_room():
    async def run_clients():
        async with serve_echo(ConnectionLimits(max_count=4)) as connect:
            active, *stalled = [await connect() for _ in range(4)]
            await asyncio.sleep(0.05)
            await exchange_line(*active)
            await exchange_line(*await connect())
            assert await stalled[0][0].read() == b""
            await exchange_line(*active)

    uvloop.run(run_clients())
