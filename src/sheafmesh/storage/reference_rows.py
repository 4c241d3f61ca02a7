"""Hashes of a few rows of a corrected source, which tell its file from a new recording after a restore or a wipe.

The corrected rows alone do not: a new recording under the same name may repeat them, and differ everywhere else.
"""

from collections.abc import Iterable

from sheafmesh.storage.fingerprints import Fingerprint, hash_values
from sheafmesh.storage.sample_history import HistoryTable
from sheafmesh.storage.sample_ids import format_row_id

# A row's index, a sensor, and the hash of its reading.
ReferenceReading = tuple[int, str, int]


def list_reference_readings(table: HistoryTable, source_id: int, row_count: int) -> list[ReferenceReading]:
    """Return the readings of the last row, and of rows at doubling indices, so that a part of the file has some too."""
    indices = sorted({*(2**exponent - 1 for exponent in range(row_count.bit_length())), row_count - 1} - {-1})
    return [
        (index, sensor, reading_hash)
        for index in indices
        for history in table.find_all(format_row_id(source_id, index))[:1]
        if not (history.is_rounded or history.is_imported)
        for sensor, reading_hash in history.inputs.items()
        if reading_hash
    ]


def save_reference_readings(
    table: HistoryTable, source_id: int, readings: Iterable[ReferenceReading], last_sequence: int
) -> None:
    """Keep `readings` in the table `sources`, under keys that no name has."""
    for index, sensor, reading_hash in readings:
        table.save_source(hash_values(source_id, index, sensor), reading_hash, 0, last_sequence)


def differs_from_reference(table: HistoryTable, source_id: int, index: int, row: Fingerprint) -> bool:
    """Return whether `row` has a reading that differs from the saved one of the source's row `index`."""
    return any(
        reference[0] != reading_hash
        for sensor, reading_hash in row.inputs.items()
        if reading_hash and (reference := table.load_source(hash_values(source_id, index, sensor)))
    )
