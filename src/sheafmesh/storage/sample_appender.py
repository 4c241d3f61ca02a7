"""Stores rows whose ids are all new, as those of a stream are, with a few statements for many rows.

Python releases the GIL for each statement, and beside a training job then waits for it (journal/node-limits.md).
"""

from collections.abc import Iterator, Sequence

from sheafmesh.config import StorageSettings
from sheafmesh.storage.sample_ids import is_plain_id
from sheafmesh.storage.sample_inserter import Row, SampleInserter
from sheafmesh.storage.statements import MAX_ROW_COUNT

MAX_STEP_BYTES = 2**20


class SampleAppender(SampleInserter):
    """Handles one batch, inside one transaction. Its results equal those of `insert_samples`."""

    def are_ids_new(self, sample_ids: Sequence[str]) -> bool:
        """Return whether no row can be, or be a copy of, another row or a sample that the store has had."""
        if self._manifest.id_formats or len(set(sample_ids)) < len(sample_ids):
            return False
        return all(map(is_plain_id, sample_ids)) and not self._histories.has_any_id(sample_ids)

    def append_samples(self, sample_ids: Sequence[str], settings: StorageSettings) -> Iterator[int]:
        """Insert the rows of `are_ids_new` in steps, and yield the number of samples that each step has evicted."""
        for rows in self._iterate_steps():
            samples = []
            for row in rows:
                history = self._create_row_history(sample_ids[row.number], row)
                self._count_sample(history, len(row.value), sign=1)
                self.inserted_sequences.append(history.sequence)
                samples.append((history, sample_ids[row.number], row.value))
            # The new rows then take the evicted ones' pages, which would otherwise be written as zeros first.
            evicted_count = self.enforce_limit(settings, len(self.inserted_sequences))
            self._write_rows(samples)
            yield evicted_count

    def _iterate_steps(self) -> Iterator[list[Row]]:
        rows, size_bytes = list[Row](), 0
        for row in self.iterate_rows():
            rows.append(row)
            size_bytes += len(row.value)
            if len(rows) == MAX_ROW_COUNT or size_bytes >= MAX_STEP_BYTES:
                yield rows
                rows, size_bytes = [], 0
        if rows:
            yield rows
