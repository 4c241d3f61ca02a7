"""`sheafmesh status`."""

import json
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import nullcontext
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from sheafmesh.cli.evaluate import format_metrics
from sheafmesh.cli.exits import exit_with_error, get_exit_status
from sheafmesh.cli.fleet_status import format_fleet_table, format_gain
from sheafmesh.cli.mesh_status import format_mesh_status, format_results
from sheafmesh.config import InputError, load_node_config
from sheafmesh.node.problems import explain_low_score, list_node_problems

if TYPE_CHECKING:
    from rich.console import RenderableType

    from sheafmesh.runtime.client import NodeClient
    from sheafmesh.runtime.monitoring.health import NodeHealth
    from sheafmesh.runtime.monitoring.polling import Endpoint

WATCH_INTERVAL_SECONDS = 1.0
FLEET_TIMEOUT_SECONDS = 5.0


def run_status_command(
    node: Annotated[str | None, typer.Argument(metavar="[NODE]", help="The node's node.toml, or its URL.")] = None,
    fleet_directory: Annotated[
        Path | None,
        typer.Option("--fleet", metavar="DIR", help="Show all nodes of a fleet directory or of a running cluster."),
    ] = None,
    is_mesh: Annotated[bool, typer.Option("--mesh", help="Show the whole fleet, as NODE collects it.")] = False,
    row_limit: Annotated[int, typer.Option("--limit", min=0, help="Rows of the fleet's table; 0 for all.")] = 30,
    is_watching: Annotated[bool, typer.Option("--watch", help="Refresh every second until Ctrl-C.")] = False,
    is_json: Annotated[bool, typer.Option("--json", help="Print one JSON value per line.")] = False,
    token_file: Annotated[Path | None, typer.Option(help="The token for a URL that requires one.")] = None,
    ca_file: Annotated[Path | None, typer.Option(help="The authority of an https URL, such as ca.crt.")] = None,
) -> None:
    """Show a node's round, links, budget use, encoder state and score, or a fleet's nodes, worst first."""
    from rich.console import Console
    from rich.live import Live

    fetch_status: Callable[[], Any]
    render_status: Callable[[Any], RenderableType]
    if node is not None and fleet_directory is None:
        create_client = partial(create_node_client, node, token_file, ca_file)
        create_client()  # Bad input ends the command, also in a watch.
        fetch_status = partial(_fetch_status, create_client, is_mesh, is_watching)
        render_status = format_mesh_status if is_mesh else _render_status
    elif node is None and fleet_directory is not None and not is_mesh:
        from sheafmesh.runtime.monitoring.polling import list_endpoints

        fetch_status = partial(_fetch_fleet_health, list_endpoints(fleet_directory))
        render_status = partial(format_fleet_table, row_limit=row_limit)
    else:
        raise InputError("expected either NODE or --fleet DIR" + "; --mesh needs NODE" * is_mesh)
    console = Console(markup=False, highlight=False, emoji=False)
    is_live = is_watching and not is_json and console.is_terminal
    with Live(console=console, auto_refresh=False) if is_live else nullcontext() as live:
        while True:
            status: Any = fetch_status()
            if is_json:
                print(json.dumps(status, default=asdict), flush=True)
            elif live is not None:
                live.update(render_status(status), refresh=True)
            else:
                console.print(render_status(status), soft_wrap=is_mesh or fleet_directory is not None)
            if not is_watching:
                return
            time.sleep(WATCH_INTERVAL_SECONDS)


def create_node_client(node: str, token_file: Path | None, ca_file: Path | None) -> "NodeClient":
    """Return the client of a `node` that is given by its `node.toml` or its URL."""
    from sheafmesh.runtime.client import NodeClient, create_client
    from sheafmesh.runtime.keys import load_token
    from sheafmesh.runtime.tls import create_client_context

    if ":" not in node or Path(node).exists():
        return create_client(load_node_config(node))
    token = None if token_file is None else load_token(token_file)
    return NodeClient(node, token, None if ca_file is None else create_client_context(ca_file))


def _fetch_fleet_health(endpoints: Sequence["Endpoint"]) -> list["NodeHealth"]:
    from sheafmesh.runtime.monitoring.health import HealthLimits, assess_fleet
    from sheafmesh.runtime.monitoring.polling import poll_endpoints

    links = ((endpoint.id, peer_id) for endpoint in endpoints for peer_id in endpoint.peer_ids)
    return assess_fleet(poll_endpoints(endpoints, FLEET_TIMEOUT_SECONDS), HealthLimits(), links)


def _fetch_status(create_client: Callable[[], "NodeClient"], is_mesh: bool, is_watching: bool) -> Any:
    """Return the status. With `is_watching`, a failed request returns `{"error": message}` instead of exiting."""
    from sheafmesh.runtime.client import NodeRequestError
    from sheafmesh.runtime.control_client import ControlClient

    try:
        client = create_client()  # The token or the certificate may have been renewed.
        return ControlClient(client).get_mesh_status() if is_mesh else client.get_status()
    except InputError as error:
        if is_watching:
            return {"error": str(error)}
        raise
    except NodeRequestError as error:
        if is_watching:
            return {"error": str(error)}
        exit_with_error(error, get_exit_status(error))


