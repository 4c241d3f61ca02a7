"""What a shard needs before its processes start: directories, keys, ports and an epoch."""

import os
import socket
from contextlib import ExitStack

import msgspec
import numpy as np
from rich.console import Console

from sheafmesh.config import InputError
from sheafmesh.runtime.keys import write_private_file
from sheafmesh.testbed.cluster import capacity, disks, rendezvous, session
from sheafmesh.testbed.cluster.options import ClusterOptions
from sheafmesh.testbed.cluster.preload import warm_up_process
from sheafmesh.testbed.cluster.shard import (
    NODE_ROW,
    Shard,
    Slice,
    allocate_shared_array,
    assign_hosts,
    build_slices,
    reserve_port,
)
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.plan import BOOT_TIME
from sheafmesh.testbed.record.format import Manifest, update_manifest, write_manifest
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.scenario import Scenario

MAX_CLOCK_SKEW_ROUNDS = 0.1
MIN_CLOCK_SKEW_SECONDS = 0.1
# The time to boot and to ingest the initial samples, before the nodes' silent first round ends.
BOOT_SECONDS = 1.5
BOOT_NODE_CPU_SECONDS = 0.15
BOOT_SAMPLE_CPU_SECONDS = 0.0003
SLICE_BOOT_CORE_COUNT = 3


def prepare_shard(
    deployment: Deployment, options: ClusterOptions, resources: ExitStack, console: Console
) -> tuple[Shard, list[Slice]]:
    """Return a new or resumed shard and its slices. `resources` holds their locks and ports."""
    host_indices = assign_hosts(deployment.city, options.host_count, options.are_partitions_external)
    node_indices = [index for index, host_index in enumerate(host_indices) if host_index == options.host_index]
    deployment.verify_budgets()
    session.claim_directories(options, resources)
    _verify_disk_faults(deployment.scenario, options, console)
    warm_up_process(deployment)
    schedule = Schedule(deployment)
    # This computes the heals' bounds, which takes seconds in a large fleet, once and before the epoch is chosen.
    scored_node_count = sum(schedule.is_scored(index, schedule.observed_rounds[-1]) for index in node_indices)
    slices = build_slices(node_indices, scored_node_count * deployment.scenario.parameter_count, resources)
    loss_time = None
    if options.is_resumed:
        state = session.load_session(options, session.compute_run_digest(deployment.scenario, options))
        for port in state.http_ports.values():
            reserve_port(socket.SOCK_STREAM, resources, port)
        lost_seconds = session.find_last_observation_seconds(options)
        loss_time = (lost_seconds - state.epoch_unix_seconds) / deployment.fleet.round_seconds
    else:
        state = _start_session(deployment, options, node_indices, len(slices), resources, console)
    deployment.fleet = msgspec.structs.replace(deployment.fleet, epoch_unix_seconds=state.epoch_unix_seconds)
    shard = Shard(
        deployment=deployment,
        schedule=schedule,
        options=options,
        host_indices=host_indices,
        http_ports=state.http_ports,
        node_port=reserve_port(socket.SOCK_DGRAM, resources),
        loss_time=loss_time,
        table=allocate_shared_array(len(host_indices), NODE_ROW),
        is_stopping=allocate_shared_array(1, np.dtype(np.bool_)),
    )
    return shard, slices


def _start_session(
    deployment: Deployment,
    options: ClusterOptions,
    node_indices: list[int],
    slice_count: int,
    resources: ExitStack,
    console: Console,
) -> session.Session:
    run_digest = session.compute_run_digest(deployment.scenario, options)
    http_ports = {index: reserve_port(socket.SOCK_STREAM, resources) for index in node_indices}
    _write_initial_files(deployment, options, node_indices)
    if options.host_count > 1:
        console.print(f"waiting for all {options.host_count} hosts")
    epoch_unix_seconds = rendezvous.agree_on_epoch(
        options.hosts,
        options.host_index,
        run_digest,
        _estimate_lead_seconds(deployment, node_indices, slice_count),
        max(MAX_CLOCK_SKEW_ROUNDS * deployment.fleet.round_seconds, MIN_CLOCK_SKEW_SECONDS),
    )
    state = session.Session(run_digest, options.host_index, epoch_unix_seconds, http_ports)
    update_manifest(options.output_directory, epoch_unix_seconds=epoch_unix_seconds)
    session.save_session(options, state)
    return state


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
        is_running=True,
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
