"""`sheafmesh plan`."""

import math
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from sheafmesh.config import MAX_PEER_COUNT, InputError, load_fleet_definition, prefix_input_errors

DEFAULT_PARAMETER_COUNT = 100_000
INVENTORY_FILENAME = "inventory.csv"
SCENARIO_FILENAME = "scenario.toml"


def _validate_range(value: float | None) -> float | None:
    if value is not None and not 0 < value < math.inf:
        raise typer.BadParameter(f"{value} is not a positive number of metres")
    return value


def run_plan_command(
    inventory_path: Annotated[
        Path,
        typer.Argument(
            metavar="INVENTORY",
            help="A CSV with columns id, address, sensors, tasks, latitude, longitude and range_m, "
            "and optionally uplink_kbps, area, and neighbours for the links that exist already.",
        ),
    ],
    output_directory: Annotated[
        Path,
        typer.Option("--output", metavar="DIR", help=f"Where to write {INVENTORY_FILENAME} and {SCENARIO_FILENAME}."),
    ] = Path("plan"),
    fleet_directory: Annotated[
        Path | None,
        typer.Option("--fleet", metavar="DIR", help="The fleet directory, for its encoders and its budget."),
    ] = None,
    parameter_count: Annotated[
        int | None,
        typer.Option(
            min=1_500,
            max=100_000_000,
            help=f"Without --fleet: the model's size, as in a scenario. By default {DEFAULT_PARAMETER_COUNT}.",
        ),
    ] = None,
    budget_bytes: Annotated[
        int | None, typer.Option(min=1, max=10**9, help="Replaces the fleet's budget, which is 32000 by default.")
    ] = None,
    default_range_m: Annotated[
        float | None,
        typer.Option("--range-m", callback=_validate_range, help="The range of each site without a range_m."),
    ] = None,
    max_link_count: Annotated[
        int, typer.Option("--max-links", min=3, max=MAX_PEER_COUNT, help="A site with this many links gets no more.")
    ] = 8,
    suggestion_count: Annotated[
        int, typer.Option("--suggestions", min=0, max=20, help="Further links to name for each purpose.")
    ] = 3,
    is_json: Annotated[bool, typer.Option("--json", help="Print the whole report as JSON.")] = False,
) -> None:
    """Choose links between an inventory's sites, and predict the mesh's depth, weak points, budget and heal time.

    Writes the inventory with its links, for `enroll`, and a scenario with the same links, for `simulate`.
    """
    planned_path, scenario_path = output_directory / INVENTORY_FILENAME, output_directory / SCENARIO_FILENAME
    if fleet_directory and parameter_count:
        raise InputError(
            f"--parameter-count {parameter_count} conflicts with the encoders of --fleet {fleet_directory}"
        )
    if planned_path.resolve() == inventory_path.resolve():
        raise InputError(f"--output {output_directory} would replace {inventory_path}; choose another directory")

    from sheafmesh.migrations.fleets import upgrade_fleet
    from sheafmesh.planning.fleet_model import create_assumed_fleet
    from sheafmesh.planning.outputs import format_inventory, format_scenario
    from sheafmesh.planning.planner import REQUIRED_COLUMNS, plan_links
    from sheafmesh.planning.report import build_report
    from sheafmesh.planning.text import format_report
    from sheafmesh.runtime.fleet.enrollment import FLEET_FILENAME
    from sheafmesh.runtime.fleet.inventory import read_inventory
    from sheafmesh.storage.files import write_output_file

    fleet = load_fleet_definition(fleet_directory / FLEET_FILENAME) if fleet_directory else None
    inventory = read_inventory(inventory_path, fleet, REQUIRED_COLUMNS)
    for heading in inventory.ignored_columns:
        print(f"note: column {heading!r} is not used", file=sys.stderr)
    if fleet is None:
        parameter_count = parameter_count or DEFAULT_PARAMETER_COUNT
        fleet = create_assumed_fleet(list(inventory.nodes.values()), parameter_count)
        print("note: the encoders are assumed to be a scenario's; --fleet plans for your own", file=sys.stderr)
    else:
        fleet = upgrade_fleet(fleet, {sensor: {} for sensor in fleet.encoders})
    fleet = msgspec.structs.replace(fleet, budget_bytes=budget_bytes or fleet.budget_bytes)
    with prefix_input_errors(str(inventory_path)):
        plan = plan_links(inventory, fleet, max_link_count, default_range_m)
    report = build_report(plan.sites, plan.model, plan.graph, suggestion_count)

    try:
        output_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"--output {output_directory}: {error.strerror}") from error
    write_output_file(planned_path, format_inventory(inventory, plan.sites, plan.graph).encode())
    write_output_file(scenario_path, format_scenario(plan.sites, plan.model, plan.graph, parameter_count).encode())
    if is_json:
        print(msgspec.json.format(msgspec.json.encode(report)).decode())
    else:
        print(f"{format_report(report)}\n\nWrote {planned_path} for `enroll`, and {scenario_path} for `simulate`.")
