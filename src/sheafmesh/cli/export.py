"""`sheafmesh export`."""

from collections.abc import Callable, Sequence
from enum import StrEnum
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.cli.parameters import ConfigArgument
from sheafmesh.config import InputError, NodeConfig, check_unique, load_node_config

INPUT_DTYPE_NAMES = ("float64", "float32", "int16", "uint8")


class ExportFormat(StrEnum):
    """Each value is the format's file suffix."""

    PT2 = "pt2"
    ONNX = "onnx"


def run_export_command(
    config_path: ConfigArgument,
    output_path: Annotated[
        Path | None, typer.Option("--output", "-o", help="The file to write. By default model.pt2 or model.onnx.")
    ] = None,
    export_format: Annotated[
        ExportFormat | None,
        typer.Option("--format", case_sensitive=False, help="By default onnx if --output ends in .onnx, and else pt2."),
    ] = None,
    input_dtypes: Annotated[
        list[str] | None,
        typer.Option(
            "--input-dtype",
            metavar="SENSOR=DTYPE",
            help=f"For ONNX: one of {', '.join(INPUT_DTYPE_NAMES)}, by default the first. Repeatable.",
        ),
    ] = None,
) -> None:
    """Write the model of the node's latest durable round for plain PyTorch or as ONNX. The node may keep running."""
    config = load_node_config(config_path)
    has_onnx_suffix = output_path is not None and output_path.suffix.lower() == ".onnx"
    export_format = export_format or (ExportFormat.ONNX if has_onnx_suffix else ExportFormat.PT2)
    output_path = output_path or Path(f"model.{export_format}")
    write_model = _load_writer(config, export_format, input_dtypes or ())

    from sheafmesh.migrations.fleets import upgrade_config
    from sheafmesh.runtime.evaluation import load_exportable_model
    from sheafmesh.storage.errors import StorageError

    config = upgrade_config(config)
    try:
        round_number, model = load_exportable_model(config)
        write_model(config, model, output_path)
    except (StorageError, ValueError) as error:
        raise InputError(f"cannot export node {config.id}: {error}") from error
    print(f"Wrote round {round_number} of node {config.id} to {output_path}.")
    print("It holds the private heads and sketches of stored samples, such as positions. Protect it like the samples.")


def _load_writer(config: NodeConfig, export_format: ExportFormat, input_dtypes: Sequence[str]) -> Callable[..., None]:
    import torch

    from sheafmesh.model.export import export_model

    if export_format is ExportFormat.PT2:
        if input_dtypes:
            raise InputError(f"--input-dtype {input_dtypes[0]!r} needs --format onnx; a .pt2 file takes every dtype")
        return export_model
    pairs = [_parse_input_dtype(config, text) for text in input_dtypes]
    check_unique("--input-dtype", (sensor for sensor, _ in pairs))
    try:
        from sheafmesh.model.onnx_export.writer import export_onnx_model
    except ModuleNotFoundError as error:
        raise InputError(f"--format onnx needs sheafmesh's extra 'onnx': {error}") from error
    return partial(export_onnx_model, dtypes={sensor: getattr(torch, name) for sensor, name in pairs})


def _parse_input_dtype(config: NodeConfig, text: str) -> tuple[str, str]:
    sensor, _, name = map(str.strip, text.partition("="))
    if sensor not in config.sensors or name.lower() not in INPUT_DTYPE_NAMES:
        raise InputError(
            f"--input-dtype {text!r}: expected SENSOR=DTYPE with a sensor of {', '.join(config.sensors)} "
            f"and a dtype of {', '.join(INPUT_DTYPE_NAMES)}"
        )
    return sensor, name.lower()
