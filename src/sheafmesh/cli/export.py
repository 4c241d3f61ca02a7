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

    from sheafmesh.model.export import export_model
    from sheafmesh.node.checkpoint import restore_model
    from sheafmesh.storage.errors import StorageError
    from sheafmesh.storage.reader import open_reader

    try:
        with open_reader(config.data_directory) as reader:
            checkpoint = reader.load_checkpoint()
        model = None if checkpoint is None else restore_model(config, checkpoint)
        if checkpoint is None or model is None:
            raise ValueError("it has no trained model yet; ingest samples and let it run for a round")
        export_model(config, model, output_path)
    except (StorageError, ValueError) as error:
        raise InputError(f"cannot export node {config.id}: {error}") from error
    print(f"Wrote round {checkpoint.round} of node {config.id} to {output_path}.")
