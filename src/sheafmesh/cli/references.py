"""`sheafmesh references`: train a scenario's `local` and `central` references, without a run."""

import os
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.cli.parameters import ScenarioArgument, SeedOption
from sheafmesh.config import InputError
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT


def run_references_command(
    scenario_path: ScenarioArgument,
    seed: SeedOption = None,
    output_path: Annotated[
        Path | None, typer.Option("--output", metavar="FILE", help="Also write them to a file for --references.")
    ] = None,
) -> None:
    """Train and cache the local and central references of a scenario, and print their scores."""
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    import numpy as np

    from sheafmesh.cli.progress import show_progress
    from sheafmesh.testbed.deployment import Deployment
    from sheafmesh.testbed.record.schedule import Schedule
    from sheafmesh.testbed.report.reference_file import write_reference_file
    from sheafmesh.testbed.report.reference_rounds import train_references
    from sheafmesh.testbed.scenario import load_scenario

    if output_path and (output_path.is_dir() or not output_path.parent.is_dir()):
        raise InputError(f"--output {output_path}: expected a file in an existing directory")
    deployment = Deployment(load_scenario(scenario_path, seed))
    with show_progress("Training the references", 100) as set_progress:
        references = train_references(deployment, lambda fraction: set_progress(int(100 * fraction)))
    if output_path:
        write_reference_file(output_path, deployment, references)
    weights = Schedule(deployment).scored_weights
    for round_number, nodes in references.items():
        points = [[nodes[index][system]["points"] for system in ("local", "central")] for index in weights]
        local, central = np.average(points, axis=0, weights=list(weights.values()))
        print(f"round {round_number}: local {local:.2f}, central {central:.2f}")
