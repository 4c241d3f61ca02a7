"""`sheafmesh node`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.config import load_node_config


def run_node_command(config_path: Annotated[Path, typer.Argument(metavar="CONFIG", help="A node.toml file.")]) -> None:
    """Run one production node until SIGTERM or Ctrl-C."""
    config = load_node_config(config_path)
    # BLAS reads these when it is imported. The node's matrices are small, so more threads only add latency.
    for name in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
        os.environ.setdefault(name, "1")

    from sheafmesh.runtime.daemon import run_node

    run_node(config)
