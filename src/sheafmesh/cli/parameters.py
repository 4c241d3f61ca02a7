"""The arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

ConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The node's node.toml.")]
ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO", help="The scenario file.")]
OutputDirectoryOption = Annotated[Path, typer.Option("--output", metavar="DIR", help="Where to write the results.")]
SeedOption = Annotated[int | None, typer.Option("--seed", help="Replaces the scenario's seed.")]
OverridesOption = Annotated[
    list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A node setting; repeatable.")
]
