"""`sheafmesh export`."""

from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.cli.parameters import ConfigArgument
from sheafmesh.config import InputError, load_node_config


def run_export_command(
    config_path: ConfigArgument,
    output_path: Annotated[Path, typer.Option("--output", "-o", help="The file to write.")] = Path("model.pt2"),
) -> None:
    """Write the model of the node's latest durable round for plain PyTorch. The node may keep running."""
    config = load_node_config(config_path)

    from sheafmesh.migrations.fleets import upgrade_config
    from sheafmesh.model.export import export_model
    from sheafmesh.runtime.evaluation import load_exportable_model
    from sheafmesh.storage.errors import StorageError

    config = upgrade_config(config)
    try:
        round_number, model = load_exportable_model(config)
        export_model(config, model, output_path)
    except (StorageError, ValueError) as error:
        raise InputError(f"cannot export node {config.id}: {error}") from error
    print(f"Wrote round {round_number} of node {config.id} to {output_path}.")
    print("It holds the private heads and sketches of stored samples, such as positions. Protect it like the samples.")
