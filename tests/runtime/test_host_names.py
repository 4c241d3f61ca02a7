"""The resolution of peers' host names."""

import asyncio
import errno
import select
import socket
import threading
from contextlib import closing

import pytest

from sheafmesh.config import InputError, parse_address
from sheafmesh.runtime.daemon.udp import DatagramSocket
from sheafmesh.runtime.fleet.inventory import read_inventory
from tests.runtime.support import find_free_address
from tests.support import CONFIG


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


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the machine has no IPv6")
@pytest.mark.parametrize(("host", "has_ipv6"), [("::1", True), ("127.0.0.1", True), ("127.0.0.1", False)])
def test_enrolled_nodes_reach_each_other_by_names_of_either_family(tmp_path, monkeypatch, host, has_ipv6):
    resolve_address = socket.getaddrinfo

    def resolve_to_host(name, *arguments):
        return resolve_address(name if arguments[-1] & socket.AI_NUMERICHOST else host, *arguments)

    async def send_datagram(sender, receiver, address):
        sender.set_addresses([address])
        await sender._refresh_destination(address)
        sender.send_datagram(b"hello", address)
        assert not sender.dropped_counts
        assert select.select([receiver], [], [], 30)[0]
        assert [data for data, _ in receiver.read_datagrams()] == [b"hello"]

    addresses = [f"{node_id}.invalid:{parse_address(find_free_address())[1]}" for node_id in "ab"]
    rows = f"id,address,sensors,tasks,neighbours\na,{addresses[0]},radar,beam,b\nb,{addresses[1]},radar,beam,a\n"
    (tmp_path / "inventory.csv").write_text(rows)
    inventory = read_inventory(tmp_path / "inventory.csv", CONFIG.fleet)
    monkeypatch.setattr(socket, "getaddrinfo", resolve_to_host)
    if not has_ipv6:
        monkeypatch.setattr(socket, "socket", Ipv4OnlySocket)
    first, second = (DatagramSocket(inventory.get_listen_address(node_id)) for node_id in "ab")
    with closing(first), closing(second):
        asyncio.run(send_datagram(first, second, addresses[1]))
        asyncio.run(send_datagram(second, first, addresses[0]))


class Ipv4OnlySocket(socket.socket):
    """A socket of a kernel without IPv6."""

    def __init__(self, family=-1, *arguments, **options):
        if family == socket.AF_INET6:
            raise OSError(errno.EAFNOSUPPORT, "Address family not supported by protocol")
        super().__init__(family, *arguments, **options)


def test_ipv6_listen_address_is_refused_on_a_host_without_ipv6(monkeypatch):
    monkeypatch.setattr(socket, "socket", Ipv4OnlySocket)
    with pytest.raises(InputError, match=r"listen_address = '\[::1\]:0': .*not supported"):
        DatagramSocket("[::1]:0")
