"""Real node processes."""

import http.client
import multiprocessing
import socket
from contextlib import ExitStack, closing, suppress
from itertools import chain
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from sheafmesh.runtime.client import NodeRequestError, create_client
from tests.support import AUTHORITY, CONFIG, create_samples, poll_until

TIMEOUT_SECONDS = 90

_port_reservations = ExitStack()


def find_free_address():
    """Return an address that no other test process gets, outside the ephemeral ports that clients draw from.

    An abstract Unix socket with the port's name reserves it until this process ends.
    """
    first_port, last_port = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    for port in chain(range(20_000, first_port), range(last_port + 1, 2**16)):
        with suppress(OSError), ExitStack() as sockets:
            sockets.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0sheafmesh-test-port-{port}")
            with socket.create_server(("127.0.0.1", port)), socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
                udp_socket.bind(("127.0.0.1", port))
            _port_reservations.push(sockets.pop_all())
            return f"127.0.0.1:{port}"
    raise OSError("no port is free")


def build_config(directory, **fields):
    address = find_free_address()
    fields = {"data_directory": str(directory / "data"), "listen_address": address, "http_address": address, **fields}
    return replace(CONFIG, **fields)


def wait_until(get_value):
    """Return the first true value of `get_value`, for which a node that does not answer counts as false."""
    return poll_until(get_value, TIMEOUT_SECONDS, (NodeRequestError,))


class NodeProcess:
    """A daemon in a child of a fork server, which imports PyTorch once."""

    def __init__(self, config):
        self.config = config
        self.client = create_client(config)

    def __enter__(self):
        self.start_process()
        return self

    def __exit__(self, *exception):
        self.kill_process()

    def start_process(self):
        from sheafmesh.runtime.daemon.process import run_node

        context = multiprocessing.get_context("forkserver")
        context.set_forkserver_preload([run_node.__module__])
        identity = AUTHORITY.issue_identity(self.config.id, self.config.id.encode().ljust(32))
        is_test_fleet = self.config.fleet.authority_key == AUTHORITY.public_key
        self.process = context.Process(
            target=run_node, args=(self.config, identity if is_test_fleet else None), daemon=True
        )
        self.process.start()
        wait_until(lambda: not self.process.is_alive() or self.client.get_status())
        assert self.process.is_alive()

    def kill_process(self):
        self.process.kill()
        self.process.join()

    def wait_until_ready(self):
        wait_until(lambda: self.client.get_status()["is_ready"])

    def train_model(self):
        """Wait for a model of 200 samples, most of which have no radar reading."""
        sample_ids, batch = create_samples(200)
        batch.inputs["radar"][20:] = np.nan
        self.client.add_samples(sample_ids, batch)
        self.wait_until_ready()

    def send_request(self, method, path, body=None, headers=None):
        """Return the status and the body of a raw request."""
        with closing(http.client.HTTPConnection(self.config.http_address, timeout=TIMEOUT_SECONDS)) as connection:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()
