"""Runs a scenario on the virtual clock and writes its record."""

import contextlib
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec
import torch

from sheafmesh.testbed.allocator import retain_freed_memory
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import Manifest, write_manifest
from sheafmesh.testbed.simulator.recording import RecordingObserver
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.simulator.workers import run_shards

MIN_NODES_PER_WORKER = 12
# Each window waits for its slowest worker. With more workers than cores, the kernel evens out their jobs.
WORKERS_PER_CORE = 2


def choose_worker_count(node_count: int) -> int:
    """Return enough workers to keep the available cores busy, as far as the fleet gives each enough work."""
    core_count = len(os.sched_getaffinity(0))
    return max(1, min(WORKERS_PER_CORE * core_count, node_count // MIN_NODES_PER_WORKER)) if core_count > 1 else 1


def start_record(deployment: Deployment, name: str, output_directory: Path) -> None:
    """Write the manifest of a simulated run, replacing an earlier run's record."""
    scenario = msgspec.to_builtins(deployment.scenario)
    write_manifest(
        output_directory, Manifest(name=name, mode="simulate", scenario=scenario, overrides=deployment.overrides)
    )


def run_simulation(
    deployment: Deployment,
    name: str,
    output_directory: Path,
    worker_count: int = 1,
    report_round: Callable[[int], None] = lambda round_number: None,
) -> None:
    """Simulate the whole scenario. What the nodes do does not depend on `worker_count`."""

    @contextlib.contextmanager
    def open_shard(node_indices: Sequence[int]) -> Iterator[Simulation]:
        observer = RecordingObserver(deployment, output_directory)
        simulation = Simulation(deployment, observer, node_indices)
        yield simulation
        observer.finish_record(list(simulation.hosts.values()))

    torch.set_num_threads(1)
    retain_freed_memory()
    deployment.verify_budgets()
    start_record(deployment, name, output_directory)
    run_shards(deployment.city, min(worker_count, deployment.scenario.node_count), open_shard, report_round)
