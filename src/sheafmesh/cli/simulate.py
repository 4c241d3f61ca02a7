"""`sheafmesh simulate`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.config import InputError


def run_simulate_command(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO", help="The scenario file.")],
    output_directory: Annotated[Path, typer.Option("--output", metavar="DIR", help="Where to write the results.")],
    seed: Annotated[int | None, typer.Option(help="Replaces the scenario's seed.")] = None,
    overrides: Annotated[
        list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A node setting; repeatable.")
    ] = None,
    worker_count: Annotated[
        int | None, typer.Option("--workers", min=1, help="Processes to use. The run does not depend on it.")
    ] = None,
) -> None:
    """Run a scenario on a virtual clock, deterministically for its seed, and report on it."""
    # A multi-threaded BLAS would oversubscribe the cores, and its sums would depend on the thread count.
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    from rich.console import Console
    from rich.progress import MofNCompleteColumn, Progress

    from sheafmesh.cli.report import finish_run
    from sheafmesh.testbed.deployment import Deployment
    from sheafmesh.testbed.scenario import load_scenario
    from sheafmesh.testbed.simulator.runner import choose_worker_count, run_simulation

    deployment = Deployment(load_scenario(scenario_path, seed), overrides or ())
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"--output {output_directory}: {error.strerror}") from error
    worker_count = worker_count or choose_worker_count(deployment.scenario.node_count)
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    # No refresh thread and no redirection: the workers are forked while the display is active.
    with Progress(
        *columns, console=Console(stderr=True), auto_refresh=False, redirect_stdout=False, redirect_stderr=False
    ) as progress:
        task_id = progress.add_task("Simulating rounds", total=deployment.scenario.round_count)

        def report_round(round_number: int) -> None:
            progress.update(task_id, completed=round_number, refresh=True)

        run_simulation(deployment, scenario_path.stem, output_directory, worker_count, report_round)
    finish_run([output_directory])