def _render_status(status: dict[str, Any]) -> "RenderableType":
    """Return the body of `GET /v1/status` as a summary and two tables."""
    from rich.console import Group
    from rich.table import Table

    if "error" in status:
        return f"error: {status['error']}"
    is_catching_up = status.get("is_catching_up")
    reason = "catching up with its peers" if is_catching_up else "waiting for labelled samples and a durable round"
    unavailable_tasks = ", ".join(status.get("unavailable_tasks", ()))
    serving = f"no model for {unavailable_tasks}" if unavailable_tasks else "yes"
    summary = Table.grid(padding=(0, 2))
    budget_share = status["window_bytes"] / status["budget_bytes"]
    for name, value in (
        ("node", f"{status['id']} ({'+'.join(status['sensors'])}; {'+'.join(status['tasks'])})"),
        ("durable round", _format_value(status["round"])),
        ("serving", serving if status["is_ready"] else f"no: {reason}"),
        ("model", _describe_model(status)),
        *(("  averaged with", _describe_earlier_model(model)) for model in status.get("earlier_models", ())),
        ("manifest", _describe_manifest(status.get("manifest"))),
        ("clock", "confirmed" if status["is_clock_confirmed"] else "not confirmed by a neighbour"),
        ("samples", f"{status['sample_count']:,}"),
        ("live score", _format_value(status.get("live_score"))),
        ("  significant drop", _format_value(status.get("live_score_drop"))),
        ("  input shift", "yes" if status.get("has_input_shift") else "no"),
        *((f"  {task}", _format_task_score(score)) for task, score in status.get("live_task_scores", {}).items()),
        ("held-out score", _format_value(status["held_out_score"])),
        ("  95% margin", _format_value(status.get("held_out_score_margin"))),
        *((f"  {task}", _format_task_score(score)) for task, score in status.get("task_scores", {}).items()),
        ("gain over training alone", format_gain(status.get("mesh_gain"))),
        ("problems", "; ".join(f"{name} ({detail})" for name, detail in list_node_problems(status).items()) or "none"),
        *(("cause of a low score", reason) for reason in [explain_low_score(status)] if reason),
        ("budget use", f"{status['window_bytes']:,} of {status['budget_bytes']:,} bytes ({budget_share:.0%})"),
        ("refusals", ", ".join(f"{reason} {count}" for reason, count in status["refusals"].items()) or "none"),
        ("faults", "; ".join(_describe_faults(status.get("faults", {}))) or "none"),
    ):
        summary.add_row(name, value)
    encoders = Table("encoder", "in sync", "sequencer", "term", "entry", "depth", box=None, pad_edge=False)
    for sensor, encoder in status["encoders"].items():
        keys = ("is_in_sync", "sequencer", "term", "entry_index", "depth")
        encoders.add_row(sensor, *(_format_value(encoder[key]) for key in keys))
    links = Table("peer", "address", "up", "sheaf weight", box=None, pad_edge=False)
    for link in status["links"]:
        links.add_row(*(_format_value(link[key]) for key in ("peer_id", "address", "is_up", "sheaf_weight")))
    results = [text, ""] if (text := format_results(status.get("results"))) else []
    return Group(summary, "", *results, encoders, "", links if status["links"] else "no peers")


def _describe_manifest(manifest: dict[str, Any] | None) -> str:
    if not manifest or not manifest["version"]:
        return "none"
    description = f"{manifest['version']}, {manifest['state']}"
    if manifest["applied_version"] != manifest["version"]:
        description += f" (runs {manifest['applied_version'] or 'its own files'})"
    return f"{description}: {manifest['detail']}" if manifest["detail"] else description


def _describe_model(status: dict[str, Any]) -> str:
    if status.get("pinned_round") is not None:
        return f"pinned at round {status['pinned_round']}; the scores are the latest model's"
    if rollout := status.get("rollout"):
        return (
            f"encoders of round {rollout['previous_round']}; the new {'+'.join(rollout['sensors'])} gains "
            f"{_format_value(rollout['gain'])} on held-out rows (weight {rollout['row_count']}), "
            f"{_format_value(rollout['arrival_gain'])} on new samples (weight {rollout['arrival_row_count']})"
            + (f"; {action}" if (action := rollout.get("required_action")) else "")
        )
    sources = status.get("served_sources", ())
    if "local" in sources:
        return "trained alone, since the shared encoders are worse on this node"
    return "latest, mixed with a model from before a fork or a switch" if "retained" in sources else "latest"


def _describe_faults(faults: dict[str, Any]) -> Iterator[str]:
    for sensor, finding in faults.items():
        if finding["quarantine"]:
            yield f"in quarantine from the {sensor} log ({finding['quarantine']})"
        if finding["refused_peers"]:
            yield f"refuses the {sensor} sums of {', '.join(finding['refused_peers'])}"
        if finding["is_disputed"]:
            yield f"no two holders agree on the {sensor} weights"
        if order_round := finding.get("unapplied_order_round"):
            yield f"the {sensor} log has not applied the revert that was ordered in round {order_round}"


def _describe_earlier_model(model: dict[str, Any]) -> str:
    weights = ", ".join(f"{weight:.0%} of {task}" for task, weight in model["weights"].items())
    return f"{model['source']} encoders of round {model['round']}: {weights}"


def _format_task_score(score: dict[str, Any]) -> str:
    evidence = f"{score['row_count']:,} rows, margin {score['margin']:.1f}"
    return f"{format_metrics(score['metrics'])} ({evidence})"


def _format_value(value: object) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, float):
        return f"{value:.2f}"
    return "-" if value is None else str(value)
