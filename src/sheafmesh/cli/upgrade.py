"""`sheafmesh upgrade`."""

from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.config import EncoderDefinition, InputError, convert_table


def run_upgrade_command(
    directory: Annotated[Path, typer.Argument(help="A fleet directory, or the directory of one node.")],
    normalizations: Annotated[
        list[str] | None,
        typer.Option("--normalization", metavar="SENSOR=auto|none", help="Which readings an encoder got. Repeatable."),
    ] = None,
    input_scales: Annotated[
        list[str] | None,
        typer.Option("--input-scale", metavar="SENSOR=FACTOR", help="The factor of those readings. Repeatable."),
    ] = None,
    replaces_stored: Annotated[
        bool, typer.Option("--replace-stored", help="Apply those also on the nodes that have stored other values.")
    ] = False,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Convert, and write nothing.")] = False,
) -> None:
    """Convert the fleet.toml files of an earlier release. The encoders keep their logs."""
    from sheafmesh.runtime.fleet.upgrade import upgrade_directory

    scalings: dict[str, dict[str, object]] = {}
    for key, assignments in (("normalization", normalizations), ("input_scale", input_scales)):
        for assignment in assignments or ():
            sensor, _, value = assignment.partition("=")
            option = f"--{key.replace('_', '-')} {assignment!r}"
            if key == "input_scale" and sensor not in scalings:
                raise InputError(f"{option}: it needs --normalization for that sensor")
            definition = convert_table({"input_shape": [1], key: value}, EncoderDefinition, option, strict=False)
            scalings.setdefault(sensor, {"input_scale": None})[key] = getattr(definition, key)
    if replaces_stored and not scalings:
        raise InputError("--replace-stored needs --normalization")
    paths = upgrade_directory(directory, scalings, is_dry_run, replaces_stored)
    print(f"{'Would convert' if is_dry_run else 'Converted'} {len(paths)} files in {directory}.")
    if paths:
        print("Copy them to the nodes. If beam labels are positive powers, declare the task's power_unit first.")
