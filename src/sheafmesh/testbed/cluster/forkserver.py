"""The parent of a slice's nodes. It only forks and reaps, so its pages stay shared with every node."""

import asyncio
import os
import select
import signal
import socket
import struct
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from sheafmesh.config import InputError, load_node_config
from sheafmesh.node.core import JobResult, Node
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.process import run_node
from sheafmesh.testbed.cluster.capture import order_commits_after_captures
from sheafmesh.testbed.cluster.processes import fork_process
from sheafmesh.testbed.cluster.shard import Shard
from sheafmesh.testbed.faulty_compute import inject_faulty_compute

LOG_FILENAME = "node.log"
# Node index and wall clock offset in seconds.
_REQUEST = struct.Struct("<id")
# Node index, whether the process has exited, and its exit code or else its process id.
_EVENT = struct.Struct("<i?i")


def run_fork_server(shard: Shard, channel: socket.socket) -> None:
    """Start a node for each request on `channel` and report its start and its exit, until `channel` closes."""
    wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(wakeup_writer)
    poller = select.poll()
    for descriptor in (wakeup_reader, channel.fileno()):
        poller.register(descriptor, select.POLLIN)
    node_indices: dict[int, int] = {}
    while True:
        for descriptor, _ in poller.poll():
            if descriptor == wakeup_reader:
                os.read(wakeup_reader, 4096)
            elif request := channel.recv(_REQUEST.size):
                index, clock_offset_seconds = _REQUEST.unpack(request)
                process_id = fork_process("sheafmesh-node", partial(_run_child, shard, index, clock_offset_seconds))
                node_indices[process_id] = index
                channel.send(_EVENT.pack(index, False, process_id))
            else:
                return
        while node_indices and (result := os.waitpid(-1, os.WNOHANG))[0]:
            channel.send(_EVENT.pack(node_indices.pop(result[0]), True, os.waitstatus_to_exitcode(result[1])))


def _run_child(shard: Shard, index: int, clock_offset_seconds: float) -> None:
    """Do what `sheafmesh node CONFIG` does, with the standard streams redirected to the node's log."""
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    log_descriptor = os.open(
        shard.get_node_directory(index) / LOG_FILENAME, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644
    )
    os.dup2(log_descriptor, 1)
    os.dup2(log_descriptor, 2)
    if clock_offset_seconds:
        read_wall_clock = time.time
        time.time = lambda: read_wall_clock() + clock_offset_seconds
    initialize_node = Node.__init__

    def initialize_with_faults(node: Node, *arguments: Any, **keywords: Any) -> None:
        initialize_node(node, *arguments, **keywords)
        inject_faulty_compute(node, shard.deployment.city, index)

    Node.__init__ = initialize_with_faults  # type: ignore[assignment]
    order_commits_after_captures(shard, index, clock_offset_seconds)
    if min_job_rounds := shard.deployment.draw_min_job_rounds(index):
        _prolong_jobs(min_job_rounds * shard.deployment.fleet.round_seconds)
    try:
        run_node(load_node_config(config_path := shard.get_config_path(index)), config_path=config_path)
    except InputError as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        os._exit(2)


def _prolong_jobs(min_seconds: float) -> None:
    """Withhold the result of each job of this process until `min_seconds` after its start, with no core held."""
    run_job = NodeDriver._train_on_leased_core

    def run_prolonged_job(driver: NodeDriver, job: Callable[[], JobResult]) -> JobResult:
        end_seconds = time.monotonic() + min_seconds
        result = run_job(driver, job)
        time.sleep(max(end_seconds - time.monotonic(), 0))
        return result

    NodeDriver._train_on_leased_core = run_prolonged_job  # type: ignore[assignment]


class ForkClient:
    """The supervisor's end of a fork server's channel."""

    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        self._channel.setblocking(False)
        self._send_lock = asyncio.Lock()
        self._starts: dict[int, Callable[[int], None]] = {}
        self._exits: dict[int, Callable[[int], None]] = {}
        asyncio.get_running_loop().add_reader(channel.fileno(), self._read_event)

    async def start_node(self, index: int, clock_offset_seconds: float) -> tuple[int, asyncio.Future[int]]:
        """Return the new process's id, and a future of its exit code, which is negative for a signal."""
        loop = asyncio.get_running_loop()
        started: asyncio.Future[int] = loop.create_future()
        exited: asyncio.Future[int] = loop.create_future()
        self._starts[index], self._exits[index] = started.set_result, exited.set_result
        async with self._send_lock:
            await loop.sock_sendall(self._channel, _REQUEST.pack(index, clock_offset_seconds))
            return await started, exited

    def _read_event(self) -> None:
        if not (event := self._channel.recv(_EVENT.size)):  # The server has exited before this client.
            asyncio.get_running_loop().remove_reader(self._channel.fileno())
            return
        index, has_exited, value = _EVENT.unpack(event)
        (self._exits if has_exited else self._starts).pop(index)(value)
