"""`sheafmesh init`."""

import re
import time
import tomllib
from pathlib import Path
from typing import Annotated, Any

import typer

from sheafmesh.config import VARIABLE_LENGTH, InputError, TaskDefinition, check_unique


def run_init_command(
    directory: Annotated[Path, typer.Argument(help="The fleet directory to create.")],
    sensors: Annotated[
        list[str] | None,
        typer.Option(
            "--sensor",
            metavar="NAME=SHAPE",
            help="A sensor and the shape of one reading, such as camera=3x32x32, or lidar=Nx3 for a variable "
            "length. Repeatable. "
            "By default, the four sensors of the synthetic city.",
        ),
    ] = None,
    tasks: Annotated[
        list[str] | None,
        typer.Option(
            "--task",
            metavar="NAME[=FACTORY[(ARGUMENTS)]]",
            help="A task, such as beam, speed=regression or 'vehicle=classification(class_count=3)'. Repeatable. "
            "By default, beam and blockage.",
        ),
    ] = None,
    name: Annotated[str, typer.Option(help="The fleet's name.")] = "fleet",
    round_seconds: Annotated[float, typer.Option(help="Length of a round.")] = 10.0,
    budget_bytes: Annotated[int, typer.Option(help="Most bytes that a node may send in a round.")] = 32_000,
) -> None:
    """Create a fleet definition and its authority key."""
    from sheafmesh.runtime.fleet.enrollment import AUTHORITY_FILENAME, FLEET_FILENAME, create_fleet

    if sensors:
        encoders = [_parse_sensor(sensor) for sensor in sensors]
        check_unique("--sensor", (sensor.lower() for sensor, _ in encoders))
    else:
        from sheafmesh.testbed.sizing import INPUT_SHAPES

        encoders = [(sensor, {"input_shape": shape}) for sensor, shape in INPUT_SHAPES.items()]
    definitions = [_parse_task(task) for task in tasks or ()]
    check_unique("--task", (task for task, _ in definitions))
    create_fleet(
        directory,
        {
            "name": name,
            "epoch_unix_seconds": int(time.time()),
            "round_seconds": round_seconds,
            "budget_bytes": budget_bytes,
            "encoders": dict(encoders),
            **({"tasks": dict(definitions)} if definitions else {}),
        },
    )
    print(f"Created {directory / FLEET_FILENAME} with sensors {', '.join(sensor for sensor, _ in encoders)}.")
    print(f"Back up {directory / AUTHORITY_FILENAME} and keep it off the nodes: it certifies their keys.")
    print(f"Next: sheafmesh enroll {directory} INVENTORY.csv")


def _parse_sensor(text: str) -> tuple[str, dict[str, Any]]:
    """Return a sensor's name and its encoder's table."""
    match = re.fullmatch(r"([^=]+)=((?:[nN]|-1|[0-9]{1,9})(?:[xX,][0-9]{1,9})*)", text.replace(" ", ""))
    if match is None:
        raise InputError(f"--sensor {text!r}: expected NAME=SHAPE, such as position=2, lidar=Nx3 or camera=3x32x32")
    shape = tuple(map(int, re.split(r"[xX,]", match[2].lower().replace("n", str(VARIABLE_LENGTH)))))
    return match[1], {"input_shape": shape}


def _parse_task(text: str) -> tuple[str, dict[str, Any]]:
    """Return a task's name and table. A built-in task is checked here, and a user's factory by `enroll`."""
    from sheafmesh.tasks import create_task

    usage = f"--task {text!r}: expected NAME, NAME=FACTORY or NAME=FACTORY(KEY=VALUE, ...), with values as in TOML"
    match = re.fullmatch(r"([^=(\s]+)(?:\s*=\s*([^(\s]+))?\s*(?:\((.*)\))?", text.strip())
    if match is None:
        raise InputError(usage)
    name, factory = match[1], match[2]
    try:
        arguments = tomllib.loads(f"arguments = {{{match[3] or ''}}}")["arguments"]
    except tomllib.TOMLDecodeError as error:
        raise InputError(usage) from error
    if ":" not in (factory or ""):
        create_task(name, TaskDefinition(factory=factory, arguments=arguments))
    return name, {"factory": factory, "arguments": arguments}
