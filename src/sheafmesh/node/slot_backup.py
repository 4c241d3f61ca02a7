"""The copy of a node's snapshots that outlives its data directory. No peer keeps those entries of the logs.

Invariant: it holds only what the mesh has shared: the weights of log entries, and the sheaf's sections.
"""

import zlib
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from sheafmesh.config import FleetDefinition
from sheafmesh.mixture.records import get_slot_keys
from sheafmesh.mixture.selection import Selection, Slot
from sheafmesh.node.saved_model import SavedModel, decode_saved_model, encode_arrays

_CHECKSUM_BYTES = 4


class SavedSlot(NamedTuple):
    """A slot with its encoders and its sheaf."""

    slot: Slot
    model: SavedModel
    sheaf_state: bytes


def describe_backup(selection: Selection) -> dict[int, Slot]:
    """Return the slots that belong in the backup, without the fields that depend on the round or the store."""
    return {
        key: replace(
            slot,
            weights={},
            idle_round_count=0,
            row_blocks=(),
            is_overdue=False,
            is_distilled=False,
            is_protected=False,
        )
        for key, slot in selection.slots.items()
        if slot.entry_ids
    }


def encode_backup(slots: Mapping[int, Slot], records: Mapping[str, bytes]) -> bytes:
    """Return the backup of `slots`, whose models are in a checkpoint's `records`."""
    saved = [
        SavedSlot(slot, _remove_private_parts(decode_saved_model(records[keys.model])), records[keys.sheaf])
        for slot, keys in zip(slots.values(), map(get_slot_keys, slots), strict=True)
    ]
    body = msgspec.msgpack.encode(saved)
    return zlib.crc32(body).to_bytes(_CHECKSUM_BYTES) + body


def _remove_private_parts(saved: SavedModel) -> SavedModel:
    encoders = saved.shared_encoders or saved.encoders
    return replace(saved, encoders=encoders, private=encode_arrays({}), distilled_ids={}, shared_encoders=b"")


def verify_backup(backup: bytes) -> bytes:
    """Return `backup` without its checksum. Raise `ValueError` if it is damaged."""
    checksum, body = int.from_bytes(backup[:_CHECKSUM_BYTES]), backup[_CHECKSUM_BYTES:]
    if not body or zlib.crc32(body) != checksum:
        raise ValueError("its checksum is wrong")
    return body


def decode_backup(backup: bytes) -> list[SavedSlot]:
    """Return the slots of a result of `encode_backup`. They have no heads."""
    return msgspec.msgpack.decode(verify_backup(backup), type=list[SavedSlot])


def relocate_weights(saved: SavedSlot, fleet: FleetDefinition) -> SavedSlot:
    """Return `saved` with the paths of the pretrained weights in `fleet`, whose encoders have the same digests.

    Its own paths may name copies in the lost data directory.
    """
    definition = saved.model.definition
    encoders = {
        sensor: replace(encoder, pretrained_weights=fleet.encoders.get(sensor, encoder).pretrained_weights)
        for sensor, encoder in definition.encoders.items()
    }
    return saved._replace(model=replace(saved.model, definition=replace(definition, encoders=encoders)))


def list_pending_slots(backup: Sequence[SavedSlot], selection: Selection, is_disk_intact: bool) -> list[SavedSlot]:
    """Return the slots that the checkpoint lacks. If `is_disk_intact`, it lacks only its `pending_slots`."""
    counts, stored_rounds = selection.pending_slots, {slot.round for slot in selection.slots.values()}
    return [
        item._replace(slot=replace(item.slot, withdrawn_count=counts.get(item.slot.round, item.slot.withdrawn_count)))
        for item in backup
        if item.slot.round in counts or not (is_disk_intact or item.slot.round in stored_rounds)
    ]
