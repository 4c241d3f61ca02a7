"""Finds the rows of an export that the store has from their file, which it has ingested under another name.

A source has no other ids than its row indices, so such a copy has the same content at the same indices.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice

from sheafmesh.storage.fingerprints import Fingerprint
from sheafmesh.storage.sample_history import HistoryTable, SampleHistory
from sheafmesh.storage.sample_ids import NO_SOURCE, format_row_id, parse_source_id

MAX_COMPARED_SOURCE_COUNT = 32  # For each row. It bounds the cost of readings that most sources have.
MAX_EDITED_ROW_FRACTION = 0.25  # Of a copy. Two recordings of a uniform binary sensor differ in half of their rows.


def find_exported_copy(
    table: HistoryTable, sensor_sets: Sequence[tuple[str, ...]], sample_ids: Sequence[str], rows: Iterable[Fingerprint]
) -> int | None:
    """Return the index of a new row that repeats a row of a stored file, as another one with other readings does.

    Sources that `sample_ids` or another export has supplied do not count, since the exporting node has had both.
    Nor does a file that has other readings in over `MAX_EDITED_ROW_FRACTION` of the exported source's rows.
    """
    rows = list(rows)
    rows_by_source: dict[int, dict[str, Fingerprint]] = {}
    for sample_id, row in zip(sample_ids, rows, strict=True):
        rows_by_source.setdefault(parse_source_id(sample_id), {})[sample_id] = row
    differing_pairs: set[tuple[int, int]] = set()
    first_readings: dict[tuple[int, int], dict[str, int]] = {}
    is_file: dict[int, bool] = {}
    for index, (sample_id, row) in enumerate(zip(sample_ids, rows, strict=True)):
        if not (source_id := parse_source_id(sample_id)) or table.find_all(sample_id):
            continue
        for other_id in islice(_iterate_equal_sources(table, sensor_sets, row), MAX_COMPARED_SOURCE_COUNT):
            if other_id not in is_file:
                is_file[other_id] = other_id not in rows_by_source and _is_ingested_file(table, other_id)
            if not is_file[other_id] or (source_id, other_id) in differing_pairs:
                continue
            stored = _find_stored_row(table, other_id, sample_id)
            is_equal = stored and stored.shares_reading(row) and not stored.list_changed_tasks(row)
            if is_equal and first_readings.setdefault((source_id, other_id), row.inputs) != row.inputs:
                if not _is_other_recording(table, other_id, rows_by_source[source_id]):
                    return index
                differing_pairs.add((source_id, other_id))
    return None


def _find_stored_row(table: HistoryTable, source_id: int, sample_id: str) -> SampleHistory | None:
    """Return the stored row of `source_id` at the row index of `sample_id`."""
    return table.find_stored(format_row_id(source_id, int(sample_id.partition("-")[2])))


def _is_other_recording(table: HistoryTable, source_id: int, rows_by_id: Mapping[str, Fingerprint]) -> bool:
    pairs = ((_find_stored_row(table, source_id, sample_id), row) for sample_id, row in rows_by_id.items())
    is_differing = [not stored.matches_readings(row) for stored, row in pairs if stored]
    return sum(is_differing) > MAX_EDITED_ROW_FRACTION * len(is_differing)


def _is_ingested_file(table: HistoryTable, source_id: int) -> bool:
    """A name that only a record of corrections has supplied has the row count 0."""
    sources = map(table.load_source, table.find_name_hashes({source_id}, 0).values())
    return any(source and source[1] for source in sources)


def _iterate_equal_sources(
    table: HistoryTable, sensor_sets: Sequence[tuple[str, ...]], row: Fingerprint
) -> Iterator[int]:
    """Yield each source once that has the readings of `row`, for each of `sensor_sets`."""
    for sensors in sensor_sets:
        source_id = NO_SOURCE
        while source_id < 2**63 - 1:
            if (sequence := next(table.find_equal_samples(row, [sensors], None, source_id + 1), None)) is None:
                break
            yield (source_id := table.load_history(sequence).source_id)
