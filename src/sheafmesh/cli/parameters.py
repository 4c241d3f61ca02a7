"""The arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer


def _validate_target_score(value: float | None) -> float | None:
    if value is not None and not 0 <= value <= 100:
        raise typer.BadParameter(f"{value} is not a score from 0 to 100")
    return value


ConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The node's node.toml.")]
ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO", help="The scenario file.")]
OutputDirectoryOption = Annotated[Path, typer.Option("--output", metavar="DIR", help="Where to write the results.")]
SeedOption = Annotated[int | None, typer.Option("--seed", help="Replaces the scenario's seed.")]
OverridesOption = Annotated[
    list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A node setting; repeatable.")
]
TargetScoreOption = Annotated[
    float | None,
    typer.Option(
        "--target-score",
        callback=_validate_target_score,
        help="Report rounds_to_score: the first round from which the fleet scores at least this many points.",
    ),
]
ReferencesOption = Annotated[
    Path | None,
    typer.Option("--references", metavar="FILE", help="A file of `sheafmesh references`, in place of training them."),
]
SampleFilesArgument = Annotated[
    list[Path],
    typer.Argument(
        metavar="FILE...", help="NumPy, CSV, Parquet or MATLAB files, with arrays named by sensor and task."
    ),
]
ColumnsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--columns",
        metavar="NAME=COLUMN,...",
        help="The file's columns or arrays of a sensor, a task or id, as in position=lat,lon or 'beam=p*'; repeatable.",
    ),
]
UrlOption = Annotated[str | None, typer.Option("--url", help="The node's URL, if it runs on another machine.")]
InstalledOption = Annotated[
    bool, typer.Option("--installed", help="The node starts from CONFIG, although it has not started from it yet.")
]
IdColumnOption = Annotated[
    str | None, typer.Option("--id-column", metavar="COLUMN", help="The column or array that holds the samples' ids.")
]


def merge_column_options(columns: list[str] | None, id_column: str | None) -> list[str]:
    """Return the values of `--columns`, with the one for which `--id-column` stands."""
    return [*(columns or ()), *([] if id_column is None else [f"id={id_column}"])]


ReplaceClassesOption = Annotated[
    bool,
    typer.Option(
        "--replace-classes",
        help="Confirm that a task's new classes replace its removed ones. To rename a class, declare class_ids.",
    ),
]
