"""`sheafmesh backup`."""

from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.cli.exits import report_errors
from sheafmesh.cli.parameters import ConfigArgument, InstalledOption
from sheafmesh.config import load_node_config


def run_backup_command(
    config_path: ConfigArgument,
    output_directory: Annotated[Path, typer.Option("--output", metavar="DIR", help="A new or empty directory.")],
    is_installed: InstalledOption = False,
) -> None:
    """Copy a node's data directory, also while it runs. To restore, stop the node and put the copy in its place."""
    from sheafmesh.runtime.backup import write_backup

    with report_errors():
        manifest = write_backup(load_node_config(config_path), output_directory, is_installed)
    round_text = "no model" if manifest.round is None else f"round {manifest.round}"
    print(f"Wrote {output_directory}: {round_text}, {manifest.sample_count:,} samples.")
