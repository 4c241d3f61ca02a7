"""`sheafmesh simulate`."""

import os
from typing import Annotated

import typer

from sheafmesh.allocator import configure_allocator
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


def run_simulate_command(
    scenario_path: ScenarioArgument,
    output_directory: OutputDirectoryOption,
    seed: SeedOption = None,
    overrides: OverridesOption = None,
    target_score: TargetScoreOption = None,
    references_path: ReferencesOption = None,
    worker_count: Annotated[
        int | None, typer.Option("--workers", min=1, help="Processes to use. The run does not depend on it.")
    ] = None,
) -> None:
    """Run a scenario on a virtual clock, deterministically for its seed, and report on it."""
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    configure_allocator()
    from sheafmesh.cli.progress import show_progress
    from sheafmesh.cli.report import finish_run
    from sheafmesh.testbed.deployment import Deployment
    from sheafmesh.testbed.report.reference_file import read_reference_file
    from sheafmesh.testbed.scenario import load_scenario
    from sheafmesh.testbed.simulator.runner import choose_worker_count, run_simulation

    deployment = Deployment(load_scenario(scenario_path, seed), overrides or ())
    if references_path:
        read_reference_file(references_path, deployment)
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"--output {output_directory}: {error.strerror}") from error
    worker_count = worker_count or choose_worker_count(deployment.scenario.node_count)
    with show_progress("Simulating rounds", deployment.scenario.round_count) as set_progress:
        run_simulation(deployment, scenario_path.stem, output_directory, worker_count, set_progress)
    finish_run([output_directory], target_score=target_score, references_path=references_path)
