"""`sheafmesh site antenna-moved|unit-changed|dismiss|withdraw|list`."""

import json
import shlex
import time
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from sheafmesh.cli.exits import report_errors
from sheafmesh.cli.parameters import ConfigArgument, UrlOption
from sheafmesh.config import InputError, convert_table
from sheafmesh.config.site_changes import SiteChange, create_change_id

if TYPE_CHECKING:
    from sheafmesh.runtime.client import NodeClient

app = typer.Typer(help="Declare changes of a running node's site.", no_args_is_help=True, rich_markup_mode=None)

TimeOption = Annotated[
    str | None,
    typer.Option(
        "--at",
        metavar="TIME",
        help="When it happened; by default now. ISO 8601 (local time unless it has an offset), Unix seconds, or an "
        "age such as 90m, 2h or 3d.",
    ),
]
FirstSampleOption = Annotated[
    str | None, typer.Option("--first-sample", metavar="ID", help="The first sample after it, in place of --at.")
]
IdOption = Annotated[
    str | None, typer.Option("--id", help="A name for the declaration. It replaces an earlier one of that name.")
]
FleetOption = Annotated[
    Path | None,
    typer.Option("--fleet", metavar="DIR", help="Publish it through this node, signed by that fleet directory."),
]
GroupsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--group", help="With --fleet, an inventory group that it concerns; repeatable. By default all nodes."
    ),
]


def _connect_node(config_path: Path, url: str | None) -> "NodeClient":
    from sheafmesh.runtime.client import connect_node

    return connect_node(config_path, url)


@app.command("antenna-moved")
def declare_move(
    config_path: ConfigArgument,
    time_text: TimeOption = None,
    first_sample_id: FirstSampleOption = None,
    change_id: IdOption = None,
    fleet_directory: FleetOption = None,
    groups: GroupsOption = None,
    url: UrlOption = None,
) -> None:
    """Declare that the antenna has turned. The node estimates by how much from its next labels."""
    request = {"kind": "antenna", "time": time_text, "first_sample_id": first_sample_id, "change_id": change_id}
    _declare_change(_connect_node(config_path, url), request, fleet_directory, groups)


@app.command("unit-changed")
def declare_unit(
    config_path: ConfigArgument,
    sensor: Annotated[str, typer.Argument(metavar="SENSOR", help="The sensor whose readings have a new unit.")],
    factor: Annotated[
        float | None,
        typer.Option(help="A new reading over the old one, such as 100 from metres to centimetres; or else estimated."),
    ] = None,
    time_text: TimeOption = None,
    first_sample_id: FirstSampleOption = None,
    change_id: IdOption = None,
    fleet_directory: FleetOption = None,
    groups: GroupsOption = None,
    url: UrlOption = None,
) -> None:
    """Declare that a sensor's samples and requests have another unit."""
    request = {"kind": "unit", "time": time_text, "first_sample_id": first_sample_id, "change_id": change_id}
    request_with_unit = {**request, "sensor": sensor, "factor": factor}
    _declare_change(_connect_node(config_path, url), request_with_unit, fleet_directory, groups)


@app.command("dismiss")
def dismiss_suspicion(config_path: ConfigArgument, url: UrlOption = None) -> None:
    """Declare that the antenna has not moved until now, which ends the problem `antenna moved?`."""
    _declare_change(_connect_node(config_path, url), {"kind": "dismissal", "time": "0s", "change_id": "dismissal"})


@app.command("withdraw")
def withdraw_change(
    config_path: ConfigArgument,
    change_id: Annotated[str, typer.Argument(metavar="ID", help="From `site list`.")],
    fleet_directory: FleetOption = None,
    url: UrlOption = None,
) -> None:
    """Withdraw a declaration. The node then trains as if it had never been made."""
    client = _connect_node(config_path, url)
    with report_errors():
        if fleet_directory is None:
            client.withdraw_site_change(change_id)
            print(f"Withdrew {change_id}.")
            return
        from sheafmesh.runtime.control_client import ControlClient
        from sheafmesh.runtime.fleet.publication import withdraw_site_change

        signed = withdraw_site_change(fleet_directory, ControlClient(client), change_id)
    print(f"Published manifest {signed.header.version}, which withdraws {change_id}.")


