"""Follows a node's rows through evictions, edits and restarts, so that a row that has trained is never held out."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.buffer import TrainingRows
from sheafmesh.data.duplicates import Digests
from sheafmesh.model import validation
from sheafmesh.model.state import RowIndices
from sheafmesh.storage.types import FloatArray

ROW_KEYS_KEY = "rows/keys"  # In `ModelState.private`: the result of `encode_markers`.
MOVED_ROWS_KEY = f"{ROW_KEYS_KEY}/moved"  # The result of `update_moved_rows`.
MARKER_COUNT = 96
_MARKER_KEY_MASK = np.uint64(2**24 - 1)  # float32 holds these bits exactly.


class EarlierRows(NamedTuple):
    """For each row of an earlier round: its present index, or -1 if it was removed, and whether it was held out."""

    indices: RowIndices
    is_held_out: NDArray[np.bool_]

    @property
    def first_new_row(self) -> int:
        """The index after those of all earlier rows."""
        return int(self.indices.max(initial=-1)) + 1


def locate_rows(earlier_keys: Digests, keys: Digests) -> RowIndices:
    """Return the index of each of `earlier_keys` among `keys`, or -1."""
    indices = np.full(len(earlier_keys), -1)
    _, earlier_rows, rows = np.intersect1d(earlier_keys, keys, return_indices=True)
    indices[earlier_rows] = rows
    return indices


def encode_markers(keys: Digests, is_held_out: NDArray[np.bool_]) -> FloatArray:
    """Return the indices, truncated keys and held-out flags of both ends of each block, and of some other rows."""
    distances = 2 ** np.arange(len(keys).bit_length())
    ends = [row for block in validation.list_blocks(is_held_out) for row in (block.start, block.stop - 1, block.stop)]
    rows = np.unique(np.minimum([*ends, *(len(keys) - distances)], len(keys) - 1))[-MARKER_COUNT:]
    rows = np.pad(rows, (0, MARKER_COUNT - len(rows)), "edge")
    return np.array([rows, keys[rows] & _MARKER_KEY_MASK, is_held_out[rows]], np.float32)


def decode_markers(markers: FloatArray, keys: Digests) -> EarlierRows:
    """Return the rows that `markers` describe, or none if no marker is among `keys`.

    Between two markers whose distance has changed, the indices are upper bounds, and no row counts as held out.
    """
    found = locate_rows(markers[1].astype(np.uint64), keys & _MARKER_KEY_MASK)
    ranks = np.flatnonzero(found >= 0)
    if not len(ranks):
        return EarlierRows(np.zeros(0, np.intp), np.zeros(0, np.bool_))
    rows, marked_rows = np.arange(int(markers[0, -1]) + 1), markers[0].astype(np.intp)
    before = ranks[(marked_rows[ranks].searchsorted(rows, "right") - 1).clip(min=0)]
    after = ranks[marked_rows[ranks].searchsorted(rows).clip(max=len(ranks) - 1)]
    shifts, is_last = found - marked_rows, rows > marked_rows[after]
    indices = (rows + shifts[before]).clip(-1, np.where(is_last, len(keys) - 1, found[after]))
    is_exact = (rows >= marked_rows[before]) & ~is_last & (after - before <= 1) & (shifts[before] == shifts[after])
    return EarlierRows(indices, is_exact & (markers[2, before] > 0) & (markers[2, after] > 0))


def update_moved_rows(private: Mapping[str, FloatArray], rows: TrainingRows) -> FloatArray | None:
    """Return how many held-out rows may have trained, followed by the truncated keys of some, while any remain.

    Up to release 0.3.0, each deletion moved the early blocks by a row, and another block if it followed its anchor.
    """
    if ROW_KEYS_KEY in private or not private:
        moved = private.get(MOVED_ROWS_KEY)
        return moved if moved is not None and np.isin(moved[1:], rows.keys & _MARKER_KEY_MASK).any() else None
    is_held_out, parameters = validation.find_held_out_rows(rows.keys, rows.evicted_row_count), validation.PARAMETERS
    withdrawn_count, radius = rows.withdrawn_row_count, parameters.anchor_radius_rows
    if not (withdrawn_count and is_held_out.any()):
        return None
    anchored_shift = withdrawn_count * (radius + parameters.block_row_count) / (len(rows.keys) + withdrawn_count)
    moved_count = sum(
        min(block.stop - block.start, withdrawn_count if block.start < 2 * radius else anchored_shift)
        for block in validation.list_blocks(is_held_out)
    )
    return np.array([moved_count, *np.sort(rows.keys[is_held_out] & _MARKER_KEY_MASK)[:MARKER_COUNT]], np.float32)


def update_held_out_rows(earlier: EarlierRows, rows: TrainingRows) -> NDArray[np.bool_]:
    """Return whether each of `rows` is held out: as it was before, or as `validation.py` decides if it is new."""
    is_in_block = validation.find_held_out_rows(rows.keys, rows.evicted_row_count)
    is_held_out = is_in_block & (np.arange(len(rows.keys)) >= earlier.first_new_row)
    is_held_out[earlier.indices[earlier.is_held_out & (earlier.indices >= 0)]] = True
    if not validation.has_early_blocks(len(rows.keys), rows.evicted_row_count):
        early_rows = slice(3 * validation.PARAMETERS.anchor_radius_rows)
        is_held_out[early_rows] &= is_in_block[early_rows]
    return is_held_out
