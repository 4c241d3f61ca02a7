"""A small node configuration, its samples, and real node processes."""

import http.client
import multiprocessing
import socket
import time
from contextlib import closing, suppress

import numpy as np
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig
from sheafmesh.mesh.identity import Authority
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.storage.types import SampleBatch

AUTHORITY = Authority(bytes(32))
BEAM_COUNT = 4
TIMEOUT_SECONDS = 90
CONFIG = NodeConfig(
    id="node-a",
    fleet=FleetDefinition(
        name="test",
        authority_key=AUTHORITY.public_key,
        epoch_unix_seconds=time.time(),
        round_seconds=0.25,
        embedding_size=16,
        encoders={
            "radar": EncoderDefinition(input_shape=(2, 3), arguments={"hidden_sizes": [16]}),
            "position": EncoderDefinition(input_shape=(2,), arguments={"hidden_sizes": [16]}),
        },
    ),
    sensors=("radar", "position"),
    tasks=("beam", "blockage"),
    beam_count=BEAM_COUNT,
    uplink_kbps=10_000,
)


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


def build_config(directory, **fields):
    address = find_free_address()
    fields = {"data_directory": str(directory / "data"), "listen_address": address, "http_address": address, **fields}
    return replace(CONFIG, **fields)


def create_samples(row_count, seed=0):
    """Return ids and samples whose best beam is the quadrant of the position."""
    position = np.random.default_rng(seed).uniform(-1, 1, (row_count, 2)).astype(np.float32)
    labels = {
        "beam": np.eye(BEAM_COUNT, dtype=np.float32)[(position > 0) @ [1, 2]],
        "blockage": np.repeat(position[:, :1] > 0, 8, axis=1).astype(np.float32),
    }
    inputs = {"radar": np.repeat(position[:, :, None], 3, axis=2), "position": position}
    return [f"{seed}-{index}" for index in range(row_count)], SampleBatch(inputs, labels)


def wait_until(get_value):
    """Return the first true value of `get_value`, for which a node that does not answer counts as false."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(NodeRequestError):
            if value := get_value():
                return value
        time.sleep(0.02)
    raise TimeoutError(f"the condition was not met within {TIMEOUT_SECONDS} s")


class NodeProcess:
    """A daemon in a child of a fork server, which imports PyTorch once."""

    def __init__(self, config):
        self.config = config
        self.client = create_client(config)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception):
        self.kill()

    def start(self):
        from sheafmesh.runtime.daemon import run_node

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

    def kill(self):
        self.process.kill()
        self.process.join()

    def wait_until_ready(self):
        wait_until(lambda: self.client.get_status()["is_ready"])

    def send_request(self, method, path, body=None, headers=None):
        """Return the status and the body of a raw request."""
        with closing(http.client.HTTPConnection(self.config.http_address, timeout=TIMEOUT_SECONDS)) as connection:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()
