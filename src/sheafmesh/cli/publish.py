"""`sheafmesh publish` and `sheafmesh rollout status|promote|abort`."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from sheafmesh.cli.exits import report_errors
from sheafmesh.cli.mesh_status import format_rollout
from sheafmesh.cli.parameters import ReplaceClassesOption, UrlOption
from sheafmesh.config import load_fleet_definition

if TYPE_CHECKING:
    from sheafmesh.runtime.control_client import ControlClient

rollout_app = typer.Typer(help="Follow or end a rollout to a group.", no_args_is_help=True, rich_markup_mode=None)

FleetArgument = Annotated[Path, typer.Argument(metavar="FLEET", help="The fleet directory from `sheafmesh init`.")]
ViaOption = Annotated[Path, typer.Option("--via", metavar="CONFIG", help="The node.toml of any running node.")]


def _connect_node(config_path: Path, url: str | None) -> "ControlClient":
    from sheafmesh.runtime.client import connect_node
    from sheafmesh.runtime.control_client import ControlClient

    return ControlClient(connect_node(config_path, url))


def run_publish_command(
    directory: FleetArgument,
    config_path: ViaOption,
    groups: Annotated[
        list[str] | None, typer.Option("--group", help="Give fleet.toml only to this inventory group. Repeatable.")
    ] = None,
    url: UrlOption = None,
    allows_split: Annotated[
        bool, typer.Option("--allow-split", help="Publish links that separate nodes which are connected now.")
    ] = False,
    replaces_classes: ReplaceClassesOption = False,
) -> None:
    """Sign fleet.toml and the nodes' keys, and hand them to one node for the whole fleet."""
    from sheafmesh.runtime.fleet.http_addresses import restore_http_addresses
    from sheafmesh.runtime.fleet.publication import publish_fleet

    with report_errors():
        restore_http_addresses(directory)
        signed = publish_fleet(directory, _connect_node(config_path, url), groups or (), allows_split, replaces_classes)
    manifest = signed.decode_content()
    scope = f" for {len(manifest.canary_ids):,} nodes of {', '.join(manifest.canary_groups)}" if manifest.canary else ""
    print(f"Published manifest {signed.header.version}{scope}: {len(signed.encode_document()):,} bytes.")
    command = f"rollout status {directory} --via {config_path}" if manifest.canary else f"status {config_path} --mesh"
    print(f"Follow it with `sheafmesh {command}`.")


@rollout_app.command("status")
def show_rollout(
    directory: FleetArgument,
    config_path: ViaOption,
    url: UrlOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Show how many nodes serve the stable and the canary encoders, and their live scores."""
    from sheafmesh.control.manifest import verify_document
    from sheafmesh.runtime.fleet.enrollment import FLEET_FILENAME
    from sheafmesh.runtime.monitoring.mesh_status import describe_rollout

    client, authority_key = (
        _connect_node(config_path, url),
        load_fleet_definition(directory / FLEET_FILENAME).authority_key,
    )
    with report_errors():
        document, mesh = client.get_document(), client.get_mesh_status()
    rollout = describe_rollout(verify_document(document, authority_key) if document else None, mesh)
    print(json.dumps(rollout) if is_json else format_rollout(rollout))


@rollout_app.command("promote")
def promote_canary(directory: FleetArgument, config_path: ViaOption, url: UrlOption = None) -> None:
    """Give the canary's definition to all nodes. Each serves its encoders once it has caught up with their logs."""
    from sheafmesh.runtime.fleet.publication import end_canary

    with report_errors():
        signed = end_canary(directory, _connect_node(config_path, url), is_promoted=True)
    print(f"Published manifest {signed.header.version}, which promotes the canary.")


@rollout_app.command("abort")
def abort_canary(directory: FleetArgument, config_path: ViaOption, url: UrlOption = None) -> None:
    """Return the canary's nodes to the stable definition."""
    from sheafmesh.runtime.fleet.publication import end_canary

    with report_errors():
        signed = end_canary(directory, _connect_node(config_path, url), is_promoted=False)
    print(f"Published manifest {signed.header.version}, which aborts the canary. Restore the definition in fleet.toml.")
    print("A node that has pinned the canary's model keeps it until `models unpin`; `rollout status` counts the pins.")
