"""Recognises a file without ids that was saved again with fewer digits, so that its rows have other exact hashes.

One row that equals a sample in float32 proves nothing: positions a few decimetres apart do. A run of different rows
that equal consecutive samples does, if it has enough different values: overlapping traces repeat theirs. The index has
only the anchors among the readings, which are a pseudo-random part.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from sheafmesh.storage.sample_history import HistoryTable, is_anchor
from sheafmesh.storage.types import Readings

MIN_RUN_ROW_COUNT = 4
MIN_RUN_VALUE_COUNT = 24
# Between two differing rows. Each row of a repeated route may start such a run by chance, so it must be longer.
MIN_INNER_RUN_VALUE_COUNT = 48
MAX_RUN_LENGTH = 64  # In each direction, with the repeats of a reading.
MAX_CANDIDATE_COUNT = 4
ROUNDED_COPY_REASON = (
    "it and the adjacent rows equal stored, evicted or deleted samples except in the last digits, so the file may be a "
    "copy in another precision; ingest the original file, or a file of only the new rows, or pass --equal-rows=store "
    "with --source NAME if the rows are new measurements"
)


class RowHashes(NamedTuple):
    """The hashes of a row's readings by sensor: all exact, and the floats also in float32."""

    exact: Mapping[str, int]
    rounded: Mapping[str, int]


def find_rounded_copy(
    histories: HistoryTable, rows: Sequence[RowHashes | None], inputs: Mapping[str, Readings]
) -> int | None:
    """Return the index of a row in a run that repeats known samples only in float32. None stands for a known row."""
    visited: set[int] = set()
    for index, row in enumerate(rows):
        for sensor, rounded_hash in row.rounded.items() if row else ():
            if is_anchor(rounded_hash) and rounded_hash not in visited:
                visited.add(rounded_hash)
                for sequence in histories.find_anchors(rounded_hash, MAX_CANDIDATE_COUNT):
                    if _is_rounded_run(histories, rows, sensor, inputs[sensor], index, sequence):
                        return index
    return None


def _is_rounded_run(
    histories: HistoryTable,
    rows: Sequence[RowHashes | None],
    sensor: str,
    readings: Readings,
    index: int,
    sequence: int,
) -> bool:
    differing_offsets = []

    def iterate_matches(offsets: range) -> Iterator[tuple[int, int, bool]]:
        for offset in offsets:
            if not 0 <= index + offset < len(rows) or not histories.has_history(sequence + offset):
                return
            if (row := rows[index + offset]) is None:  # Some values keep all their digits.
                continue
            history = histories.load_history(sequence + offset)
            changed = [
                name for name, value in row.exact.items() if value and history.inputs.get(name) not in (None, 0, value)
            ]
            if any(
                name not in row.rounded or history.rounded_inputs.get(name) != row.rounded[name] for name in changed
            ):
                differing_offsets.append(offset)
                return
            if sensor in row.rounded:
                if history.rounded_inputs.get(sensor) != row.rounded[sensor]:
                    differing_offsets.append(offset)
                    return
                yield row.rounded[sensor], index + offset, bool(changed)

    run = [*iterate_matches(range(MAX_RUN_LENGTH)), *iterate_matches(range(-1, -MAX_RUN_LENGTH, -1))]
    row_indices = {rounded_hash: row_index for rounded_hash, row_index, _ in run}
    if len(row_indices) < MIN_RUN_ROW_COUNT or not any(is_changed for *_, is_changed in run):
        return False
    values = np.concatenate([readings[row_index].ravel() for row_index in row_indices.values()], dtype=np.float32)
    min_value_count = MIN_INNER_RUN_VALUE_COUNT if len(differing_offsets) == 2 else MIN_RUN_VALUE_COUNT
    return len(np.unique(values[~np.isnan(values)])) >= min_value_count
