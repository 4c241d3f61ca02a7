"""Refuses a copy of a recording that the exact hashes of `row_lookup.py` would store under other keys.

Such a copy has fewer digits, or is an export with another source's ids. Storing it would undo that recording's
deletions and relabellings. One row that equals a sample in float32 proves nothing: positions a few decimetres apart do.
So rows are a copy if they equal all comparable samples at their own row indices, or a long run of samples at any.

They are compared with the source that an overwritten file replaces, and with those that the index finds through an
*anchor*, which is one of a source's corrected samples. A store without corrections does no work here for other files.
"""

import sqlite3
from collections.abc import Container, Iterable, Iterator, Sequence
from itertools import groupby, islice
from typing import NamedTuple

import numpy as np

from sheafmesh.storage import schema
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.fingerprints import ReadingHashes, hash_rounded_readings
from sheafmesh.storage.label_codec import LabelCodec
from sheafmesh.storage.reading_index import ReadingIndex
from sheafmesh.storage.rows import Row
from sheafmesh.storage.sample_encoding import StoredSample
from sheafmesh.storage.sample_history import HistoryTable, SampleHistory
from sheafmesh.storage.sample_ids import format_row_id, format_source_id, parse_row_index, parse_source_id

# A long run has so many different readings and values. Two drives along one road have shorter ones by chance.
MIN_RUN_READING_COUNT = 4
MIN_RUN_VALUE_COUNT = 24
MAX_REPLACING_ROW_COUNT = 256  # The first rows of an overwritten file, whose readings are compared with the earlier.
# Labels are compared in the rows where they change. Of 16 random binary labels, 90% agree in 1 of 4,000 files.
MIN_LABEL_CHANGE_COUNT = 16
MAX_LABEL_CHANGE_COUNT = 32
MIN_EQUAL_LABEL_FRACTION = 0.9


class _Comparison(NamedTuple):
    """A row beside a sample of another source. `is_equal` compares their readings in float32. None is unknown."""

    row: Row
    history: SampleHistory
    rounded_readings: ReadingHashes
    is_exact: bool
    is_equal: bool | None
    has_equal_labels: bool | None


class CopyCheck:
    """Compares rows whose ids have a row index with other sources, inside one transaction."""

    def __init__(self, connection: sqlite3.Connection, index: ReadingIndex, codec: LabelCodec) -> None:
        self._connection, self._histories, self._index, self._codec = connection, HistoryTable(connection), index, codec

    def check_file_rows(self, rows: Sequence[Row]) -> None:
        """Raise if the new ones of a file's consecutive `rows` repeat a corrected source in another precision."""
        anchors = self._find_anchors(rows)
        new_rows = self._select_new_rows(rows) if anchors else []
        for source_id in sorted({history.source_id for _, history in anchors}):
            _check_precision(_find_copied_rows(list(self._compare_at_indices(new_rows, source_id))))
        for row, history in anchors:
            _check_precision(_find_long_run(self._compare_around_anchor(new_rows, row, history)))

    def check_replacing_rows(self, rows: Iterable[Row], source_id: int) -> None:
        """Raise if a file's `rows` repeat the source that it has overwritten, in another precision."""
        comparisons = self._compare_at_indices(islice(rows, MAX_REPLACING_ROW_COUNT), source_id)
        _check_precision(_find_copied_rows(list(comparisons)))

    def check_replacing_labels(self, rows: Iterable[Row], source_id: int) -> None:
        """Raise if `rows` have the source's sequence of labels with other readings, as after a conversion of units."""
        comparisons = self._compare_at_indices(rows, source_id)
        labelled = (item for item in comparisons if item.has_equal_labels is not None and not item.is_exact)
        runs = islice(groupby(labelled, key=lambda item: item.row.sample.labels), MAX_LABEL_CHANGE_COUNT)
        results = [next(run).has_equal_labels for _, run in runs]
        if len(results) >= MIN_LABEL_CHANGE_COUNT and results.count(True) >= MIN_EQUAL_LABEL_FRACTION * len(results):
            raise AmbiguousSampleError(0, f"the file has the labels of the source {format_source_id(source_id)}")

    def check_exported_rows(self, rows: Sequence[Row], exported_source_ids: Container[int]) -> None:
        """Raise if the new ones of `rows` repeat a corrected source, unless the export has that source too.

        A discrete sensor's rows are equal by chance, so the labels count too, and the readings must vary. Imported
        samples do not count, since they lack the rows between them.
        """
        for own_id, group in groupby(rows, key=lambda row: parse_source_id(row.sample_id)):
            own_rows = list(group) if own_id else []
            for source_id in sorted({history.source_id for _, history in self._find_anchors(own_rows)}):
                if source_id in exported_source_ids:
                    continue
                comparisons = [
                    item._replace(is_equal=False) if item.has_equal_labels is False else item
                    for item in self._compare_at_indices(self._select_new_rows(own_rows), source_id)
                    if not item.history.is_imported
                ]
                if len(_select_distinct_rows(copied := _find_copied_rows(comparisons))) > 1:
                    raise AmbiguousSampleError(
                        copied[0].row.number,
                        f"it and the next rows equal those of the source {format_source_id(source_id)}, which has "
                        "deleted or relabelled samples; pass --columns id= with --equal-rows=skip if the rows are "
                        "copies, or --restore-deleted to store them under their ids",
                    )

    def _find_anchors(self, rows: Sequence[Row]) -> list[tuple[Row, SampleHistory]]:
        """Return the anchors of other sources that have a reading of one of `rows` in float32, each with that row."""
        rows_by_hash = {
            value: row for row in rows for value in hash_rounded_readings(row.sample, row.readings).values()
        }
        own_id = parse_source_id(rows[0].sample_id) if rows else 0
        anchors = {sequence: rows_by_hash[value] for value, sequence in self._index.find_anchors(rows_by_hash, own_id)}
        return [(row, self._histories.load_history(sequence)) for sequence, row in anchors.items()]

    def _select_new_rows(self, rows: Sequence[Row]) -> Sequence[Row]:
        if not self._histories.has_any_id([row.sample_id for row in rows]):
            return rows
        return [row for row in rows if not self._histories.find_all(row.sample_id)]

    def _compare_at_indices(self, rows: Iterable[Row], source_id: int) -> Iterator[_Comparison]:
        for row in rows:
            if histories := self._histories.find_all(format_row_id(source_id, parse_row_index(row.sample_id))):
                yield self._compare_row(row, histories[0])

    def _compare_around_anchor(self, rows: Sequence[Row], anchor_row: Row, anchor: SampleHistory) -> list[_Comparison]:
        """Compare the rows before and after `anchor_row` with the anchor's neighbours, up to the first difference."""
        rows_by_offset, comparisons = {row.number - anchor_row.number: row for row in rows}, []
        for offset, step in ((0, 1), (-1, -1)):
            while offset in rows_by_offset and self._histories.has_history(anchor.sequence + offset):
                history = self._histories.load_history(anchor.sequence + offset)
                if (comparison := self._compare_row(rows_by_offset[offset], history)).is_equal is False:
                    break
                comparisons.append(comparison)
                offset += step
        return comparisons

    def _compare_row(self, row: Row, history: SampleHistory) -> _Comparison:
        rounded_readings, known_readings = hash_rounded_readings(row.sample, row.readings), history.rounded_inputs
        has_equal_labels = None
        if history.id_hash is None:
            stored = self._codec.decode_sample(schema.load_sample_row(self._connection, history.sequence)[1])
            known_readings = hash_rounded_readings(stored, history.inputs)
            has_equal_labels = compare_labels(row.sample, stored, history, self._codec)
        elif not known_readings and rounded_readings == row.readings:  # Integers have no other precision.
            known_readings = history.inputs
        is_exact = bool(_compare_hashes(row.readings, history.inputs))
        is_equal = is_exact or _compare_hashes(rounded_readings, known_readings)
        return _Comparison(row, history, rounded_readings, is_exact, is_equal, has_equal_labels)


