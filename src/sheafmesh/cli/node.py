"""`sheafmesh node`."""

from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.config import load_node_config


def run_node_command(config_path: Annotated[Path, typer.Argument(metavar="CONFIG", help="A node.toml file.")]) -> None:
    """Run one production node until SIGTERM or Ctrl-C."""
    config = load_node_config(config_path)

    from sheafmesh.runtime.daemon import run_node

    run_node(config)