@app.command("list")
def list_changes(
    config_path: ConfigArgument,
    url: UrlOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print the node's answer.")] = False,
) -> None:
    """Show the declarations with their estimates, and what the node suspects."""
    with report_errors():
        answer = _connect_node(config_path, url).list_site_changes()
    if is_json:
        print(json.dumps(answer))
        return
    for change in answer["changes"]:
        print(change["id"], _format_time(change["time"]), _describe_change(change), sep="\t")
    if not answer["changes"]:
        print("No change is declared.")
    for task, fraction in answer["changed_fractions"].items():
        if fraction:
            print(f"In {fraction:.0%} of the site, the newest {task} labels differ from the earlier ones, and answer.")
    if move := answer["suspected_move"]:
        config_text = shlex.quote(str(config_path))
        print(
            f"Since {_format_time(move['time'])}, the {move['task']} labels are displaced by {move['shift']:+} beams."
        )
        print(f"If the antenna moved: sheafmesh site antenna-moved {config_text}", end=" ")
        print(f"--first-sample {shlex.quote(move['first_sample_id'])}")
        print(f"If it did not: sheafmesh site dismiss {config_text}")


def _declare_change(
    client: "NodeClient", request: dict[str, Any], fleet_directory: Path | None = None, groups: list[str] | None = None
) -> None:
    from sheafmesh.runtime.samples.batches import parse_time

    if request["time"] and request["time"][-1] not in "smhd":  # The node may have another time zone.
        request = request | {"time": parse_time("--at", request["time"])}
    if fleet_directory is not None:
        _publish_change(client, request, fleet_directory, groups or [])
        return
    if groups:
        raise InputError("--group needs --fleet")
    with report_errors():
        change = client.declare_site_change(**request)
    position = f"after sample {sample_id}" if (sample_id := change["previous_sample_id"]) else "before all samples"
    print(f"Declared {change['id']} at {_format_time(change['time'])}, {position}.")


def _publish_change(client: "NodeClient", request: dict[str, Any], fleet_directory: Path, groups: list[str]) -> None:
    from sheafmesh.runtime.control_client import ControlClient
    from sheafmesh.runtime.fleet.publication import publish_site_change
    from sheafmesh.runtime.samples.batches import parse_time

    if request["first_sample_id"] is not None:
        raise InputError("--first-sample names a sample of one node; with --fleet, use --at")
    table = {key: request.get(key) for key in ("kind", "sensor", "factor")}
    table["id"] = request["change_id"] or create_change_id(request["kind"])
    table["time"] = time.time() if request["time"] is None else parse_time("--at", request["time"])
    change = convert_table(table, SiteChange, "declaration")
    with report_errors():
        signed = publish_site_change(fleet_directory, ControlClient(client), change, groups)
    scope = ", ".join(groups) or "all nodes"
    print(f"Published manifest {signed.header.version}, which declares {change.id} for {scope}.")


def _describe_change(change: dict[str, Any]) -> str:
    estimate = change["estimate"] or {}
    parts = [{"antenna": "the antenna moved", "unit": f"new unit of {change['sensor']}"}.get(change["kind"], "no move")]
    parts += [f"{task} shifted by {shift:+.1f} beams" for task, shift in estimate.get("shifts", {}).items()]
    if factor := change["factor"] or estimate.get("factor"):
        parts.append(f"factor {factor:.6g}")
    if estimate:
        parts.append(f"{estimate['sample_count']} later samples")
    return ", ".join(parts + ["published"] * change["is_published"])


def _format_time(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(unix_time):%Y-%m-%d %H:%M:%S}"
