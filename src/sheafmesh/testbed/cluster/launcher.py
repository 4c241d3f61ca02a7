"""Runs one shard. The launcher preloads the node code once, then forks five processes for each slice of its nodes:

    fork server   parent of the slice's nodes, which run the production daemon
    emulator      carries the nodes' datagrams through the link model, and charges their bytes
    supervisor    applies faults, supplies samples and peers, and polls status, disks and resources
    load          sends prediction requests
    scorer        scores and probes checkpoints

Each writes its own part of the record. No process outlives the launcher, however that ends.
"""

import os
import signal
import socket
import time
from contextlib import ExitStack, closing
from functools import partial

import msgspec
import numpy as np
import uvloop
from rich.console import Console

from sheafmesh.config import InputError
from sheafmesh.runtime.keys import write_private_file
from sheafmesh.testbed.cluster import capacity, disks, rendezvous, session
from sheafmesh.testbed.cluster.emulator import SOCKET_BUFFER_BYTES, Emulator, open_gateway
from sheafmesh.testbed.cluster.forkserver import run_fork_server
from sheafmesh.testbed.cluster.load import LoadGenerator
from sheafmesh.testbed.cluster.options import ClusterOptions
from sheafmesh.testbed.cluster.preload import freeze_heap, warm_up_process
from sheafmesh.testbed.cluster.processes import WorkerPool, raise_descriptor_limit, set_parent_death_signal
from sheafmesh.testbed.cluster.progress import NodeList, ProgressDisplay
from sheafmesh.testbed.cluster.scorer import Scorer
from sheafmesh.testbed.cluster.shard import (
    NODE_ROW,
    Shard,
    Slice,
    allocate_shared_array,
    assign_hosts,
    build_slices,
    reserve_port,
)
from sheafmesh.testbed.cluster.supervisor import run_supervisor
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.plan import BOOT_TIME
from sheafmesh.testbed.record.format import Manifest, write_manifest
from sheafmesh.testbed.report.scores import train_references
from sheafmesh.testbed.scenario import Scenario

POLL_INTERVAL_SECONDS = 0.1
MAX_CLOCK_SKEW_ROUNDS = 0.1
LOAD_WORKER_NAME = "sheafmesh-load"
# The time to boot and to ingest the initial samples, before the nodes' silent first round ends.
BOOT_SECONDS = 1.5
BOOT_NODE_CPU_SECONDS = 0.15
BOOT_SAMPLE_CPU_SECONDS = 0.0003
SLICE_BOOT_CORE_COUNT = 3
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
    with ExitStack() as resources:
        resources.callback(signal.signal, signal.SIGTERM, signal.signal(signal.SIGTERM, signal.default_int_handler))
        gateway = _open_gateway(options, resources)
        shard, slices = _prepare_shard(deployment, options, resources, console)
        workers = resources.enter_context(closing(WorkerPool()))
        freeze_heap()
        for nodes in slices:
            _start_slice(workers, shard, nodes, gateway)
        if options.host_count == 1:
            background = resources.enter_context(closing(WorkerPool()))
            background.start_worker("sheafmesh-refs", partial(_cache_references, deployment))
        _follow_run(workers, shard, console)


def _open_gateway(options: ClusterOptions, resources: ExitStack) -> socket.socket | None:
    if options.host_count == 1:
        return None
    address = rendezvous.get_listen_address(rendezvous.resolve_hosts(options.hosts), options.host_index)
    try:
        return resources.enter_context(open_gateway(address))
    except OSError as error:
        raise InputError(f"--hosts: cannot listen on UDP port {address[1]}: {error}") from error


