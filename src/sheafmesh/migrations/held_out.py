"""Derives the record of the held-out samples from a checkpoint of release 0.4.0 or earlier.

A sample stays held out only if the checkpoint shows that it never trained:
- Release 0.1.0 trained on every sample. Its encoders are those of `format_version` 1, also after later upgrades.
- Releases 0.2.0 and 0.3.0 recomputed the blocks in each round, so a deletion moved them onto trained samples. They
  also chose other rows for a buffer that omits some, so the blocks can be recomputed only from consecutive samples.
- Release 0.4.0 stored markers of the blocks, and `_MOVED_KEY` while any of them may have moved.
"""

from collections.abc import Mapping

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.config.schema import MIN_FLEET_FORMAT_VERSION
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.duplicates import Digests, locate_rows
from sheafmesh.data.held_out import HELD_OUT_RECORD, HeldOutState
from sheafmesh.storage.types import FloatArray, SampleBatch

_MARKERS_KEY = "rows/keys"
_MOVED_KEY = "rows/keys/moved"
_MARKER_KEY_MASK = np.uint64(2**24 - 1)


def derive_held_out_record(config: NodeConfig, stored: Mapping[str, bytes], samples: SampleBatch) -> dict[str, bytes]:
    """Return the record that the unconverted records `stored` lack, if any. `samples` fill the node's buffer."""
    definitions = [msgspec.msgpack.decode(stored["definition"])] if "definition" in stored else [{"format_version": 1}]
    if HELD_OUT_RECORD in stored or definitions[0]["format_version"] >= MIN_FLEET_FORMAT_VERSION:
        return {}
    private = safetensors.numpy.load(stored["private"]) if stored.get("private") else {}
    frozen_models = [msgspec.msgpack.decode(stored[key]) for key in ("pinned", "previous/model") if key in stored]
    if not (private or frozen_models):
        return {}
    definitions += [model["definition"] for model in frozen_models]
    buffer = SampleBuffer(config)
    buffer.add_samples(samples)
    rows = buffer.get_rows()
    row_count, is_held_out = len(rows.keys), rows.is_held_out
    if _MARKERS_KEY in private:
        row_count, is_held_out = _decode_markers(private[_MARKERS_KEY], rows.keys)
        has_moved_blocks = _MOVED_KEY in private
    else:
        has_moved_blocks = samples.withdrawn_count > 0 or bool((np.diff(rows.sequences) != 1).any())
    if has_moved_blocks or any(definition["format_version"] == 1 for definition in definitions):
        is_held_out = np.zeros_like(is_held_out)
    state = HeldOutState().add_rows(rows.sequences[:row_count], is_held_out[:row_count])
    return {HELD_OUT_RECORD: state.encode_record()}


def remove_markers(record: bytes) -> bytes:
    """Return a saved model without markers. They hold hashes of readings, which an erasure must not leave behind."""
    saved = msgspec.msgpack.decode(record)
    changes = {}
    if _MARKERS_KEY in (arrays := safetensors.numpy.load(saved["private"]) if saved.get("private") else {}):
        kept = {key: array for key, array in arrays.items() if key not in (_MARKERS_KEY, _MOVED_KEY)}
        changes["private"] = safetensors.numpy.save(kept)
    if saved.get("blend"):
        changes["blend"] = msgspec.msgpack.decode(remove_markers(msgspec.msgpack.encode(saved["blend"])))
    return msgspec.msgpack.encode(saved | changes) if changes else record


def remove_pinned_markers(config: NodeConfig, stored: Mapping[str, bytes]) -> dict[str, bytes]:
    """Apply `remove_markers` to the pinned model. The other models of a checkpoint lose them with their next fit."""
    return {key: remove_markers(record) if key == "pinned" else record for key, record in stored.items()}


def _decode_markers(markers: FloatArray, keys: Digests) -> tuple[int, NDArray[np.bool_]]:
    """Return how many of `keys` the model may have seen, and which of them are certain to be held out.

    A marker is a row's index, truncated key and flag. Between two whose distance has changed, no row is held out.
    """
    found = locate_rows(markers[1].astype(np.uint64), keys & _MARKER_KEY_MASK)
    ranks, is_held_out = np.flatnonzero(found >= 0), np.zeros(len(keys), np.bool_)
    if not len(ranks):  # Other sensors give other keys.
        return len(keys), is_held_out
    rows, marked_rows = np.arange(int(markers[0, -1]) + 1), markers[0].astype(np.intp)
    before = ranks[(marked_rows[ranks].searchsorted(rows, "right") - 1).clip(min=0)]
    after = ranks[marked_rows[ranks].searchsorted(rows).clip(max=len(ranks) - 1)]
    shifts, is_last = found - marked_rows, rows > marked_rows[after]
    indices = (rows + shifts[before]).clip(-1, np.where(is_last, len(keys) - 1, found[after]))
    is_exact = (rows >= marked_rows[before]) & ~is_last & (after - before <= 1) & (shifts[before] == shifts[after])
    is_held_out[indices[is_exact & (markers[2, before] > 0) & (markers[2, after] > 0) & (indices >= 0)]] = True
    return int(indices.max()) + 1, is_held_out
