"""The checkpoint records of the mixture. A slot's parts are apart, since only its heads change with each new sample."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from sheafmesh.mixture.selection import Selection

SELECTION_RECORD = "mixture"
PINNED_RECORD = "pinned"
SLOT_RECORD_PREFIX = "slot/"


class SlotKeys(NamedTuple):
    """The records of a slot: the model as it was frozen, its sheaf, its stepped weights, and its latest heads."""

    model: str
    sheaf: str
    stepped: str
    heads: str


def get_slot_keys(slot_id: int) -> SlotKeys:
    return SlotKeys._make(f"{SLOT_RECORD_PREFIX}{slot_id}/{name}" for name in SlotKeys._fields)


def decode_selection(records: Mapping[str, bytes]) -> Selection:
    """Return the choice of the last commit. An empty disk has the default."""
    record = records.get(SELECTION_RECORD)
    return msgspec.msgpack.decode(record, type=Selection) if record else Selection()


def store_selection(records: Mapping[str, bytes], selection: Selection) -> dict[str, bytes]:
    """Return `records` with `selection`, and without the slots that it lacks."""
    keys = {key for slot_id in selection.slots for key in get_slot_keys(slot_id)}
    kept = {key: value for key, value in records.items() if key in keys or not key.startswith(SLOT_RECORD_PREFIX)}
    return kept | {SELECTION_RECORD: msgspec.msgpack.encode(selection)}
