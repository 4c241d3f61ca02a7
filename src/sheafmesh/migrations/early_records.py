"""Brings the checkpoint records of releases 0.1.0 to 0.3.0 to the form of release 0.4.0.

The keys and fields are spelled out, since they describe released formats and must not follow the running code.
"""

import hashlib
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import safetensors.numpy
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.migrations.encoders import MLP_FACTORY
from sheafmesh.node.definition import compute_encoder_digests, describe_model, get_layouts
from sheafmesh.storage.types import FloatArray

PIN_FILENAME = "pinned.model"
_CHECKSUM_BYTES = 4
_ENGINE_PREFIX = "encoder/"


def upgrade_early_records(config: NodeConfig, stored: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return `stored` with the records that its release lacked. Raise `ValueError` if they cannot be derived."""
    records = dict(stored)
    if "serving" in records and "selection" not in records:  # A later step has replaced the selection.
        return records
    if "definition" not in records:
        records = _add_definition(config, records)
    if "selection" not in records:
        records.pop("pinned", None)
        records |= _read_pin_file(config)
        records |= _derive_selection(records)
    selection = decode(records["selection"])
    if "pre_trial_digests" not in selection:
        digests = {} if selection.get("is_rollout_open") else infer_replaced_digests(records)
        records["selection"] = encode(selection | {"pre_trial_digests": digests})
    if "pinned" in records:
        records["pinned"] = move_private_encoders(records["pinned"])
    if "serving" not in records:
        is_frozen = selection.get("pinned_round") is not None or selection.get("is_rollout_open")
        has_empty_log = "readiness" in records and "empty" in decode(records["readiness"]).values()
        records["serving"] = b"never_served" if has_empty_log and not is_frozen else b"serving"
    return records


def move_private_encoders(record: bytes) -> bytes:
    """Return a saved model whose `encoders` include those that release 0.2.0 kept among the heads."""
    saved = decode(record)
    copies, _, private = _split_private_encoders(saved.get("private", b""))
    if not copies:
        return record
    encoders = safetensors.numpy.load(saved["encoders"]) | copies
    return encode(saved | {"encoders": safetensors.numpy.save(encoders), "private": private})


def _split_private_encoders(record: bytes) -> tuple[dict[str, FloatArray], dict[str, float], bytes]:
    """Return each private encoder in `record`, the evidence at which its log replaces it, and the other arrays."""
    arrays = safetensors.numpy.load(record) if record else {}
    sensors = [key.removeprefix("copy/") for key in arrays if key.startswith("copy/")]
    others = {key: array for key, array in arrays.items() if not key.startswith(("copy/", "schedule/"))}
    return (
        {sensor: arrays[f"copy/{sensor}"] for sensor in sensors},
        {sensor: float(arrays[f"schedule/{sensor}"][0]) for sensor in sensors},
        safetensors.numpy.save(others),
    )


def _add_definition(config: NodeConfig, records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Release 0.1.0 stored no definitions, so its checkpoint opens only with the encoders that wrote it."""
    if msgspec.json.decode(records["owner"])["model digest"] != _compute_joint_digest(config.fleet):
        raise ValueError(
            f"data_directory {config.data_directory!r} holds a checkpoint of release 0.1.0 with other encoders; "
            "run the node for one round with the fleet.toml that wrote it, and then change the encoders"
        )
    digests, converted = compute_encoder_digests(config.fleet), {}
    for key, record in records.items():
        if key.startswith(_ENGINE_PREFIX):
            key = f"{_ENGINE_PREFIX}{digests[key.split('/')[1]]}/{key.removeprefix(_ENGINE_PREFIX)}"
        converted[key] = record
    sensors = msgspec.json.decode(records["sensors"], type=tuple[str, ...])
    return converted | {"definition": encode(describe_model(replace(config, sensors=sensors), digests))}


def _compute_joint_digest(fleet: FleetDefinition) -> str:
    """Return the digest of all encoders together, which is all that release 0.1.0 stored about them."""
    default_factory = "sheafmesh.model.encoders:build_mlp_encoder"
    definitions = {
        sensor: (item.factory.replace(MLP_FACTORY, default_factory), item.input_shape, item.arguments)
        for sensor, item in fleet.encoders.items()
    }
    fields = (fleet.seed, fleet.embedding_size, definitions, get_layouts(fleet))
    digest = hashlib.blake2b(encode(fields, order="sorted"), digest_size=8)
    for sensor in sorted(fleet.encoders):
        if (path := fleet.encoders[sensor].pretrained_weights) is not None:
            digest.update(Path(path).read_bytes())
    return digest.hexdigest()


def _read_pin_file(config: NodeConfig) -> dict[str, bytes]:
    """Release 0.2.0 kept the pin in a file. Its checkpoint followed that only at the next commit."""
    if not (path := Path(config.data_directory, PIN_FILENAME)).exists():
        return {}
    content = path.read_bytes()
    if zlib.crc32(record := content[_CHECKSUM_BYTES:]).to_bytes(_CHECKSUM_BYTES) != content[:_CHECKSUM_BYTES]:
        raise ValueError(f"cannot serve the pinned model: the file is damaged; delete {path} to unpin it")
    return {"pinned": record}


def _derive_selection(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Up to release 0.2.0, the choice of the served model followed from the records present."""
    copies, evidence, private = _split_private_encoders(records.get("private", b""))
    selection = {
        "trained_source": "local" if copies else "shared",
        "pinned_round": decode(records["pinned"])["round"] if "pinned" in records else None,
        "is_rollout_open": "previous/model" in records,
    }
    changes, digests = {"selection": encode(selection), "private": private}, decode(records["definition"])["digests"]
    for sensor, weights in copies.items():
        changes[f"local/{digests[sensor]}"] = encode((weights.astype("<f4").tobytes(), evidence[sensor]))
        changes["local_state"] = encode((private, 0.0, None, 0))
    if "previous/model" in records:
        saved: dict[str, Any] = decode(records["previous/model"])
        if "previous/private" in records:
            saved["definition"], saved["private"] = decode(records["previous/private"])
        changes["previous/model"] = move_private_encoders(encode(saved))
        changes["previous/private"] = encode((saved["definition"], decode(changes["previous/model"])["private"]))
    return changes


def infer_replaced_digests(records: Mapping[str, bytes]) -> dict[str, str]:
    """Return the encoders that the last finished rollout has replaced, whose logs are still stored, or none."""
    digests: dict[str, str] = decode(records["definition"])["digests"]
    logs = (key.split("/")[1:3] for key in records if key.startswith(_ENGINE_PREFIX))
    replaced = {sensor: digest for digest, sensor in logs if digests.get(sensor, digest) != digest}
    return digests | replaced if replaced else {}
