"""Follows a node's rows through evictions, edits and restarts, so that a row that has trained is never held out."""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.buffer import TrainingRows
from sheafmesh.data.duplicates import Digests
from sheafmesh.model import validation
from sheafmesh.model.state import RowIndices
from sheafmesh.storage.types import FloatArray

ROW_KEYS_KEY = "rows/keys"  # In `ModelState.private`: the result of `RowHistory.encode_array`.
_STORED_KEY_MASK = np.uint64(2**24 - 1)  # float32 holds these bits exactly.


class RowHistory(NamedTuple):
    """The keys of one round's rows, which `is_truncated` to their low bits after a start, and the held-out rows."""

    keys: Digests = np.zeros(0, np.uint64)
    is_held_out: NDArray[np.bool_] = np.zeros(0, np.bool_)
    is_truncated: bool = False

    @classmethod
    def decode_array(cls, array: FloatArray | None) -> Self:
        """Invert `encode_array`. A model that was stored without one has an empty history."""
        return cls() if array is None else cls((np.abs(array) - 1).astype(np.uint64), array < 0, is_truncated=True)

    def encode_array(self) -> FloatArray:
        """Return 1 plus each truncated key, negated for a held-out row."""
        values = ((self.keys & _STORED_KEY_MASK) + np.uint64(1)).astype(np.float32)
        return np.where(self.is_held_out, -values, values)

    def locate_rows(self, keys: Digests) -> RowIndices:
        """Return the index of each row among `keys`, or -1 if it has been removed."""
        keys, indices = keys & _STORED_KEY_MASK if self.is_truncated else keys, np.full(len(self.keys), -1)
        _, old_rows, new_rows = np.intersect1d(self.keys, keys, return_indices=True)
        indices[old_rows] = new_rows
        return indices

    def advance_rows(self, rows: TrainingRows, indices: RowIndices) -> "RowHistory":
        """Return the history of `rows`, given the result of `locate_rows`. Only rows after all earlier ones are new."""
        evicted_count = rows.added_row_count - len(rows.keys) - rows.replaced_row_count
        is_in_block = validation.find_held_out_rows(rows.keys, evicted_count)
        is_held_out = is_in_block & (np.arange(len(rows.keys)) > indices.max(initial=-1))
        is_held_out[indices[self.is_held_out & (indices >= 0)]] = True
        if not validation.has_early_blocks(len(rows.keys), evicted_count):
            early_rows = slice(3 * validation.PARAMETERS.anchor_radius_rows)
            is_held_out[early_rows] &= is_in_block[early_rows]
        return RowHistory(rows.keys, is_held_out)
