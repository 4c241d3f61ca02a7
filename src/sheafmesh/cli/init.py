"""`sheafmesh init`."""

import re
import time
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.config import InputError, check_unique


def run_init_command(
    directory: Annotated[Path, typer.Argument(help="The fleet directory to create.")],
    sensors: Annotated[
        list[str] | None,
        typer.Option(
            "--sensor",
            metavar="NAME=SHAPE",
            help="A sensor and the shape of one reading, such as camera=3x32x32. Repeatable. "
            "By default, the four sensors of the synthetic city.",
        ),
    ] = None,
    name: Annotated[str, typer.Option(help="The fleet's name.")] = "fleet",
    round_seconds: Annotated[float, typer.Option(help="Length of a round.")] = 10.0,
    budget_bytes: Annotated[int, typer.Option(help="Most bytes that a node may send in a round.")] = 32_000,
) -> None:
    """Create a fleet definition and its authority key."""
    from sheafmesh.runtime.enrollment import AUTHORITY_FILENAME, FLEET_FILENAME, create_fleet

    if sensors:
        input_shapes = [_parse_sensor(sensor) for sensor in sensors]
        check_unique("--sensor", (sensor.lower() for sensor, _ in input_shapes))
    else:
        from sheafmesh.testbed.sizing import INPUT_SHAPES

        input_shapes = list(INPUT_SHAPES.items())
    create_fleet(
        directory,
        {
            "name": name,
            "epoch_unix_seconds": int(time.time()),
            "round_seconds": round_seconds,
            "budget_bytes": budget_bytes,
            "encoders": {sensor: {"input_shape": shape} for sensor, shape in input_shapes},
        },
    )
    print(f"Created {directory / FLEET_FILENAME} with sensors {', '.join(sensor for sensor, _ in input_shapes)}.")
    print(f"Back up {directory / AUTHORITY_FILENAME} and keep it off the nodes: it certifies their keys.")
    print(f"Next: sheafmesh enroll {directory} INVENTORY.csv")


def _parse_sensor(text: str) -> tuple[str, tuple[int, ...]]:
    match = re.fullmatch(r"([^=]+)=([0-9]{1,9}(?:[xX,][0-9]{1,9})*)", text.replace(" ", ""))
    if match is None:
        raise InputError(f"--sensor {text!r}: expected NAME=SHAPE, such as camera=3x32x32 or position=2")
    return match[1], tuple(map(int, re.findall(r"[0-9]+", match[2])))
