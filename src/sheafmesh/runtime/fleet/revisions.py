"""Converts a fleet definition to a manifest's revision, and a manifest to one node's overlay."""

from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from sheafmesh.config import FleetDefinition, InputError, NodeConfig
from sheafmesh.config.overlay import Overlay
from sheafmesh.config.tables import convert_to_table
from sheafmesh.control.manifest import FleetManifest, FleetRevision, SignedManifest, compute_node_tag
from sheafmesh.mesh.blobs import BlobInfo, encode_blocks
from sheafmesh.node.definition import describe_logs

# Neighbours must agree on the last two, so a node that missed their change could never receive it.
FIXED_FLEET_KEYS = ("name", "authority_key", "epoch_unix_seconds", "round_seconds")
# These differ between all nodes, so a large fleet's manifest has room only for their changes.
LINK_KEYS = ("listen_address", "peers", "candidates")
GROUPED_KEYS = (
    *("sensors", "tasks", "beam_count", "adapters", "settings", "uplink_kbps"),
    *("is_mobile", "max_candidate_links", "max_guest_links", "shared_antenna_peer_ids", "group", "area"),
)
# The other keys of `node.toml` describe the node's host.
PUBLISHED_NODE_KEYS = (*GROUPED_KEYS, *LINK_KEYS)


def describe_revision(fleet: FleetDefinition, has_files: bool = True) -> FleetRevision:
    """Build the fleet's encoders, and return its revision. Raise `InputError` if one or its file is unusable."""
    paths = {sensor: item.pretrained_weights for sensor, item in fleet.encoders.items() if has_files}
    try:
        logs = describe_logs(fleet)
        files = {sensor: encode_blocks(Path(path).read_bytes())[0] for sensor, path in paths.items() if path}
    except (OSError, ValueError) as error:
        raise InputError(f"cannot describe the fleet's encoders: {error}") from error
    encoders = {sensor: replace(encoder, pretrained_weights=None) for sensor, encoder in fleet.encoders.items()}
    table = convert_to_table(replace(fleet, encoders=encoders, revoked_keys=(), relayed_logs=None))
    return FleetRevision(table=table, logs=logs, files=files)


def get_weights_filename(info: BlobInfo) -> str:
    """Return the name of a published weights file, in the directory of the node's overlay."""
    return f"{info.id.hex()}.safetensors"


def list_node_keys(manifest: FleetManifest, node_ids: Iterable[str]) -> dict[str, dict[str, Any]]:
    """Return, by id, the keys that `manifest` replaces in each node's own `node.toml`. None removes a key.

    A node that was enrolled after the manifest is in none of its groups, and keeps its own keys.
    """
    grouped, tables = manifest.index_node_groups(), {}
    for node_id in node_ids:
        tag = compute_node_tag(node_id)
        table = dict.fromkeys(GROUPED_KEYS) | grouped[tag] if tag in grouped else {}
        table = table | manifest.nodes.get(node_id, {})
        if node_id in manifest.stable_keys and node_id not in manifest.canary_ids:
            table |= manifest.stable_keys[node_id]
        tables[node_id] = {key: value for key, value in table.items() if key in PUBLISHED_NODE_KEYS}
    return tables


def build_overlay(
    signed: SignedManifest,
    base: NodeConfig,
    incomplete_files: Collection[BlobInfo] = (),
    lagging_digests: Sequence[str] = (),
) -> tuple[Overlay, list[BlobInfo]]:
    """Return what a manifest means for the node whose own files give `base`, and the files that this needs.

    The node builds only its own sensors' encoders. It relays the other logs, among them those of the other revision.
    The holders of a sensor whose file is among `incomplete_files` still run a replaced log, so it relays that too,
    and the replaced logs `lagging_digests`.
    """
    manifest = signed.decode_content()
    revision = manifest.get_revision(base.id)
    node = list_node_keys(manifest, [base.id])[base.id]
    sensors = node.get("sensors") or base.sensors
    relayed_logs = {sensor: log for sensor, log in revision.logs.items() if sensor not in sensors}
    for other in manifest.list_revisions():
        relayed_logs |= {f"{sensor}@{log.digest}": log for sensor, log in other.list_new_logs(revision).items()}
    awaited_file_ids = []
    for sensor, info in manifest.stable.files.items():
        earlier = [item for item in manifest.replaced if sensor in item.list_new_logs(manifest.stable)]
        earlier = [item for item in earlier if item.files.get(sensor) not in incomplete_files] or earlier
        if info in incomplete_files and earlier:
            relayed_logs[f"{sensor}@{earlier[-1].logs[sensor].digest}"] = earlier[-1].logs[sensor]
            awaited_file_ids.append(info.id.hex())
    for digest, (sensor, log) in manifest.index_replaced_logs().items():
        if digest in lagging_digests:
            relayed_logs[f"{sensor}@{digest}"] = log
    files = {sensor: info for sensor, info in revision.files.items() if sensor in sensors}
    fleet = _add_weights_filenames(revision, sensors) | {"relayed_logs": convert_to_table(relayed_logs)}
    distributed_files = manifest.list_distributed_files()
    earlier_fleets = tuple(
        _add_weights_filenames(item, sensors)
        for item in (*manifest.replaced, manifest.stable)
        if any(sensor in item.logs for sensor in revision.list_new_logs(item) if sensor in sensors)
        if all(info in distributed_files for sensor, info in item.files.items() if sensor in sensors)
    )
    histories = manifest.histories if revision is manifest.stable else manifest.canary_histories
    promoted = set(manifest.list_promoted_digests()).difference(manifest.expired_promotions.get(base.id, ()))
    promoted_sensors = tuple(name for name, log in revision.logs.items() if name in sensors and log.digest in promoted)
    overlay = Overlay(
        version=signed.header.version,
        manifest_id=signed.header.encode_id(),
        fleet=fleet,
        node=node,
        is_promoted=bool(promoted_sensors),
        node_id=base.id,
        promoted_sensors=promoted_sensors,
        earlier_fleets=earlier_fleets,
        awaited_file_ids=tuple(awaited_file_ids),
        lagging_digests=tuple(lagging_digests),
        default_keys=manifest.default_keys.get(base.id, {}),
        encoder_histories={sensor: history for sensor, history in histories.items() if sensor in sensors} or None,
    )
    return overlay, list(files.values())


def _add_weights_filenames(revision: FleetRevision, sensors: Iterable[str]) -> dict[str, Any]:
    """Return the revision's table, with the name of each published weights file of `sensors`."""
    encoders = dict(revision.table["encoders"])
    for sensor in revision.files.keys() & set(sensors):
        encoders[sensor] = encoders[sensor] | {"pretrained_weights": get_weights_filename(revision.files[sensor])}
    return revision.table | {"encoders": encoders}
