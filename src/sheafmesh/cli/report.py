"""`sheafmesh report`: merge the shards of a run, check it, and write its report."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, NoReturn

import typer

from sheafmesh.cli.exits import EXIT_FAILURE, EXIT_SUCCESS
from sheafmesh.cli.parameters import ReferencesOption, TargetScoreOption
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT


def run_report_command(
    directories: Annotated[list[Path], typer.Argument(metavar="DIR...", help="The output directory of each shard.")],
    output_directory: Annotated[
        Path | None, typer.Option("--output", metavar="DIR", help="Where to write the report. Default: the first DIR.")
    ] = None,
    target_score: TargetScoreOption = None,
    references_path: ReferencesOption = None,
) -> None:
    """Merge shards, check the promises, and write report.json and report.html."""
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    finish_run(directories, output_directory, target_score, references_path)


def finish_run(
    directories: Sequence[Path],
    output_directory: Path | None = None,
    target_score: float | None = None,
    references_path: Path | None = None,
) -> NoReturn:
    """Write the report, print its summary, and exit with status 0 if the run passed and 1 otherwise."""
    from sheafmesh.cli.progress import show_progress
    from sheafmesh.testbed.report.build import write_report
    from sheafmesh.testbed.report.summary import print_summary

    output_directory = output_directory or directories[0]
    with show_progress("Training the references", 100) as set_progress:
        report = write_report(
            directories,
            output_directory,
            lambda fraction: set_progress(int(100 * fraction)),
            target_score,
            references_path,
        )
    print_summary(report, output_directory)
    raise typer.Exit(EXIT_SUCCESS if report.passed else EXIT_FAILURE)
