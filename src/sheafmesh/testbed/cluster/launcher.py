"""Runs one shard. The launcher preloads the node code once, then forks these processes for each slice of its nodes:

    fork server   parent of the slice's nodes, which run the production daemon
    emulator      carries the nodes' datagrams through the link model, and charges their bytes
    supervisor    applies faults, supplies samples and peers, and polls status, disks and resources
    load          sends prediction requests; several, if their rate needs it
    capture       copies the checkpoints at the end of each observed round
    scorer        scores and probes those copies

Each writes its own part of the record. No process outlives the launcher, however that ends.
"""

import os
import signal
import socket
import time
from contextlib import ExitStack, closing
from functools import partial

import uvloop
from rich.console import Console

from sheafmesh.config import InputError
from sheafmesh.testbed.cluster import rendezvous
from sheafmesh.testbed.cluster.capture import capture_rounds
from sheafmesh.testbed.cluster.emulator import SOCKET_BUFFER_BYTES, Emulator, open_gateway
from sheafmesh.testbed.cluster.forkserver import run_fork_server
from sheafmesh.testbed.cluster.load import LoadGenerator, count_generators
from sheafmesh.testbed.cluster.options import ClusterOptions
from sheafmesh.testbed.cluster.preload import freeze_heap
from sheafmesh.testbed.cluster.preparation import prepare_shard
from sheafmesh.testbed.cluster.processes import WorkerPool, raise_descriptor_limit, set_parent_death_signal
from sheafmesh.testbed.cluster.progress import NodeList, ProgressDisplay
from sheafmesh.testbed.cluster.scorer import Scorer
from sheafmesh.testbed.cluster.shard import (
    Shard,
    Slice,
)
from sheafmesh.testbed.cluster.supervisor import run_supervisor
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import update_manifest
from sheafmesh.testbed.report.reference_file import read_reference_file
from sheafmesh.testbed.report.reference_rounds import train_references
from sheafmesh.testbed.scenario import Scenario

POLL_INTERVAL_SECONDS = 0.1
LOAD_WORKER_NAME = "sheafmesh-load"
# Even at idle priority, training on every core takes caches and sibling hardware threads from the nodes.
REFERENCE_CORE_SHARE = 1 / 8
MIN_REFERENCE_CORE_COUNT = 2


def run_shard(scenario: Scenario, options: ClusterOptions, console: Console) -> None:
    """Run the scenario and leave its record in `options.output_directory`. Call it on the main thread.

    Raise `InputError` if it cannot start, and `WorkerError` if a process of the testbed fails.
    """
    raise_descriptor_limit()
    # This also covers the process pool that trains the references, during the run and in the report after it.
    os.register_at_fork(after_in_child=set_parent_death_signal)
    deployment = Deployment(scenario, options.overrides, options.speed)
    if options.references_path:
        read_reference_file(options.references_path, deployment)
    with ExitStack() as resources:
        resources.callback(signal.signal, signal.SIGTERM, signal.signal(signal.SIGTERM, signal.default_int_handler))
        gateway = _open_gateway(options, resources)
        shard, slices = prepare_shard(deployment, options, resources, console)
        workers = resources.enter_context(closing(WorkerPool()))
        freeze_heap()
        for nodes in slices:
            _start_slice(workers, shard, nodes, gateway)
        if options.host_count == 1 and not options.references_path:
            background = resources.enter_context(closing(WorkerPool()))
            background.start_worker("sheafmesh-refs", partial(_cache_references, deployment))
        _follow_run(workers, shard, console)
        update_manifest(options.output_directory, is_running=False)


def _open_gateway(options: ClusterOptions, resources: ExitStack) -> socket.socket | None:
    if options.host_count == 1:
        return None
    address = rendezvous.get_listen_address(rendezvous.resolve_hosts(options.hosts), options.host_index)
    try:
        return resources.enter_context(open_gateway(address))
    except OSError as error:
        raise InputError(f"--hosts: cannot listen on UDP port {address[1]}: {error}") from error


def _start_slice(workers: WorkerPool, shard: Shard, nodes: Slice, gateway: socket.socket | None) -> None:
    server_end, client_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    capture_writer, capture_reader = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    round_writer, round_reader = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with server_end, client_end, capture_writer, capture_reader, round_writer, round_reader:
        capture_writer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        emulator_descriptors = [end.fileno() for end in (capture_writer, gateway) if end is not None]
        workers.start_worker("sheafmesh-fork", partial(run_fork_server, shard, server_end), [server_end.fileno()])
        workers.start_worker(
            "sheafmesh-links",
            lambda: Emulator(shard, nodes, capture_writer, gateway).carry_datagrams(),
            emulator_descriptors,
        )
        workers.start_worker(
            "sheafmesh-super", lambda: uvloop.run(run_supervisor(shard, nodes, client_end)), [client_end.fileno()]
        )
        generator_count = count_generators(shard.deployment, nodes.node_indices)
        for rank in range(generator_count):
            workers.start_worker(LOAD_WORKER_NAME, partial(_generate_load, shard, nodes, rank, generator_count))
        workers.start_worker(
            "sheafmesh-copy",
            partial(capture_rounds, shard, nodes, capture_reader, round_writer),
            [capture_reader.fileno(), round_writer.fileno()],
        )
        workers.start_worker(
            "sheafmesh-score", lambda: Scorer(shard).observe_rounds(round_reader), [round_reader.fileno()]
        )


def _generate_load(shard: Shard, nodes: Slice, rank: int, generator_count: int) -> None:
    uvloop.run(LoadGenerator(shard, nodes, rank, generator_count).send_requests())


def _cache_references(deployment: Deployment) -> None:
    """Train the report's references on a few cores. The report trains those that are not done when the run ends."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-max(int(REFERENCE_CORE_SHARE * len(cores)), MIN_REFERENCE_CORE_COUNT) :])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    train_references(deployment)


def _follow_run(workers: WorkerPool, shard: Shard, console: Console) -> None:
    """Show progress until the last request is answered, then stop the nodes and wait for the record."""
    node_list = NodeList(shard)
    with ProgressDisplay(shard, console) as display:
        while workers.is_running(LOAD_WORKER_NAME):
            node_list.update_file()
            display.update_display()
            time.sleep(POLL_INTERVAL_SECONDS)
        display.update_display()
    shard.is_stopping[0] = True
    while workers.is_running():
        time.sleep(POLL_INTERVAL_SECONDS)
