"""Finds the sample that a release before 0.5.0 has stored for a row, so that it can take the row's key.

Those releases recorded no source, and made a digest of the row its id. A migration cannot convert such an id without
the file, so the conversion waits for a row that the user declares to be stored. A sample takes one key, once.
"""

import sqlite3
from collections.abc import Iterator
from itertools import islice

from sheafmesh.storage import schema
from sheafmesh.storage.row_lookup import RowLookup
from sheafmesh.storage.rows import Row
from sheafmesh.storage.sample_history import HistoryTable, SampleHistory
from sheafmesh.storage.sample_ids import NO_SOURCE, is_digest_id

# A file has its samples' order, so the first one without a key fits. This bounds the work for any other row.
_MAX_CANDIDATE_COUNT = 64


class EarlierKeys:
    """Serves the rows of one `lookup`. The caller adds the row's key to each sample that it returns."""

    def __init__(self, connection: sqlite3.Connection, lookup: RowLookup) -> None:
        self._connection, self._histories, self._lookup = connection, HistoryTable(connection), lookup
        # The sequences that remain to be tried, by a row's value and by its readings.
        self._digested_samples: dict[bytes, Iterator[int]] = {}
        self._equal_samples: dict[tuple[int, ...], dict[int, None]] = {}

    def find_for_ignored_id(self, row: Row) -> SampleHistory | None:
        """Return the sample of a row whose id is a pandas index, which releases before 0.4.0 ignored."""
        return next((history for history in self._iterate_digested(row) if history.has_unknown_id), None)

    def find_for_source_row(self, row: Row) -> SampleHistory | None:
        """Return the first sample without a key that has the row's digest, or else its readings and labels."""
        if history := next(filter(self._lacks_key, self._iterate_digested(row)), None):
            return history
        if (key := tuple(row.readings.values())) not in self._equal_samples:
            histories = map(self._histories.load_history, self._lookup.find_equal_readings(row))
            self._equal_samples[key] = dict.fromkeys(item.sequence for item in histories if self._lacks_key(item))
        candidates = self._equal_samples[key]
        for sequence in list(islice(candidates, _MAX_CANDIDATE_COUNT)):
            history = self._histories.load_history(sequence)
            if history.other_id_hashes:
                del candidates[sequence]
            elif self._lookup.accepts_row(history, row):
                return history
        return None

    def _iterate_digested(self, row: Row) -> Iterator[SampleHistory]:
        if row.value not in self._digested_samples:
            self._digested_samples[row.value] = self._lookup.find_digested_samples(row)
        histories = map(self._histories.load_history, self._digested_samples[row.value])
        return filter(lambda history: self._lookup.accepts_row(history, row), histories)

    def _lacks_key(self, history: SampleHistory) -> bool:
        if history.source_id != NO_SOURCE or history.other_id_hashes or history.is_alias:
            return False
        if history.id_hash is not None:
            return history.had_digest_id
        return is_digest_id(schema.load_sample_row(self._connection, history.sequence)[0])
