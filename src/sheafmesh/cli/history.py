"""`sheafmesh history`."""

import json
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any

import typer

from sheafmesh.cli.exits import report_errors
from sheafmesh.cli.mesh_status import escape_text, format_columns
from sheafmesh.cli.status import create_node_client

# The heading and the format of each printed column.
_COLUMNS = {
    "score": ("score", ".0f"),
    "min_score": ("min", ".0f"),
    "power_loss_db": ("loss dB", ".2f"),
    "measured_beam_count": ("measured", ".1f"),
    "beam_set_size": ("set", ".1f"),
    "coverage": ("coverage", ".0f"),
    "score_gain": ("gain", "+.1f"),
    "power_loss_gain_db": ("gain dB", "+.2f"),
    "label_count": ("labels", ",.0f"),
    "commit_count": ("commits", ",.0f"),
    "late_round_count": ("late", ",.0f"),
    "sent_kilobytes": ("sent kB", ",.0f"),
    "min_up_link_count": ("links", ".0f"),
    "healthy_fraction": ("healthy", ".0%"),
}
_TIME_HELP = "as in 2025-03-01T03:00:00Z, or an age such as 2h or 7d."


def run_history_command(
    node: Annotated[str, typer.Argument(metavar="CONFIG", help="The node.toml of the node to ask, or its URL.")],
    target_id: Annotated[
        str | None, typer.Option("--node", metavar="ID", help="Show this other node, through the mesh.")
    ] = None,
    since: Annotated[str, typer.Option(metavar="TIME", help=f"The start, {_TIME_HELP}")] = "24h",
    until: Annotated[str | None, typer.Option(metavar="TIME", help=f"The end, {_TIME_HELP}")] = None,
    max_row_count: Annotated[
        int, typer.Option("--rows", min=2, help="The most rows of figures. Another node sends at most 100.")
    ] = 100,
    is_json: Annotated[bool, typer.Option("--json", help="Print the body of GET /v1/history.")] = False,
    token_file: Annotated[Path | None, typer.Option(help="The token for a URL that requires one.")] = None,
    ca_file: Annotated[Path | None, typer.Option(help="The authority of an https URL, such as ca.crt.")] = None,
) -> None:
    """Show a node's past figures by the minute, and its events: restarts, outages, model changes and sensor faults."""
    from sheafmesh.runtime.control_client import ControlClient
    from sheafmesh.runtime.samples.batches import parse_time

    # A time without a zone is in that of this machine, and not in the node's.
    times = {name: parse_time(f"--{name}", text) for name, text in (("since", since), ("until", until)) if text}
    client = ControlClient(create_node_client(node, token_file, ca_file))
    with report_errors():
        history = client.get_history(target_id, times.get("since", 0), times.get("until"), max_row_count)
    print(json.dumps(history) if is_json else format_history(history))


def format_history(history: Mapping[str, Any]) -> str:
    """Return the body of `GET /v1/history` as a table of figures and one of events, in local time."""
    rows, events = history["rows"], history["events"]
    if not rows and not events:
        return f"{history['node']} has no history in that time."
    columns = {name: item for name, item in _COLUMNS.items() if any(row.get(name) is not None for row in rows)}
    figure_table = [("from", *(heading for heading, _ in columns.values()))] + [
        (
            _format_time(row["time"])[:-3],
            *("-" if row[name] is None else format(row[name], spec) for name, (_, spec) in columns.items()),
        )
        for row in rows
    ]
    event_table = [("time", "event", "detail")]
    event_table += [(_format_time(event["time"]), event["kind"], event["detail"]) for event in events]
    zone = datetime.now().astimezone().tzname()
    sections = [f"{escape_text(history['node'])}, in steps of {history['step_minutes']} min; times are {zone}"]
    sections += [format_columns(table) for table in (figure_table, event_table) if len(table) > 1]
    if omitted_count := history["omitted_event_count"]:
        sections.append(f"{omitted_count:,} earlier events are omitted; --until shows them.")
    return "\n\n".join(sections)


def _format_time(unix_seconds: int) -> str:
    return datetime.fromtimestamp(unix_seconds).strftime("%Y-%m-%d %H:%M:%S")
