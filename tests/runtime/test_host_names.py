"""The resolution of peers' host names."""

import asyncio
import select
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


def test_name_with_several_addresses_settles_on_the_one_that_answers(monkeypatch):
    resolve_address = socket.getaddrinfo

    def resolve_to_two_addresses(host, *arguments):
        if arguments[-1] & socket.AI_NUMERICHOST:
            return resolve_address(host, *arguments)
        return resolve_address("127.0.0.2", *arguments) + resolve_address("127.0.0.1", *arguments)

    async def list_deliveries(peer):
        address, deliveries = f"peer.invalid:{peer.getsockname()[1]}", []
        with closing(DatagramSocket(listen_address)) as udp_socket:
            udp_socket.set_addresses([address])
            await udp_socket._refresh_destination(address)
            for _ in range(5):
                udp_socket.send_datagram(b"hello", address)
                deliveries.append(bool(select.select([peer], [], [], 0.5)[0]))
                if deliveries[-1]:
                    peer.sendto(*peer.recvfrom(16))
                    select.select([udp_socket], [], [], 10)
                    assert list(udp_socket.read_datagrams()) == [(b"hello", address)]
        return deliveries

    listen_address = find_free_address()
    with socket.socket(type=socket.SOCK_DGRAM) as peer, socket.socket(type=socket.SOCK_DGRAM) as silent_socket:
        peer.bind(("127.0.0.1", 0))
        silent_socket.bind(("127.0.0.2", peer.getsockname()[1]))
        monkeypatch.setattr(socket, "getaddrinfo", resolve_to_two_addresses)
        assert asyncio.run(list_deliveries(peer)) == [False, True, True, True, True]
