"""What all processes of one shard know: the deployment, the clock, the addresses and a table in shared memory.

Node `i` has its own loopback address and listens there on `Shard.node_port`. The nodes are split into slices, each with
its own testbed processes. A node reaches peer `j` at `j`'s address but on its slice's `proxy_port`, where the slice's
emulator listens. The launcher holds both ports on 127.0.0.1, so concurrent clusters get different ones.
"""

import asyncio
import ipaddress
import math
import mmap
import socket
import time
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import accumulate, groupby, pairwise
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig, Peer
from sheafmesh.testbed.city import City
from sheafmesh.testbed.cluster.options import ClusterOptions
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.schedule import Schedule

LOOPBACK_HOST = "127.0.0.1"
FIRST_NODE_HOST = ipaddress.IPv4Address("127.64.0.1")
MAX_SLICE_NODE_COUNT = 128
MAX_SLICE_PARAMETER_COUNT = 70_000_000  # Over its scored nodes, since one scorer evaluates them.

# One row for each node of the fleet. `process_id` is 0 while the node is down. The supervisor writes the row of each
# of its nodes; the emulator that fires an armed crash clears `is_crash_armed`. `capture.py` writes the last two fields.
NODE_ROW = np.dtype(
    [
        ("process_id", np.int32),
        ("start_count", np.int32),
        ("start_time", np.float64),
        ("window_bytes", np.int32),
        ("is_paused", np.bool_),
        ("is_ready", np.bool_),
        ("is_in_sync", np.bool_),
        ("is_crash_armed", np.bool_),
        ("captured_round", np.int32),
        ("overtaken_round", np.int32),
    ],
    align=True,
)


@dataclass(frozen=True)
class Slice:
    """The nodes that one set of testbed processes serves."""

    node_indices: list[int]
    proxy_port: int


@dataclass(frozen=True)
class Shard:
    """`loss_time` is when the previous launcher of a resumed shard died, and None in a new run."""

    deployment: Deployment
    schedule: Schedule
    options: ClusterOptions
    host_indices: list[int]
    http_ports: dict[int, int]
    node_port: int
    loss_time: float | None
    table: NDArray[np.void]
    is_stopping: NDArray[np.bool_]

    def convert_time(self, unix_seconds: float) -> float:
        """Return the testbed time, in rounds, at `unix_seconds`."""
        fleet = self.deployment.fleet
        return (unix_seconds - fleet.epoch_unix_seconds) / fleet.round_seconds

    def get_time(self) -> float:
        """Return the testbed time, in rounds."""
        return self.convert_time(time.time())

    def get_delay_seconds(self, due_time: float) -> float:
        """Return the seconds until `due_time`, or 0 if it has passed."""
        return max((due_time - self.get_time()) * self.deployment.fleet.round_seconds, 0.0)

    async def sleep_until(self, due_time: float) -> None:
        """Return once the testbed time has reached `due_time`. An event loop's timer may fire a millisecond early."""
        while delay_seconds := self.get_delay_seconds(due_time):
            await asyncio.sleep(max(delay_seconds, 0.001))

    def get_url(self, index: int) -> str:
        """Return the base URL of the node's HTTP API."""
        return f"http://{LOOPBACK_HOST}:{self.http_ports[index]}"

    def get_node_directory(self, index: int) -> Path:
        """Return the directory of the node's configuration, identity, log and data directory."""
        return self.options.nodes_directory / self.deployment.node_ids[index]

    def get_data_directory(self, index: int) -> Path:
        """Return the node's data directory."""
        return self.get_node_directory(index) / "data"

    def get_config_path(self, index: int) -> Path:
        """Return the node's configuration file."""
        return self.get_node_directory(index) / "node.toml"

    def build_peers(self, index: int, proxy_port: int) -> tuple[Peer, ...]:
        """Return the node's current peers, at their addresses in the emulator."""
        return self.deployment.build_peers(index, self.get_time(), lambda peer: f"{get_node_host(peer)}:{proxy_port}")

    def build_node_config(self, index: int, proxy_port: int) -> NodeConfig:
        """Return the configuration with which the node boots now."""
        return msgspec.structs.replace(
            self.deployment.build_node_config(index, self.build_peers(index, proxy_port)),
            listen_address=f"{get_node_host(index)}:{self.node_port}",
            http_address=f"{LOOPBACK_HOST}:{self.http_ports[index]}",
        )


def get_node_host(index: int) -> str:
    """Return the loopback address of node `index`."""
    return str(FIRST_NODE_HOST + index)


def assign_hosts(city: City, host_count: int, are_areas_separate: bool = False) -> list[int]:
    """Return each node's host index. Hosts get equal runs of the nodes in order of area, then of x coordinate.

    If `are_areas_separate`, each area's share is rounded to whole hosts, so that the real network can cut it off.
    """
    area_ranks = {area: rank for rank, area in enumerate(city.scenario.area_sizes)}
    nodes = sorted(city.nodes, key=lambda node: (area_ranks[node.area], node.position))
    runs = [list(run) for _, run in groupby(nodes, lambda node: node.area)] if are_areas_separate else [nodes]
    bounds = [round(count * host_count / len(nodes)) for count in accumulate(map(len, runs), initial=0)]
    if len(runs) > host_count:
        raise InputError(f"--external-partitions needs a host for each of {len(runs)} areas, not {host_count}")
    for index in range(1, len(runs)):
        bounds[index] = min(max(bounds[index], bounds[index - 1] + 1), host_count - (len(runs) - index))
    host_indices = [0] * len(nodes)
    for run, (first_index, end_index) in zip(runs, pairwise(bounds), strict=True):
        for rank, node in enumerate(run):
            host_indices[node.index] = first_index + rank * (end_index - first_index) // len(run)
    return host_indices


def build_slices(node_indices: list[int], scored_parameter_count: int, reservations: ExitStack) -> list[Slice]:
    """Deal the nodes out in rotation, so that a busy group is spread over all slices."""
    load = max(len(node_indices) / MAX_SLICE_NODE_COUNT, scored_parameter_count / MAX_SLICE_PARAMETER_COUNT)
    count = min(math.ceil(load), len(node_indices))
    return [Slice(node_indices[rank::count], reserve_port(socket.SOCK_DGRAM, reservations)) for rank in range(count)]


def reserve_port(socket_type: int, reservations: ExitStack, port: int = 0) -> int:
    """Hold a port on 127.0.0.1 until `reservations` closes, so that the kernel assigns it to no other socket.

    A TCP reservation never listens, so a node can still bind the port with SO_REUSEADDR, across its restarts.
    """
    try:
        reservation = reservations.enter_context(socket.socket(socket.AF_INET, socket_type))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, socket_type == socket.SOCK_STREAM)
        reservation.bind((LOOPBACK_HOST, port))
    except OSError as error:
        raise InputError(f"cannot reserve a port at {LOOPBACK_HOST}:{port}: {error}") from error
    return int(reservation.getsockname()[1])


def allocate_shared_array(row_count: int, dtype: np.dtype) -> NDArray:  # type: ignore[type-arg]
    """Return a zeroed array that forked processes share."""
    return np.frombuffer(mmap.mmap(-1, row_count * dtype.itemsize), dtype)
