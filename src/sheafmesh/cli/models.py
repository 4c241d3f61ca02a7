"""`sheafmesh models list|pin|unpin|promote`."""

import json
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from sheafmesh.cli.exits import report_errors
from sheafmesh.cli.parameters import ConfigArgument, UrlOption

if TYPE_CHECKING:
    from sheafmesh.runtime.client import NodeClient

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
