"""Decides which samples are held out, so that no encoder of this node trains on them, and keeps that decision.

Invariant: a sample can become held out only when it first reaches the buffer. Any sample that the state does not list
counts as trained. Samples are identified by their sequences, which no edit, eviction or restart changes.
"""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from sheafmesh.data.duplicates import Digests

HELD_OUT_RECORD = "held_out"  # In the checkpoint: the result of `HeldOutState.encode_record`.

Sequences = NDArray[np.int64]


@dataclass(frozen=True)
class BlockParameters:
    """The positions of the held-out blocks, measured in journal/honest-scores.md."""

    # A block follows each digest that is the least within this many rows on both sides, so one starts about every
    # 2 * radius + 1 rows, and a node that gets its samples again after a wipe holds out the same ones.
    anchor_radius_rows: int = 200
    block_row_count: int = 72
    # The first 2 * radius rows have no such block. They are cut into intervals that grow geometrically, and the end of
    # each is held out if it arrives while the node has at most `max_early_row_count` rows.
    early_fraction: float = 0.1
    first_interval_rows: int = 12
    interval_growth: float = 1.5
    max_early_row_count: int = 1_200
    # The newest ranges remain without a buffered sample, since deleted samples can be restored.
    max_unused_range_count: int = 32


PARAMETERS = BlockParameters()


class HeldOutState(msgspec.Struct, frozen=True):
    """The samples from `next_sequence` on are new. `ranges` are half-open and ascending, and have never trained."""

    next_sequence: int = 0
    ranges: tuple[tuple[int, int], ...] = ()

    @classmethod
    def decode_record(cls, record: bytes | None) -> "HeldOutState":
        """Invert `encode_record`. Without a record, all samples are new."""
        return msgspec.msgpack.decode(record, type=cls) if record else cls()

    def encode_record(self) -> bytes:
        return msgspec.msgpack.encode(self)

    def find_rows(self, sequences: Sequences) -> NDArray[np.bool_]:
        """Return whether each of `sequences` is held out."""
        return np.asarray(np.array(self.ranges, np.int64).ravel().searchsorted(sequences, "right") % 2 == 1)

    def add_rows(self, sequences: Sequences, is_held_out: NDArray[np.bool_]) -> "HeldOutState":
        """Return the state in which the new ones of `sequences` are held out according to `is_held_out`."""
        new_rows, ranges = np.flatnonzero(sequences >= self.next_sequence), list(self.ranges)
        new_rows, next_sequence = new_rows[sequences[new_rows].argsort()], self.next_sequence
        for sequence, is_new_held_out in zip(sequences[new_rows].tolist(), is_held_out[new_rows].tolist(), strict=True):
            if is_new_held_out:
                continues_range = bool(ranges) and ranges[-1][1] == next_sequence
                ranges.append((ranges.pop()[0] if continues_range else sequence, sequence + 1))
            next_sequence = sequence + 1
        return HeldOutState(next_sequence, tuple(ranges))

    def update_rows(self, sequences: Sequences, keys: Digests, evicted_row_count: int) -> "HeldOutState":
        """Return the state for the buffer's present rows, which have `sequences` and the pseudo-random `keys`."""
        is_in_block = find_held_out_rows(keys, evicted_row_count)
        state, is_released = self.add_rows(sequences, is_in_block), np.zeros(len(keys), np.bool_)
        # The early blocks outlast `max_early_row_count`, since a deletion of the later rows may leave no other block.
        if evicted_row_count:
            early_rows = slice(3 * PARAMETERS.anchor_radius_rows)
            is_released[early_rows] = ~is_in_block[early_rows]
        ranges, kept, released = list[tuple[int, int]](), np.sort(sequences), np.sort(sequences[is_released])
        for start, stop in state.ranges:
            cuts = released[slice(*released.searchsorted((start, stop)))].tolist()
            parts = zip((start, *(cut + 1 for cut in cuts)), (*cuts, stop), strict=True)
            ranges += [(first, last) for first, last in parts if first < last]
        is_kept = np.diff(kept.searchsorted(np.array(ranges, np.int64).reshape(-1, 2))).ravel() > 0
        is_kept[np.flatnonzero(~is_kept)[-PARAMETERS.max_unused_range_count :]] = True
        return HeldOutState(state.next_sequence, tuple(ranges[index] for index in np.flatnonzero(is_kept)))


def has_early_blocks(row_count: int, first_row: int) -> bool:
    """Return whether a node with `row_count` rows, after `first_row` evicted ones, holds out some of its first rows."""
    return first_row == 0 and row_count <= PARAMETERS.max_early_row_count


def find_held_out_rows(row_digests: Digests, first_row: int) -> NDArray[np.bool_]:
    """Return whether each row is in a held-out block. Later rows can release a row, but never hold it out."""
    radius, is_held_out = PARAMETERS.anchor_radius_rows, np.zeros(len(row_digests), np.bool_)
    if has_early_blocks(len(row_digests), first_row):
        start, stop = 0, PARAMETERS.first_interval_rows
        while start < 2 * radius:
            is_held_out[stop - round(PARAMETERS.early_fraction * (stop - start)) : stop] = True
            start, stop = stop, round(stop * PARAMETERS.interval_growth)
    if len(row_digests) > 2 * radius:
        is_anchor = sliding_window_view(row_digests, 2 * radius + 1).argmin(axis=1) == radius
        for start in (np.flatnonzero(is_anchor) + 2 * radius).tolist():
            is_held_out[start : start + PARAMETERS.block_row_count] = True
    return is_held_out
