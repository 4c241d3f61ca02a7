"""`sheafmesh enroll`."""

import shlex
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from sheafmesh.cli.parameters import ReplaceClassesOption
from sheafmesh.config import NodeConfig, load_fleet_definition


def run_enroll_command(
    directory: Annotated[Path, typer.Argument(help="The fleet directory from `sheafmesh init`.")],
    inventory_path: Annotated[
        Path, typer.Argument(metavar="INVENTORY", help="A CSV with columns id, address, sensors, tasks, neighbours.")
    ],
    revoked_ids: Annotated[
        list[str] | None, typer.Option("--revoke", metavar="ID", help="Revoke this node's key. Repeatable.")
    ] = None,
    reissued_ids: Annotated[
        list[str] | None,
        typer.Option("--reissue", metavar="ID", help="Revoke this node's key and issue a new one. Repeatable."),
    ] = None,
    is_tls_enabled: Annotated[bool, typer.Option("--tls", help="Serve each node's HTTP API over TLS.")] = False,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Say what would change, and write nothing.")] = False,
    replaces_classes: ReplaceClassesOption = False,
) -> None:
    """Write each node's configuration and key, or revoke a key.

    Repeating the command keeps existing keys and the settings that you added to a node.toml.
    """
    from sheafmesh.runtime.fleet.enrollment import FLEET_FILENAME, enroll_nodes
    from sheafmesh.runtime.fleet.inventory import read_inventory
    from sheafmesh.runtime.fleet.revocations import REVOCATIONS_FILENAME

    inventory = read_inventory(inventory_path, load_fleet_definition(directory / FLEET_FILENAME))
    result = enroll_nodes(
        directory, inventory, revoked_ids or (), reissued_ids or (), is_tls_enabled, is_dry_run, replaces_classes
    )
    for heading in inventory.ignored_columns:
        print(f"note: column {heading!r} is not used", file=sys.stderr)
    for node_id in result.revoked_ids:
        print(f"note: node {node_id} is revoked and left out; --reissue {node_id} gives it a new key", file=sys.stderr)
    candidate_ids = {candidate.id for config in result.configs for candidate in config.candidates}
    isolated_ids = [c.id for c in result.configs if not (c.peers or c.candidates or c.id in candidate_ids)]
    if isolated_ids:
        print(f"note: nodes with no neighbour ({len(isolated_ids)}): {', '.join(isolated_ids):.200}", file=sys.stderr)
    if mixed_links := [" - ".join(link) for link in inventory.list_mixed_links()]:
        print(
            f"note: links between IPv6 and IPv4 ({len(mixed_links)}) need one end with a route in both families: "
            f"{', '.join(mixed_links):.200}",
            file=sys.stderr,
        )
    _print_shared_antenna_notes(result.configs)
    for description, node_ids in result.changes.items():
        print(f"{description}\n  Nodes ({len(node_ids)}): {', '.join(node_ids):.200}")
    verb = "Would write" if is_dry_run else "Wrote"
    link_count = sum(len(config.peers) for config in result.configs) // 2
    print(
        f"{verb} {directory / 'nodes'}. Nodes: {len(result.configs)}, links: {link_count}, "
        f"new keys: {len(result.issued_ids)}."
    )
    if (revoked_ids or reissued_ids) and not is_dry_run:
        print("Hand the revocation to any running node, from which it spreads through the mesh:")
        print(f"  curl -sS http://NODE/v1/revocations --data @{shlex.quote(str(directory / REVOCATIONS_FILENAME))}")


def _print_shared_antenna_notes(configs: Sequence[NodeConfig]) -> None:
    """Print a note for each entry of `shared_antenna_peer_ids` that is probably a mistake."""
    configs_by_id = {config.id: config for config in configs}
    for config in configs:
        for peer_id in config.shared_antenna_peer_ids:
            peer = configs_by_id.get(peer_id)
            if peer is None:
                reason = "is not enrolled"
            elif peer.beam_count != config.beam_count:
                reason = f"has beam_count {peer.beam_count}, not {config.beam_count}"
            elif config.id not in peer.shared_antenna_peer_ids:
                reason = f"does not list {config.id!r} in its own"
            else:
                continue
            print(f"note: node {config.id}: shared_antenna_peer_ids: {peer_id!r} {reason}", file=sys.stderr)
