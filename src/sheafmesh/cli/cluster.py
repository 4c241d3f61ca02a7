"""`sheafmesh cluster`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.cli.exits import exit_with_error
from sheafmesh.cli.parameters import (
    OutputDirectoryOption,
    OverridesOption,
    ReferencesOption,
    ScenarioArgument,
    SeedOption,
    TargetScoreOption,
)
from sheafmesh.config import InputError
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT


def run_cluster_command(
    scenario_path: ScenarioArgument,
    output_directory: OutputDirectoryOption,
    seed: SeedOption = None,
    overrides: OverridesOption = None,
    target_score: TargetScoreOption = None,
    references_path: ReferencesOption = None,
    speed: Annotated[float, typer.Option(help="Divides the duration of a round, and keeps its bytes.")] = 1.0,
    hosts: Annotated[
        str | None, typer.Option(metavar="A,B,C", help="Every shard's host or host:port, the same on each machine.")
    ] = None,
    host_index: Annotated[int | None, typer.Option(help="This machine's index in --hosts, from 0.")] = None,
    data_root: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Where to put the nodes' directories. Default: --output.")
    ] = None,
    is_resumed: Annotated[
        bool, typer.Option("--resume", help="Rejoin the run in --output after this machine has lost power.")
    ] = False,
    are_partitions_external: Annotated[
        bool, typer.Option("--external-partitions", help="Check partition events, but leave them to the real network.")
    ] = False,
) -> None:
    """Run a scenario with one OS process per node, behind emulated links, and report on it."""
    # Thread pools and a CUDA context do not survive a fork.
    os.environ.update(SINGLE_THREAD_ENVIRONMENT, MKL_NUM_THREADS="1", CUDA_VISIBLE_DEVICES="")
    from sheafmesh.testbed.cluster.capacity import measure_machine, verify_capacity
    from sheafmesh.testbed.cluster.options import ClusterOptions, parse_hosts
    from sheafmesh.testbed.scenario import load_scenario

    if (hosts is None) != (host_index is None):
        raise InputError("--hosts and --host-index must be given together")
    options = ClusterOptions(
        name=scenario_path.stem,
        output_directory=output_directory,
        overrides=tuple(overrides or ()),
        speed=speed,
        hosts=() if hosts is None else parse_hosts(hosts),
        host_index=host_index or 0,
        data_root=data_root,
        references_path=references_path,
        is_resumed=is_resumed,
        are_partitions_external=are_partitions_external,
    )
    scenario = load_scenario(scenario_path, seed)
    if scenario.dataset is not None:
        from sheafmesh.testbed.deployment import Deployment

        scenario = Deployment(scenario).scenario  # Sets parameter_count.
    verify_capacity(scenario, options, measure_machine())

    from rich.console import Console

    from sheafmesh.cli.report import finish_run
    from sheafmesh.testbed.cluster.launcher import run_shard
    from sheafmesh.testbed.cluster.processes import WorkerError

    try:
        run_shard(scenario, options, Console(stderr=True, markup=False, highlight=False))
    except WorkerError as error:
        exit_with_error(error)
    if options.host_count == 1:
        finish_run([output_directory], target_score=target_score, references_path=references_path)
    print(f"Shard {options.host_index} is complete. Merge all shards' output directories with `sheafmesh report`.")
