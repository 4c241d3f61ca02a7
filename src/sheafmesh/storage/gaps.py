"""The rows of a file between those that are paired with a recording, and the samples that each such gap may repeat."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from sheafmesh.storage.alignment import MAX_EDITED_FRACTION, Pairs


class Gap(NamedTuple):
    """Unpaired `rows`, and the `positions` that follow the previous row's sample or precede the next row's."""

    rows: range
    positions: list[int]


def list_gaps(pairs: Pairs, row_count: int, positions: Iterable[int], start_positions: Iterable[int]) -> list[Gap]:
    """Return the gaps between `pairs`. The samples at `start_positions` follow no other."""
    bounds = sorted([*pairs.values(), *(position - 0.5 for position in start_positions)])
    segments: dict[int, list[int]] = {}
    for position in positions:
        segments.setdefault(bisect_left(bounds, position), []).append(position)
    gaps = []
    for previous_row, next_row in pairwise([-1, *sorted(pairs), row_count]):
        if rows := range(previous_row + 1, next_row):
            sides = (bisect_right, previous_row), (bisect_left, next_row)
            indices = sorted({find_index(bounds, pairs[row]) for find_index, row in sides if row in pairs})
            gaps.append(Gap(rows, [position for index in indices for position in segments.get(index, ())]))
    return gaps


def has_long_runs(pairs: Pairs) -> bool:
    """Return whether half of `pairs` directly follow another, in both the file and the recording."""
    return 2 * sum(pairs.get(row - 1) == position - 1 for row, position in pairs.items()) >= len(pairs) > 0


def is_ascending(pairs: Pairs) -> bool:
    """Return whether the paired rows are in the order of their samples, but for a few."""
    descent_count = sum(pairs[row] > pairs[next_row] for row, next_row in pairwise(sorted(pairs)))
    return descent_count <= MAX_EDITED_FRACTION * len(pairs)
