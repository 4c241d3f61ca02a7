"""Refuses a copy of a corrected source whose readings have fewer digits than the hashes of `copy_check.py`.

No hash recognises such a row, so the batch is compared with the values of the samples that the source still has at the
same row indices. A source whose samples are all deleted has no values.
"""

import math
import sqlite3
from collections.abc import Iterable, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage import schema
from sheafmesh.storage.copy_check import MIN_RUN_READING_COUNT, build_precision_error, compare_labels
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.reading_index import ReadingIndex
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample, decode_sample
from sheafmesh.storage.sample_history import HistoryTable
from sheafmesh.storage.sample_ids import format_row_id, parse_row_index
from sheafmesh.storage.statements import format_placeholders
from sheafmesh.storage.types import SampleBatch

# So many evenly spaced rows of a batch, and values of a reading, are compared.
MAX_COMPARED_ROW_COUNT = 256
MAX_COMPARED_VALUE_COUNT = 64
_DIGIT_UNITS = 10.0 ** -np.arange(16)[:, None]
_FLOAT32_PRECISION = 2.0**-23


class RoundingCheck:
    """Compares a source's new rows with the stored samples of each corrected source, inside one transaction."""

    def __init__(self, connection: sqlite3.Connection, index: ReadingIndex, codec: LabelCodec) -> None:
        self._connection, self._histories, self._index, self._codec = connection, HistoryTable(connection), index, codec

    def check_batch(self, batch: SampleBatch, source_id: int, first_row_index: int) -> None:
        """Raise if the rows of `batch` that have free keys are a rounded copy, or the original of one."""
        if not (other_ids := [item for item in self._index.iterate_corrected_sources() if item != source_id]):
            return
        numbers = [
            number
            for number in range(0, len(batch), math.ceil(len(batch) / MAX_COMPARED_ROW_COUNT) or 1)
            if not self._histories.has_any_id([format_row_id(source_id, first_row_index + number)])
        ]
        samples = map(decode_sample, self._codec.encode_samples(batch.select_rows(numbers))) if numbers else ()
        rows = {first_row_index + number: sample for number, sample in zip(numbers, samples, strict=True)}
        for other_id in other_ids if rows else ():
            if rounded_indices := self._find_rounded_rows(rows, other_id):
                raise build_precision_error(min(rounded_indices) - first_row_index, other_id)

    def _find_rounded_rows(self, rows: Mapping[int, StoredSample], source_id: int) -> list[int]:
        """Return the indices of the rows that equal the source's only after rounding, unless any row differs."""
        rounded_indices, own_readings, stored_readings = [], set[bytes](), set[bytes]()
        for row_index, sequence in self._find_stored_rows(source_id, rows):
            sample = rows[row_index]
            stored = self._codec.decode_sample(schema.load_sample_row(self._connection, sequence)[1])
            if compare_labels(sample, stored, self._histories.load_history(sequence), self._codec) is False:
                return []
            if not (sensors := sorted(sample.inputs.keys() & stored.inputs.keys())):
                continue
            if any(sample.inputs[sensor].shape != stored.inputs[sensor].shape for sensor in sensors):
                return []
            own, other = (_select_values(item.inputs[sensor] for sensor in sensors) for item in (sample, stored))
            if not (_is_rounded_from(own, other) or _is_rounded_from(other, own)):
                return []
            own_readings.add(own.tobytes())
            stored_readings.add(other.tobytes())
            if not np.array_equal(own, other):
                rounded_indices.append(row_index)
        # A parked vehicle has one rounded position on every day.
        return rounded_indices if min(len(own_readings), len(stored_readings)) >= MIN_RUN_READING_COUNT else []

    def _find_stored_rows(self, source_id: int, row_indices: Iterable[int]) -> Iterator[tuple[int, int]]:
        """Yield each of `row_indices` at which the source has a stored sample, with its sequence."""
        sample_ids = [format_row_id(source_id, row_index) for row_index in row_indices]
        query = (
            f"SELECT id, rowid FROM samples WHERE id IN {format_placeholders(len(sample_ids))} AND {schema.IS_STORED}"
        )
        for sample_id, sequence in self._connection.execute(query, sample_ids).fetchall():
            yield parse_row_index(sample_id), sequence


def _select_values(arrays: Iterable[StoredArray]) -> NDArray[np.float64]:
    readings = (array.decode_values().ravel() for array in arrays)
    parts = [values[:: math.ceil(values.size / MAX_COMPARED_VALUE_COUNT) or 1].real for values in readings]
    return np.nan_to_num(np.concatenate(parts, dtype=np.float64))


def _is_rounded_from(rounded: NDArray[np.float64], original: NDArray[np.float64]) -> bool:
    """Return whether each value is that of `original` in float16, or to some number of decimals, in float32."""
    with np.errstate(all="ignore"):
        tolerance = _FLOAT32_PRECISION * np.abs(original)
        has_unit = np.abs(np.round(rounded / _DIGIT_UNITS) * _DIGIT_UNITS - rounded) <= tolerance
        is_nearest = np.abs(rounded - original) <= _DIGIT_UNITS / 2 + tolerance
        return bool(np.all((has_unit & is_nearest).any(axis=0) | (rounded == original.astype(np.float16))))
