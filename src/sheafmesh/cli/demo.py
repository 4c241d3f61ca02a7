"""`sheafmesh demo`."""

from pathlib import Path

from sheafmesh.cli.cluster import run_cluster_command
from sheafmesh.cli.parameters import OutputDirectoryOption

DEMO_SCENARIO_PATH = Path(__file__).parents[1] / "testbed" / "demo.toml"
DEMO_SPEED = 5.0


def run_demo_command(output_directory: OutputDirectoryOption = Path("runs/demo")) -> None:
    """Train a small city on real processes, through a partition and a crash."""
    print(f"Training a small city on real processes. Their URLs will be in {output_directory / 'nodes.json'}.")
    run_cluster_command(DEMO_SCENARIO_PATH, output_directory, speed=DEMO_SPEED)