def _prepare_shard(
    deployment: Deployment, options: ClusterOptions, resources: ExitStack, console: Console
) -> tuple[Shard, list[Slice]]:
    host_indices = assign_hosts(deployment.city, options.host_count)
    node_indices = [index for index, host_index in enumerate(host_indices) if host_index == options.host_index]
    deployment.verify_budgets()
    session.claim_directories(options, resources)
    _verify_disk_faults(deployment.scenario, options, console)
    warm_up_process(deployment)
    slices = build_slices(node_indices, resources)
    run_digest = session.compute_run_digest(deployment.scenario, options)
    loss_time = None
    if options.is_resumed:
        state = session.load_session(options, run_digest)
        for port in state.http_ports.values():
            reserve_port(socket.SOCK_STREAM, resources, port)
        lost_seconds = session.find_last_observation_seconds(options)
        loss_time = (lost_seconds - state.epoch_unix_seconds) / deployment.fleet.round_seconds
    else:
        http_ports = {index: reserve_port(socket.SOCK_STREAM, resources) for index in node_indices}
        _write_initial_files(deployment, options, node_indices)
        if options.host_count > 1:
            console.print(f"waiting for all {options.host_count} hosts")
        epoch_unix_seconds = rendezvous.agree_on_epoch(
            options.hosts,
            options.host_index,
            run_digest,
            _estimate_lead_seconds(deployment, node_indices, len(slices)),
            max(MAX_CLOCK_SKEW_ROUNDS * deployment.fleet.round_seconds, POLL_INTERVAL_SECONDS),
        )
        state = session.Session(run_digest, options.host_index, epoch_unix_seconds, http_ports)
        session.save_session(options, state)
    deployment.fleet = msgspec.structs.replace(deployment.fleet, epoch_unix_seconds=state.epoch_unix_seconds)
    shard = Shard(
        deployment=deployment,
        options=options,
        host_indices=host_indices,
        http_ports=state.http_ports,
        node_port=reserve_port(socket.SOCK_DGRAM, resources),
        loss_time=loss_time,
        table=allocate_shared_array(len(host_indices), NODE_ROW),
        is_stopping=allocate_shared_array(1, np.dtype(np.bool_)),
    )
    return shard, slices


def _verify_disk_faults(scenario: Scenario, options: ClusterOptions, console: Console) -> None:
    kinds = {event.kind for event in scenario.events}
    if "crash_mid_exchange" in kinds:
        try:
            os.close(disks.arm_kill_on_write(options.nodes_directory, 0))
        except OSError as error:
            raise InputError(f"kind = 'crash_mid_exchange' needs a kernel with dnotify: {error}") from error
    if "power_cut" in kinds and not disks.can_detect_unsynced_writes(options.nodes_directory):
        console.print(
            "note: this kernel or file system does not report unsynced pages, so power_cut is a SIGKILL. "
            "Nodes sync every transaction, so the only difference is that one in progress may survive."
        )


def _write_initial_files(deployment: Deployment, options: ClusterOptions, node_indices: list[int]) -> None:
    manifest = Manifest(
        name=options.name,
        mode="cluster",
        scenario=msgspec.to_builtins(deployment.scenario),
        overrides=options.overrides,
        speed=options.speed,
        shard_index=options.host_index,
        shard_count=options.host_count,
    )
    write_manifest(options.output_directory, manifest)
    for index in node_indices:
        directory = options.nodes_directory / deployment.node_ids[index]
        directory.mkdir()
        identity_path = directory / deployment.build_node_config(index).identity_file
        write_private_file(identity_path, deployment.get_identity(index).to_bytes())


def _estimate_lead_seconds(deployment: Deployment, node_indices: list[int], slice_count: int) -> float:
    """Return how long before the epoch the shard must start, so that its nodes have their samples by round 0."""
    sample_count = sum(deployment.city.nodes[index].initial_sample_count for index in node_indices)
    node_cpu_seconds = BOOT_NODE_CPU_SECONDS + capacity.estimate_round_cpu_seconds(deployment.scenario)
    cpu_seconds = len(node_indices) * node_cpu_seconds + sample_count * BOOT_SAMPLE_CPU_SECONDS
    core_count = min(capacity.measure_machine().core_count, slice_count * SLICE_BOOT_CORE_COUNT)
    round_seconds = deployment.fleet.round_seconds
    return max(-BOOT_TIME * round_seconds, BOOT_SECONDS + cpu_seconds / core_count + round_seconds)


def _start_slice(workers: WorkerPool, shard: Shard, nodes: Slice, gateway: socket.socket | None) -> None:
    server_end, client_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    capture_writer, capture_reader = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    with server_end, client_end, capture_writer, capture_reader:
        capture_writer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        emulator_descriptors = [end.fileno() for end in (capture_writer, gateway) if end is not None]
        workers.start_worker("sheafmesh-fork", partial(run_fork_server, shard, server_end), [server_end.fileno()])
        workers.start_worker(
            "sheafmesh-links", lambda: Emulator(shard, nodes, capture_writer, gateway).run(), emulator_descriptors
        )
        workers.start_worker(
            "sheafmesh-super", lambda: uvloop.run(run_supervisor(shard, nodes, client_end)), [client_end.fileno()]
        )
        workers.start_worker(LOAD_WORKER_NAME, lambda: uvloop.run(LoadGenerator(shard, nodes).run()))
        workers.start_worker(
            "sheafmesh-score", lambda: Scorer(shard, nodes, capture_reader).run(), [capture_reader.fileno()]
        )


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
