"""The resolution of peers' host names."""

import asyncio
import socket
import threading
from contextlib import closing

from sheafmesh.runtime.daemon.udp import DatagramSocket
from tests.runtime.support import find_free_address


def test_event_loop_ends_without_waiting_for_a_look_up(monkeypatch):
    started, released, finished = threading.Event(), threading.Event(), threading.Event()

    def block_look_up(*arguments):
        if not arguments[-1] & socket.AI_NUMERICHOST:
            started.set()
            released.wait(20)
            finished.set()
        raise socket.gaierror

    async def start_look_up():
        with closing(DatagramSocket(find_free_address())) as udp_socket:
            udp_socket.set_addresses(["peer.invalid:7400"])
            resolver = asyncio.create_task(udp_socket.resolve_host_names())
            await asyncio.to_thread(started.wait)
            resolver.cancel()

    monkeypatch.setattr(socket, "getaddrinfo", block_look_up)
    asyncio.run(start_look_up())

    assert not finished.is_set()
    released.set()
