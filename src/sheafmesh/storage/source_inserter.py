"""Compares and stores rows without ids, by the rules of `sources.py`."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property, partial
from itertools import chain, islice

from sheafmesh.storage.errors import AmbiguousSampleError, SampleConflictError
from sheafmesh.storage.fingerprints import hash_bytes, hash_values
from sheafmesh.storage.imported_rows import IndexMatches, match_row_indices
from sheafmesh.storage.reference_rows import differs_from_reference
from sheafmesh.storage.rounded_copies import ROUNDED_COPY_REASON, RowHashes, find_rounded_copy
from sheafmesh.storage.row_digests import find_digested_samples
from sheafmesh.storage.sample_appender import SampleAppender
from sheafmesh.storage.sample_history import SampleHistory
from sheafmesh.storage.sample_ids import format_row_id
from sheafmesh.storage.sample_inserter import Outcome, Row
from sheafmesh.storage.sources import EQUAL_ROW_REASON, RECORDING_REMEDIES, RowComparison, Source

_EDITED_ROW_REASON = (
    "it has the readings and the index of a row that was deleted before a restore or a wipe, but another label; ingest "
    "the unedited file first, or pass --equal-rows=store with --source NAME if the rows are new measurements"
)
_FURTHER_COPY_REASON = (
    "all samples with its content were deleted or relabelled before a restore or a wipe, and the file has more such "
    "rows; pass --equal-rows=resume if its log has gained them since, or ingest the files that it was joined from"
)


def _compute_source_id(*values: object) -> int:
    return hash_values(*values) % 2**63


def _hash_file_key(name: str) -> int:
    """Return the key under which the table `sources` has the `file_id` of the latest source of `name`."""
    return _compute_source_id(name, "file_id")


def _is_other_row(history: SampleHistory, row: Row) -> bool:
    """Return whether `history` is imported, and belongs to another row that had the key of `row` before a wipe."""
    if not history.is_imported or row.is_repeat_of(history):
        return False
    return history.is_ambiguous or row.is_unrelated_to(history)


class SourceInserter(SampleAppender):
    """Handles one batch, inside one transaction."""

    _index_matches = IndexMatches({}, {})

    def compare_rows(self, source: Source) -> RowComparison:
        """Compare the batch with the latest source of that name and with all other samples. Nothing is written.

        A later part of a file has the `source_id` of the first part's comparison.
        """
        name = source.name or f"{_compute_source_id(next(self.iterate_rows()).fingerprints[False].inputs):016x}"
        first_source_id = self._compute_first_source_id(name, source.is_declared)
        source_id, known_row_count = self._load_source(name, source.source_id or first_source_id)
        if source.first_row_index and not source.may_be_later_part:
            self._check_alignment(source, source_id, known_row_count)
        if source.has_reusable_name and source.equal_rows == "refuse":
            self._check_replaced_file(source, name, source_id, known_row_count)
            self._check_imported_rows(source, source_id, known_row_count)
        # After a restore, only `correction_version` tells the store from the one that created an imported source.
        manifest = self._manifest
        new_source_id = _compute_source_id(first_source_id, manifest.last_sequence, manifest.correction_version)
        different_row = appended_equal_row = equal_row = None
        new_rows: list[RowHashes | None] = [None] * len(self._batch)
        first_index = source.first_row_index or 0
        # An imported source without rows gives way to a new one instead, unless the user has declared it.
        is_continued = bool(known_row_count or source.is_declared)
        is_other = is_continued and self._is_other_recording(source_id, first_index)
        changed_row = self._find_changed_reference_row(source_id, first_index)
        if not is_continued:
            different_row = changed_row
        for row in self.iterate_rows():
            histories = self._find_histories(format_row_id(source_id, first_index + row.number), row, is_other)
            if histories and histories[0].id_hash is None:  # A missing sample needs another key.
                histories[1:] = [history for history in histories[1:] if not history.is_missing]
            if different_row is None and histories and histories[0].is_imported:
                different_row = changed_row  # Another recording must not get the correction.
            if not any(map(row.is_repeat_of, histories)):
                self._check_comparable(source, row)
                if source.equal_rows != "store":
                    new_rows[row.number] = row.compute_hashes()
                if histories and different_row is None:
                    different_row = row.number
            if source.equal_rows == "refuse" and equal_row is None and self._has_equal_sample(row, new_source_id):
                equal_row = row.number
            is_candidate = not histories and equal_row is not None and appended_equal_row is None
            if is_candidate and self._has_equal_sample(row, source_id):
                appended_equal_row = row.number
        if (row_index := find_rounded_copy(self._histories, new_rows, self._batch.inputs)) is not None:
            raise AmbiguousSampleError(row_index, ROUNDED_COPY_REASON)
        return RowComparison(
            name, source_id, known_row_count, new_source_id, different_row, appended_equal_row, equal_row
        )

    def insert_rows(self, source: Source) -> Iterator[Outcome]:
        """Insert each row of a resolved `source`. The checks repeat, since another writer may have come between."""
        assert source.source_id is not None
        first_index, initial_sequence = source.first_row_index or 0, self._manifest.last_sequence
        latest = self._histories.load_source(_compute_source_id(source.name))
        first_source_ids = (self._compute_first_source_id(source.name, is_declared) for is_declared in (False, True))
        if latest and latest[0] != source.source_id and source.source_id in first_source_ids:
            raise SampleConflictError(0, format_row_id(latest[0], first_index))
        self.extend_reading_index(initial_sequence)
        is_other = self._is_other_recording(source.source_id, first_index)
        if self._manifest.has_absent_corrections and source.equal_rows in ("skip", "resume"):
            find_histories = partial(self._find_equal_histories, source_id=source.source_id)
            self._index_matches = match_row_indices(self.iterate_rows(), first_index, find_histories)
        edited_rows = []
        for row in self.iterate_rows():
            sample_id = format_row_id(source.source_id, first_index + row.number)
            if histories := self._find_histories(sample_id, row, is_other):
                if not any(map(row.is_repeat_of, histories)):
                    raise SampleConflictError(row.number, sample_id)
                yield self._insert_known_row(source, sample_id, row, histories)
            elif source.equal_rows in ("skip", "resume") and (outcome := self._skip_if_equal(source, sample_id, row)):
                yield outcome
            elif source.equal_rows == "refuse" and self._has_equal_sample(row, source.source_id):
                raise AmbiguousSampleError(row.number, EQUAL_ROW_REASON)
            else:
                edited_rows += [row.number] * (row.number in self._index_matches.edited)
                yield self._add_sample(sample_id, row)
        for number in edited_rows:
            if self._histories.load_history(self._index_matches.edited[number]).paired_source_id != source.source_id:
                raise AmbiguousSampleError(number, _EDITED_ROW_REASON)
        if self._manifest.last_sequence > initial_sequence:
            name_hash, row_count = _compute_source_id(source.name), first_index + len(self._batch)
            self._histories.save_source(name_hash, source.source_id, row_count, self._manifest.last_sequence)
            self.extend_reading_index(self._manifest.last_sequence)
        if source.file_id is not None:
            file_key, last_sequence = _hash_file_key(source.name), self._manifest.last_sequence
            if last_sequence > initial_sequence or self._histories.load_source(file_key) != (source.file_id, 0):
                self._histories.save_source(file_key, source.file_id, 0, last_sequence)

    def _check_replaced_file(self, source: Source, name: str, source_id: int, known_row_count: int) -> None:
        """Refuse another file at the source's path if the known rows are all equal, which identifies no recording."""
        if source.file_id is None or source.first_row_index or known_row_count < 2:
            return
        known_file = self._histories.load_source(_hash_file_key(name))
        if known_file is None or known_file[0] == source.file_id:
            return
        first_row = next(self.iterate_rows())
        known_rows = (self._histories.find_all(format_row_id(source_id, index)) for index in range(known_row_count))
        if all(any(map(first_row.is_repeat_of, histories)) for histories in known_rows):
            raise AmbiguousSampleError(
                0,
                f"the file has replaced the one that was ingested from its path, whose {known_row_count} rows are all "
                f"equal, and starts with such rows; {RECORDING_REMEDIES}",
            )

    def _check_imported_rows(self, source: Source, source_id: int, known_row_count: int) -> None:
        """Refuse a batch that repeats only imported histories with `is_ambiguous`, as a new recording may by chance."""
        if not self._manifest.has_absent_corrections:
            return
        first_index, ambiguous_rows = source.first_row_index or 0, []
        for row in self.iterate_rows():
            for history in self._histories.find_all(format_row_id(source_id, first_index + row.number)):
                if history.is_imported and (not history.is_ambiguous or _is_other_row(history, row)):
                    return
                if history.is_imported and first_index + row.number >= known_row_count:
                    ambiguous_rows.append(row.number)
        if ambiguous_rows:
            raise AmbiguousSampleError(
                ambiguous_rows[0],
                "it equals a row of its path that was deleted or relabelled before a restore or a wipe, but other "
                f"rows had that content too; {RECORDING_REMEDIES}",
            )

    def _find_changed_reference_row(self, source_id: int, first_index: int) -> int | None:
        """Return the number of the first row that the source had with other readings before a restore or a wipe."""
        for row in self.iterate_rows() if self._manifest.has_absent_corrections else ():
            if differs_from_reference(self._histories, source_id, first_index + row.number, row.fingerprints[False]):
                return row.number
        return None

    def _is_other_recording(self, source_id: int, first_index: int) -> bool:
        """Return whether the batch differs from an imported history of the source, as a new log may after a wipe."""
        if self._find_changed_reference_row(source_id, first_index) is not None:
            return True
        return self._manifest.has_absent_corrections and any(
            _is_other_row(history, row)
            for row in self.iterate_rows()
            for history in self._histories.find_all(format_row_id(source_id, first_index + row.number))
        )

    def _find_histories(self, sample_id: str, row: Row, is_other_recording: bool) -> list[SampleHistory]:
        """In another recording, a row may equal an imported history with `is_ambiguous` by chance."""
        histories = self._histories.find_all(sample_id)
        if not is_other_recording:
            return histories
        return [
            item for item in histories if not ((item.is_imported and item.is_ambiguous) or _is_other_row(item, row))
        ]

    def _check_alignment(self, source: Source, source_id: int, known_row_count: int) -> None:
        """Refuse a batch that is declared to follow the known rows, but that starts with a copy of the last of them."""
        gap = (source.first_row_index or 0) - known_row_count
        if source.equal_rows == "store" or not known_row_count or gap < 0:
            return
        # One equal row may be a held reading. A reading that recurs shows no position.
        first_row = next(self.iterate_rows())
        sequences = set(islice(self._find_equal_samples(first_row, None), 3)) if first_row.sample.inputs else set()
        if len(sequences) != 1 or self._histories.load_history(*sequences).source_id != source_id:
            return

        def is_known_row(row: Row, index: int) -> bool:
            return any(map(row.is_repeat_of, self._histories.find_all(format_row_id(source_id, index))))

        rows = list(self.iterate_rows())
        count = next((row.number + 1 for row in rows if is_known_row(row, known_row_count - 1)), 0)
        start = known_row_count - count
        if count > (gap == 0) and all(is_known_row(row, start + row.number) for row in rows[:count]):
            raise AmbiguousSampleError(
                0,
                f"the first {count} rows repeat the last of the {known_row_count} rows of the source "
                f"{source.name!r:.200}; pass --first-row-index={start}, which counts no row of only empty cells, or "
                "--equal-rows=store with --source NAME if they are new measurements",
            )

    def _insert_known_row(self, source: Source, sample_id: str, row: Row, histories: list[SampleHistory]) -> Outcome:
        """A row that was skipped without a sample to pair with may now be declared new, or the correction of one."""
        assert source.source_id is not None
        if histories[0].is_alias and histories[0].original_sequence is None:
            if source.equal_rows == "store":
                return self._add_sample(sample_id, row)
            if original := self._pair_corrected_row(row, source.source_id):
                histories = [self._add_alias(sample_id, row, original)]
        return self._insert_known_key(sample_id, row, histories)

    def _compute_first_source_id(self, name: str, is_declared: bool) -> int:
        """An export keeps the ids, so they differ between nodes, and between a path's recordings over a wipe.

        Another name denotes one recording, whichever of its rows comes first. A request declares even a path.
        """
        is_path = name.startswith("file://") or not is_declared
        readings = next(self.iterate_rows()).fingerprints[False].inputs if is_path else {}
        return _compute_source_id(name, self._manifest.owner, sorted(readings.items()))

    def _load_source(self, name: str, first_source_id: int) -> tuple[int, int]:
        """Return the id and the row count of the latest source of `name`.

        The first one gets `first_source_id`. Release 0.5.0 derived that from `name` alone.
        """
        key = _compute_source_id(name)
        if latest := self._histories.load_source(key):
            return latest
        is_exported = bool(self._histories.find_all(format_row_id(key, 0)))
        return key if is_exported else first_source_id, 0

    def _check_comparable(self, source: Source, row: Row) -> None:
        """Refuse a new row that lacks an array without which a deleted sample cannot be recognised."""
        if not self._manifest.unhashed_deletion_count or source.equal_rows == "store":
            return
        if names := sorted(set().union(*self._manifest.digest_layouts) - set(self._batch.array_names)):
            raise AmbiguousSampleError(
                row.number,
                f"it may be a deleted sample that is recognisable only with {', '.join(names)}; ingest the original "
                "files with those arrays and --equal-rows=skip, or pass --equal-rows=store with --source NAME if the "
                "rows are new measurements",
            )

    @cached_property
    def _equality_cache(self) -> dict[tuple[int | bytes, ...], bool]:
        return {}

    def _find_equal_samples(self, row: Row, excluded_source_id: int | None) -> Iterator[int]:
        """Leave out the imported samples that their store had in addition to a row of `excluded_source_id`."""
        sequences = super()._find_equal_samples(row, excluded_source_id)
        if not self._manifest.has_absent_corrections:
            return sequences
        histories = map(self._histories.load_history, sequences)
        return (
            item.sequence
            for item in histories
            if not (item.is_imported and excluded_source_id in item.equal_source_ids)
        )

    def _find_equal_histories(self, row: Row, source_id: int | None) -> Iterator[SampleHistory]:
        return map(self._histories.load_history, self._find_equal_samples(row, source_id))

    def _find_digested_samples(self, row: Row, source_id: int) -> Iterator[int]:
        if self._manifest.digest_layouts:
            sequences = find_digested_samples(self._histories, self._manifest, row.sample, self._codec)
            yield from (item for item in sequences if self._histories.load_history(item).source_id != source_id)

    def _has_equal_sample(self, row: Row, source_id: int) -> bool:
        """Return whether `row` has a reading, and a sample outside the source has its readings."""
        if not row.sample.inputs:
            return False
        if (key := (source_id, *row.get_reading_hashes())) not in self._equality_cache:
            self._equality_cache[key] = self._has_known_sample(self._find_equal_samples(row, source_id))
        if self._equality_cache[key] or not self._manifest.digest_layouts:
            return self._equality_cache[key]
        if (row_key := (source_id, row.value)) not in self._equality_cache:
            self._equality_cache[row_key] = self._has_known_sample(self._find_digested_samples(row, source_id))
        return self._equality_cache[row_key]

    def _has_known_sample(self, sequences: Iterator[int]) -> bool:
        if not self._manifest.has_absent_corrections:
            return any(sequences)
        return not all(item.is_alias for item in map(self._histories.load_history, sequences))

    def _pair_row(self, row: Row, source_id: int) -> SampleHistory | None:
        """Return the first sample that `row` repeats and that is not paired with another row of the source."""
        if sequence := self._index_matches.repeated.get(row.number):
            return self._mark_paired(self._histories.load_history(sequence), source_id)
        if (key := hash_bytes(row.value)) not in self._unpaired_samples:
            self._unpaired_samples[key] = chain(
                self._find_digested_samples(row, source_id), self._find_equal_samples(row, source_id)
            )
        for history in map(self._histories.load_history, self._unpaired_samples[key]):
            is_free = history.paired_source_id != source_id and history.sequence not in self._matched_sequences
            if is_free and row.is_repeat_of(history):
                return self._mark_paired(history, source_id)
        return None

    def _pair_corrected_row(self, row: Row, source_id: int) -> SampleHistory | None:
        """Return the deleted sample that has the readings of `row` with other labels, if the batch restores samples."""
        if not self._restores_deleted or not row.sample.inputs:
            return None
        histories = {}
        for history in self._find_equal_histories(row, source_id):
            if row.is_repeat_of(history):
                return None
            self._remove_if_pending(history)
            histories[history.sequence] = history
        deleted = [item for item in histories.values() if item.is_deleted and item.paired_source_id != source_id]
        if deleted and len(histories) > 1:
            raise AmbiguousSampleError(
                row.number,
                f"it has the readings of {len(histories)} samples and the labels of none, so the sample to restore is "
                "unknown; ingest only the corrected rows, with --equal-rows=store and --source NAME",
            )
        return self._mark_paired(deleted[0], source_id) if deleted else None

    def _mark_paired(self, history: SampleHistory, source_id: int) -> SampleHistory:
        history.paired_source_id = source_id
        self._histories.save_history(history)
        return history

    def _adopt_sample(self, history: SampleHistory, source_id: int, sample_id: str) -> None:
        """Move a sample into a source, as its row `sample_id`, so that further rows of it may have its readings."""
        history.add_id_hashes([hash_bytes(sample_id.encode())])
        if history.is_deleted or history.corrections or history.is_restored:
            self._record_correction(history)
        is_indexed = bool(history.inputs) and not history.is_alias
        if is_indexed:
            self._histories.unindex_readings(history, history.inputs)
        history.source_id = source_id
        self._histories.save_history(history)
        if is_indexed:
            self._histories.index_readings(history, self._manifest.sensor_sets)
        self._equality_cache.clear()

    @cached_property
    def _surplus_cache(self) -> dict[tuple[int, ...], bool]:
        return {}

    @cached_property
    def _matched_sequences(self) -> set[int]:
        return set(self._index_matches.repeated.values())

    @cached_property
    def _reading_counts(self) -> Counter[tuple[int, ...]]:
        return Counter(row.get_reading_hashes() for row in self.iterate_rows())

    def _is_surplus_copy(self, row: Row, source_id: int) -> bool:
        """A row without any reading is a copy only of a sample with its labels.

        An imported sample stands for one row, since the store lacks the others with its readings.
        """
        histories = self._find_equal_histories(row, source_id)
        if not row.sample.inputs:
            return any(row.is_repeat_of(history) and not history.is_imported for history in histories)
        if not self._has_equal_sample(row, source_id):
            return False
        if not self._manifest.has_absent_corrections:
            return True
        if (readings := row.get_reading_hashes()) not in self._surplus_cache:
            is_single = self._reading_counts[readings] == 1
            # Without a history, a digest has matched.
            verdicts = (not item.is_imported or (is_single and not item.has_recurring_readings) for item in histories)
            self._surplus_cache[readings] = next(verdicts, is_single) or any(verdicts)
        return self._surplus_cache[readings]

    @cached_property
    def _second_copy_cache(self) -> dict[int, SampleHistory | None]:
        return {}

    def _is_second_copy(self, row: Row, source_id: int) -> bool:
        """Return whether all samples of that content were corrected, and are paired with the source's other rows.

        Raise if their readings recurred, since their log may then have gained such a row after the correction.
        """
        if not self._manifest.has_absent_corrections:
            return False
        if (key := hash_bytes(row.value)) not in self._second_copy_cache:
            originals = (
                item
                for item in self._find_equal_histories(row, None)
                if item.record_id and not item.has_uncorrected_copy and row.is_repeat_of(item)
                if item.paired_source_id == source_id or item.sequence in self._matched_sequences
            )
            self._second_copy_cache[key] = next(originals, None)
        if (original := self._second_copy_cache[key]) and original.has_recurring_readings:
            raise AmbiguousSampleError(row.number, _FURTHER_COPY_REASON)
        return original is not None

    def _skip_if_equal(self, source: Source, sample_id: str, row: Row) -> Outcome | None:
        """Make `sample_id` an alias if a sample of another source has the row's readings."""
        source_id = source.source_id
        assert source_id is not None
        original = self._pair_row(row, source_id) or self._pair_corrected_row(row, source_id)
        is_copy = original or self._is_surplus_copy(row, source_id)
        if not (is_copy or (source.equal_rows == "skip" and self._is_second_copy(row, source_id))):
            return None
        if original and original.is_missing:
            outcome = self._recover_sample(original, sample_id, row)
            self.extend_reading_index(self._manifest.last_sequence)  # For `_is_second_copy`.
            return outcome
        if original and (original.is_imported or (source.equal_rows == "resume" and not original.source_id)):
            self._adopt_sample(original, source_id, sample_id)
        outcome = self._insert_known_key(sample_id, row, [self._add_alias(sample_id, row, original)])
        return Outcome.SKIPPED if outcome == Outcome.DUPLICATE else outcome
