"""`sheafmesh models list|pin|unpin|promote|restore-points|revert`."""

import json
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from sheafmesh.cli.exits import exit_with_error, report_errors
from sheafmesh.cli.parameters import ConfigArgument, UrlOption

if TYPE_CHECKING:
    from sheafmesh.runtime.client import NodeClient

REVERT_TIMEOUT_ROUNDS = 60

app = typer.Typer(help="Choose the model that a running node serves.", no_args_is_help=True, rich_markup_mode=None)


def _connect_node(config_path: Path, url: str | None) -> "NodeClient":
    from sheafmesh.runtime.client import connect_node

    return connect_node(config_path, url)


@app.command("list")
def list_models(
    config_path: ConfigArgument,
    url: UrlOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print the node's answer.")] = False,
) -> None:
    """Show the earlier models that the node has saved, and the pinned one."""
    with report_errors():
        answer = _connect_node(config_path, url).list_models()
    if is_json:
        print(json.dumps(answer))
        return
    print(f"{'round':<10}  {'saved':<19}  held-out score")
    for model in answer["models"]:
        score = "-" if model["held_out_score"] is None else f"{model['held_out_score']:.1f}"
        print(f"{model['round']:<10}  {datetime.fromtimestamp(model['unix_time']):%Y-%m-%d %H:%M:%S}  {score}")
    if answer["pinned_round"] is not None:
        print(f"The model of round {answer['pinned_round']} is pinned.")


@app.command("pin")
def pin_model(
    config_path: ConfigArgument,
    round_number: Annotated[
        int | None, typer.Option("--round", min=0, help="A round from `models list`; by default the served model.")
    ] = None,
    url: UrlOption = None,
) -> None:
    """Serve one model until `models unpin`. The node keeps training, and its round keeps advancing."""
    with report_errors():
        pinned_round = _connect_node(config_path, url).pin_model(round_number)
    print(f"Pinned the model of round {pinned_round}.")


@app.command("unpin")
def remove_pin(config_path: ConfigArgument, url: UrlOption = None) -> None:
    """Serve the latest model again."""
    with report_errors():
        _connect_node(config_path, url).remove_pin()
    print("The node is unpinned.")


@app.command("promote")
def finish_rollout(config_path: ConfigArgument, url: UrlOption = None) -> None:
    """End a rollout: serve the new encoders, whatever they score."""
    with report_errors():
        _connect_node(config_path, url).finish_rollout()
    print("The rollout has ended.")


@app.command("restore-points")
def list_restore_points(
    config_path: ConfigArgument,
    url: UrlOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print the node's answer.")] = False,
) -> None:
    """Show the rounds to which `models revert` can return the shared encoders that the node holds."""
    with report_errors():
        logs = _connect_node(config_path, url).list_restore_points()
    if is_json:
        print(json.dumps({"encoders": logs}))
        return
    for sensor, log in logs.items():
        rounds = (f"{point['round']}{' (approved)' * point['is_approved']}" for point in log["points"])
        print(f"{sensor}: {', '.join(rounds) or 'none yet'}")


@app.command("revert")
def revert_encoders(
    config_path: ConfigArgument,
    max_round: Annotated[int, typer.Option("--round", min=0, help="Restore the last point up to this round.")],
    sensors: Annotated[
        list[str] | None, typer.Option("--sensor", help="An encoder; repeatable. By default all that the node holds.")
    ] = None,
    fleet_directory: Annotated[
        Path | None,
        typer.Option("--fleet", metavar="DIR", help="Where authority.key is; by default CONFIG's fleet directory."),
    ] = None,
    url: UrlOption = None,
) -> None:
    """Return shared encoders to earlier weights in the whole fleet, through one node. Training goes on from there."""
    from sheafmesh.config import load_node_config
    from sheafmesh.runtime.client import create_client
    from sheafmesh.runtime.fleet.enrollment import load_authority
    from sheafmesh.runtime.fleet.reverts import choose_restore_points, send_revert_order, wait_until_reverted

    with report_errors():
        config = load_node_config(config_path)
        authority = load_authority(fleet_directory or config_path.resolve().parent.parent.parent, config.fleet)
        client, orders = create_client(config, url), {}
        for sensor, point in choose_restore_points(client.list_restore_points(), sensors or (), max_round).items():
            orders[sensor] = send_revert_order(client, authority, sensor, point)
            print(f"Ordered the {sensor} encoder back to round {point['round']}.", flush=True)
        pending, superseded = wait_until_reverted(client, orders, REVERT_TIMEOUT_ROUNDS * config.fleet.round_seconds)
    if superseded:
        exit_with_error(f"another order has restored a later point of {', '.join(superseded)}; repeat the command")
    if pending:
        message = f"{', '.join(pending)} is not reverted after {REVERT_TIMEOUT_ROUNDS} rounds; the order stays in force"
        exit_with_error(message)
    print("The node has applied the revert, which the log carries to the other holders.")
