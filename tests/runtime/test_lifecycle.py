import multiprocessing
import os
import signal
import socket
from collections import Counter

import pytest

from sheafmesh.config import Peer
from sheafmesh.mesh import links, wire
from sheafmesh.runtime.client import create_client
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.process import run_node
from tests.runtime.support import TIMEOUT_SECONDS, build_config, wait_until
from tests.support import AUTHORITY, create_samples


def run_with_few_nonces(config):
    links.REKEY_DATAGRAM_COUNT = 8
    run_node(config, AUTHORITY.issue_identity(config.id))


def run_with_watchdog(config, address):
    """A change of the peers makes the node's loop hang."""

    async def hang_loop(driver, peers):
        signal.sigwait([signal.SIGUSR1])

    os.environ.update(NOTIFY_SOCKET=address, WATCHDOG_USEC="400000")
    NodeDriver.set_peers = hang_loop
    run_node(config, AUTHORITY.issue_identity(config.id))


@pytest.fixture
def start_process():
    context, processes = multiprocessing.get_context("forkserver"), []

    def start_target(target, *arguments):
        processes.append(context.Process(target=target, args=arguments))
        processes[-1].start()
        return processes[-1]

    yield start_target
    for process in processes:
        process.kill()
        process.join()


def test_node_takes_a_new_boot_id_before_its_counter_ends(tmp_path, start_process):
    with socket.socket(type=socket.SOCK_DGRAM) as peer_socket:
        peer_socket.bind(("127.0.0.1", 0))
        peer_socket.settimeout(TIMEOUT_SECONDS)
        config = build_config(tmp_path, peers=(Peer(id="b", address=f"127.0.0.1:{peer_socket.getsockname()[1]}"),))
        process, client, headers = start_process(run_with_few_nonces, config), create_client(config), []
        wait_until(lambda: client.add_samples(*create_samples(50)))
        while len({header.boot_id for header in headers}) < 3:
            headers.append(wire.parse_header(peer_socket.recv(2048)))
    assert max(Counter(header.boot_id for header in headers).values()) <= 10
    assert wait_until(lambda: client.get_status()["sample_count"]) == 50
    process.terminate()
    process.join(TIMEOUT_SECONDS)
    assert process.exitcode == 0


def test_watchdog_is_fed_until_the_loop_hangs(tmp_path, start_process):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager, socket.socket() as connection:
        name = f"sheafmesh-test-watchdog-{os.getpid()}"
        manager.bind(f"\0{name}")
        manager.settimeout(TIMEOUT_SECONDS)
        start_process(run_with_watchdog, config := build_config(tmp_path), f"@{name}")
        assert [manager.recv(100) for _ in range(3)] == [b"WATCHDOG=1"] * 3
        connection.connect(("127.0.0.1", int(config.http_address.rpartition(":")[2])))
        connection.sendall(b'PUT /v1/peers HTTP/1.1\r\nHost: localhost\r\nContent-Length: 12\r\n\r\n{"peers":[]}')
        manager.settimeout(2)
        with pytest.raises(TimeoutError):
            for _ in range(200):
                manager.recv(100)