def compare_labels(
    sample: StoredSample, stored: StoredSample, history: SampleHistory, codec: LabelCodec
) -> bool | None:
    """Return whether the uncorrected labels that both have are equal, or None if there are none."""
    tasks = (sample.labels.keys() & stored.labels.keys()) - history.label_versions.keys()
    if not tasks:
        return None
    return all(codec.are_labels_equal(task, stored.labels[task], sample.labels[task]) for task in tasks)


def _compare_hashes(first: ReadingHashes, second: ReadingHashes) -> bool | None:
    """Return whether the hashes of the sensors that both have are equal, or None if there are none."""
    sensors = first.keys() & second.keys()
    return all(first[sensor] == second[sensor] for sensor in sensors) if sensors else None


def _find_copied_rows(comparisons: Sequence[_Comparison]) -> list[_Comparison]:
    """Return the rows that show a copy: a long run, or all if none differs and they do not repeat one reading."""
    if any(item.is_equal is False for item in comparisons):
        return _find_long_run(comparisons)
    equal = [item for item in comparisons if item.is_equal]
    is_lone_correction = len(equal) == 1 and bool(equal[0].history.rounded_inputs)
    return equal if is_lone_correction or len(_select_distinct_rows(equal)) > 1 else []


def _find_long_run(comparisons: Iterable[_Comparison]) -> list[_Comparison]:
    for is_equal, group in groupby((item for item in comparisons if item.is_equal is not None), lambda x: x.is_equal):
        if is_equal and len(rows := _select_distinct_rows(run := list(group))) >= MIN_RUN_READING_COUNT:
            readings = [array.decode_values().ravel() for row in rows for array in row.sample.inputs.values()]
            with np.errstate(over="ignore"):
                if len(np.unique(np.concatenate(readings, dtype=np.float32))) >= MIN_RUN_VALUE_COUNT:
                    return run
    return []


def _select_distinct_rows(comparisons: Iterable[_Comparison]) -> list[Row]:
    """Return one row for each reading in float32."""
    return list({tuple(item.rounded_readings.values()): item.row for item in comparisons}.values())


def _check_precision(copied_rows: Iterable[_Comparison]) -> None:
    """Raise unless all rows are exact copies, which `equal_rows` decides."""
    if rounded := next((item for item in copied_rows if not item.is_exact), None):
        raise build_precision_error(rounded.row.number, rounded.history.source_id)


def build_precision_error(row_number: int, source_id: int) -> AmbiguousSampleError:
    """Return the refusal of a file that repeats `source_id` in another precision."""
    return AmbiguousSampleError(
        row_number,
        f"it and the adjacent rows equal those of the source {format_source_id(source_id)} except in the last digits, "
        "so the file may be a copy in another precision; ingest the original file or only the new rows, or pass "
        "--equal-rows=store if the rows are new measurements",
    )
