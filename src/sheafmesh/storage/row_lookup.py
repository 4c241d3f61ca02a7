"""Decides what a batch's rows are to the store, by the rules of `sources.py`. Nothing here writes."""

import sqlite3
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import chain, islice, takewhile

from sheafmesh.storage import schema
from sheafmesh.storage.copy_check import CopyCheck
from sheafmesh.storage.errors import AmbiguousSampleError, SampleConflictError
from sheafmesh.storage.fingerprints import ReadingHashes, hash_readings
from sheafmesh.storage.label_codec import LabelCodec, is_narrowed_by
from sheafmesh.storage.reading_index import ReadingIndex
from sheafmesh.storage.rounding_check import RoundingCheck
from sheafmesh.storage.row_digests import find_digested_samples
from sheafmesh.storage.rows import Row
from sheafmesh.storage.sample_encoding import ClassLabel, StoredLabel, decode_sample
from sheafmesh.storage.sample_history import HistoryTable, SampleHistory
from sheafmesh.storage.sample_ids import (
    NO_SOURCE,
    format_row_id,
    format_source_id,
    is_integer_id,
    list_spellings,
    parse_source_id,
)
from sheafmesh.storage.source_names import find_source_id, find_unnamed_source_id
from sheafmesh.storage.sources import FILE_ID_ROW_INDEX, SampleKeys, Source
from sheafmesh.storage.statements import MAX_ROW_COUNT, format_placeholders
from sheafmesh.storage.types import SampleBatch

MAX_STEP_BYTES = 2**20
_MAX_LINKED_SAMPLE_COUNT = 16  # Of the samples with a row's readings, those whose keys `check_surplus_row` reads.
_OTHER_RECORDING_REMEDY = (
    ", which is or was stored; if the file is an export of another recording, ignore its ids with --columns id="
)
_OTHER_FILE_REMEDIES = (
    "pass --source NAME with a new name if the file is another recording, that and --equal-rows=skip if it is a sorted "
    "or filtered copy, or --first-row-index if it has lost its first rows; `samples relabel` changes a label"
)


def is_label_outdated(stored: StoredLabel, label: StoredLabel) -> bool:
    """Return whether `stored` is from before a change of its task, so that a row's `label` takes its place."""
    if isinstance(stored, ClassLabel):
        return isinstance(label, ClassLabel) and is_narrowed_by(stored, label)
    return isinstance(label, ClassLabel) or stored.shape != label.shape


class RowLookup:
    """The rows of `batch`, inside one transaction. The reading index must be complete if `keys` is a source."""

    def __init__(
        self,
        connection: sqlite3.Connection,
        manifest: schema.Manifest,
        codec: LabelCodec,
        keys: SampleKeys,
        batch: SampleBatch,
        restores_deleted: bool,
    ) -> None:
        self._connection, self._manifest, self._keys, self._batch = connection, manifest, keys, batch
        self._histories, self._index = HistoryTable(connection), ReadingIndex(connection, manifest.sensor_sets)
        self._copies = CopyCheck(connection, self._index, codec)
        self.codec, self.restores_deleted = codec, restores_deleted
        self.replaced_name = keys.replaced_name if isinstance(keys, Source) else None
        self.source_id = self._find_source_id(keys) if isinstance(keys, Source) else NO_SOURCE
        self._replaced_id = self.source_id
        if self.replaced_name is not None:
            self._replaced_id = find_source_id(connection, manifest.owner, self.replaced_name)

    def iterate_steps(self) -> Iterator[list[Row]]:
        """Yield the rows, as many at a time as one statement writes."""
        rows, size_bytes = list[Row](), 0
        for number, value in enumerate(self.codec.encode_samples(self._batch)):
            sample = decode_sample(value)
            rows.append(Row(number, self._get_id(number), value, sample, hash_readings(sample)))
            size_bytes += len(value)
            if len(rows) == MAX_ROW_COUNT or size_bytes >= MAX_STEP_BYTES:
                yield rows
                rows, size_bytes = [], 0
        if rows:
            yield rows

    def check_rows(self) -> None:
        """Raise what storing the rows of a source would raise for their keys and their content."""
        self.check_source()
        for rows in self.iterate_steps():
            if self.are_rows_new(rows):
                self.check_copies(rows)
                continue
            repeated_ids = self.find_repeated_ids(rows)
            other_rows = [row for row in rows if row.sample_id not in repeated_ids]
            self.check_copies(other_rows)
            for row in other_rows:
                if self.find_history(row) is None:
                    self.is_skipped(row)

    def check_source(self) -> None:
        """Raise if the batch as a whole contradicts the options of its source."""
        self._check_first_index()
        self._check_replaced_file()
        if self._replaced_id != self.source_id:
            self._copies.check_replacing_rows(chain.from_iterable(self.iterate_steps()), self._replaced_id)
            if self._manifest.correction_version:  # Without corrections, repeated labels are no reason to refuse.
                self._copies.check_replacing_labels(chain.from_iterable(self.iterate_steps()), self._replaced_id)
        if self._manifest.has_anchors and isinstance(self._keys, Source) and self._keys.equal_rows != "store":
            rounding_check = RoundingCheck(self._connection, self._index, self.codec)
            rounding_check.check_batch(self._batch, self.source_id, self._keys.first_row_index)

    def check_surplus_row(self, row: Row, source_id: int) -> None:
        """Refuse to skip `row` if a sample from before 0.5.0 with its readings is another row of `source_id`.

        The row is then a new measurement of a growing log, or a second copy in a joined file.
        """
        source = self._keys
        if not isinstance(source, Source) or source.first_row_index + row.number < source.skipped_row_count:
            return
        histories = map(self._histories.load_history, islice(self._find_equal_samples(row), _MAX_LINKED_SAMPLE_COUNT))
        earlier_samples = takewhile(lambda history: history.source_id == NO_SOURCE, histories)  # They come first.
        id_hashes = (id_hash for history in earlier_samples for id_hash in history.other_id_hashes)
        aliases = chain.from_iterable(map(self._histories.find_removed, id_hashes))
        if any(alias.is_alias and alias.source_id == source_id for alias in aliases):
            raise AmbiguousSampleError(
                row.number,
                "the file has more rows with its readings than a release before 0.5.0 has stored; in place of "
                "--equal-rows=skip, pass --skip-rows=N --equal-rows=store, where only the first N rows are stored or "
                "are copies",
            )

    def check_copies(self, rows: Sequence[Row]) -> None:
        """Raise if `rows` of one step repeat another source that has corrections."""
        if not self._manifest.has_anchors:
            return
        if not isinstance(self._keys, Source):
            if not self.restores_deleted:
                self._copies.check_exported_rows(rows, self._exported_source_ids)
        elif self._keys.equal_rows != "store":
            self._copies.check_file_rows(rows)

    @cached_property
    def _exported_source_ids(self) -> set[int]:
        return set() if isinstance(self._keys, Source) else set(map(parse_source_id, self._keys))

    def _check_replaced_file(self) -> None:
        """Refuse another file than that of the source's first rows, unless they also share a row that differs."""
        source = self._keys
        if not isinstance(source, Source) or not source.file_id or source.is_later_part:
            return
        histories = self._histories.find_all(format_row_id(self.source_id, FILE_ID_ROW_INDEX))
        if not histories or (histories[0].file_id in (0, source.file_id) and self._replaced_id == self.source_id):
            return
        differing_id = format_row_id(self.source_id, source.first_differing_index)
        if source.first_differing_index and self._histories.has_any_id([differing_id]):
            return
        if histories[0].matches_readings(next(self.iterate_steps())[0].get_readings(histories[0])):
            raise AmbiguousSampleError(
                0,
                "the file has replaced the one that was ingested from its path, and the rows that both have are all "
                f"equal; pass --source={format_source_id(self.source_id)} if it is the same recording, or --source "
                "NAME with a new name and --equal-rows=store if it is another",
            )

    def get_file_id(self, row: Row) -> int:
        """Return the `file_id` of the history of a new `row`."""
        source = self._keys
        if isinstance(source, Source) and source.first_row_index + row.number == FILE_ID_ROW_INDEX:
            return source.file_id
        return 0

    def _check_first_index(self) -> None:
        """Refuse a `first_row_index` that is too large, which would store the rows that overlap a second time.

        The first row then repeats the only sample with its readings. That may also be a held reading, unless rows are
        missing before it, or the second row repeats another sample.
        """
        source = self._keys
        if not isinstance(source, Source) or not source.first_row_index:
            return
        if source.is_later_part or source.equal_rows == "store":
            return
        rows = list(islice(chain.from_iterable(self.iterate_steps()), 2))
        if not all(row.readings for row in rows) or self._histories.find_all(rows[0].sample_id):
            return
        sequences = [list(islice(self._index.find_equal_samples(row.readings), 2)) for row in rows]
        if len(sequences[0]) != 1 or self._histories.load_history(sequences[0][0]).source_id != self.source_id:
            return
        follows_gap = not self._histories.find_all(format_row_id(self.source_id, source.first_row_index - 1))
        if follows_gap or (len(sequences[-1]) == 1 and sequences[-1] != sequences[0]):
            raise AmbiguousSampleError(
                0,
                f"the source {source.name!r:.200} has this row at a lower index than {source.first_row_index}; pass "
                "that as --first-row-index, which counts no row of only empty cells, or --equal-rows=store if the "
                "rows are new measurements",
            )

    def are_rows_new(self, rows: Sequence[Row]) -> bool:
        """Return True only if no row is known, skipped or refused. It takes few statements."""
        manifest, keys = self._manifest, self._keys
        sample_ids = [row.sample_id for row in rows]
        if not isinstance(keys, Source):
            sample_ids += [text for row in rows for text in list_spellings(row.sample_id, manifest.id_formats)]
            if manifest.has_unknown_ids and any(map(is_integer_id, sample_ids)):
                return False
        elif keys.first_row_index + rows[0].number < keys.skipped_row_count:
            return False
        elif keys.equal_rows != "store":
            readings = (hashes for row in rows for hashes in self._list_precisions(row))
            if manifest.digest_layouts or self._index.has_any_reading(readings, self.source_id):
                return False
        return len(set(sample_ids)) == len(sample_ids) and not self._histories.has_any_id(sample_ids)

    def find_repeated_ids(self, rows: Sequence[Row]) -> set[str]:
        """Return the ids of the rows that are stored byte for byte, as most of a grown log's are, in one statement."""
        values = {row.sample_id: row.value for row in rows}
        if len(values) < len(rows):
            return set()
        query = f"SELECT id, value FROM samples WHERE id IN {format_placeholders(len(values))} AND {schema.IS_STORED}"
        stored = self._connection.execute(query, list(values))
        return {key for key, column in stored if schema.resolve_value(self._connection, column) == values[key]}

    def find_history(self, row: Row) -> SampleHistory | None:
        """Return the sample that the row's key names, or None for a free key. Raise if it names other content.

        A key can have had several samples. The id of an evicted one is free for other readings, and a deleted one may
        have been restored with others.
        """
        histories = self._histories.find_all(row.sample_id)
        if not histories:
            return None
        is_key_stored = self._is_stored(histories[0])
        for history in histories:
            if history.matches_readings(row.get_readings(history)):
                history = self._histories.follow_aliases(history)
                would_return = history.missing_content or (history.is_deleted and self.restores_deleted)
                if (is_key_stored and would_return) or not self._has_same_labels(history, row):
                    raise self._build_conflict(row)
                return history
        if is_key_stored:
            raise self._build_conflict(row)
        deleted = [history for history in histories if history.is_deleted or history.id_hash is None]
        if deleted and self.restores_deleted:
            return deleted[0]
        if parse_source_id(row.sample_id) != NO_SOURCE:
            raise self._build_conflict(row)
        return next((history for history in deleted if not history.is_imported), None)

    def is_skipped(self, row: Row) -> bool:
        """Return whether the user has declared a row with a free key a copy. Raise if that is needed and unknown."""
        source = self._keys
        if not isinstance(source, Source):
            return False
        if source.first_row_index + row.number < source.skipped_row_count:
            return True
        if source.equal_rows == "store":
            return False
        sequence = next(self._find_equal_samples(row), None)
        if sequence is None:
            self._check_comparable(row)
            return False
        if source.equal_rows == "refuse" and row.readings:
            raise AmbiguousSampleError(row.number, _describe_equal_sample(self._histories.load_history(sequence)))
        if source.equal_rows == "skip" and self._replaced_id != self.source_id:
            self.check_surplus_row(row, self._replaced_id)
        return source.equal_rows == "skip"

    def accepts_row(self, history: SampleHistory, row: Row) -> bool:
        """Return whether `row` contradicts neither the readings of a sample nor its labels."""
        return history.matches_readings(row.get_readings(history)) and self._has_same_labels(history, row)

    def find_equal_readings(self, row: Row) -> Iterator[int]:
        """Yield the sequences of the samples outside the source that have the readings of `row`."""
        for readings in self._list_precisions(row):
            yield from self._index.find_equal_samples(readings, self.source_id)

    def find_digested_samples(self, row: Row) -> Iterator[int]:
        """Yield the sequences of the samples whose id is an earlier release's digest of `row`."""
        return find_digested_samples(self._histories, self._manifest, row.sample, self.codec)

    def _find_source_id(self, source: Source) -> int:
        source.check_name()
        if source.name is not None:
            return find_source_id(self._connection, self._manifest.owner, source.name)
        samples = map(decode_sample, self.codec.encode_samples(self._batch))
        return find_unnamed_source_id(self._connection, self._manifest.owner, self._batch.inputs, samples)

    def _get_id(self, number: int) -> str:
        if isinstance(self._keys, Source):
            return format_row_id(self.source_id, self._keys.first_row_index + number)
        return self._keys[number]

    def _is_stored(self, history: SampleHistory) -> bool:
        return history.id_hash is None and not schema.is_deletion_pending(self._connection, history.sequence)

    def _has_same_labels(self, history: SampleHistory, row: Row) -> bool:
        """Return whether the row agrees with a stored sample's labels, and shares an array with it."""
        if not self._is_stored(history):
            return True
        stored = self.codec.decode_sample(schema.load_sample_row(self._connection, history.sequence)[1])
        tasks = stored.labels.keys() & row.sample.labels.keys()
        for task in tasks - history.label_versions.keys():
            labels = stored.labels[task], row.sample.labels[task]
            if not (self.codec.are_labels_equal(task, *labels) or is_label_outdated(*labels)):
                return False
        if not history.matches_readings(row.get_readings(history)):  # The row has matched an alias.
            return False
        has_only_other_sensors = row.readings and history.inputs and row.readings.keys().isdisjoint(history.inputs)
        return bool(tasks or history.label_versions) or not has_only_other_sensors

    def _list_precisions(self, row: Row) -> list[ReadingHashes]:
        if self._manifest.has_rounded_readings:
            return [row.readings, hash_readings(row.sample, is_rounded=True)]
        return [row.readings]

    def _find_equal_samples(self, row: Row) -> Iterator[int]:
        yield from self.find_equal_readings(row)
        if self._manifest.digest_layouts:
            for sequence in self.find_digested_samples(row):
                if self._histories.load_history(sequence).source_id != self.source_id:
                    yield sequence

    def _check_comparable(self, row: Row) -> None:
        """Refuse a row that lacks an array without which a deleted sample of 0.2.0 or 0.3.0 cannot be recognised."""
        if not self._manifest.unhashed_deletion_count:
            return
        if names := sorted(set().union(*self._manifest.digest_layouts) - set(self._batch.array_names)):
            raise AmbiguousSampleError(
                row.number,
                f"it may be a deleted sample that is recognisable only with {', '.join(names)}; ingest the original "
                "files with those arrays and --equal-rows=skip, or pass --equal-rows=store if the rows are new "
                "measurements",
            )

    def _build_conflict(self, row: Row) -> Exception:
        if not isinstance(self._keys, Source):
            remedy = _OTHER_RECORDING_REMEDY if parse_source_id(row.sample_id) else ""
            return SampleConflictError(row.number, row.sample_id, remedy)
        name = self._keys.name or format_source_id(self.source_id)
        return AmbiguousSampleError(
            row.number,
            f"the source {name!r:.200} has or had other readings or labels at this index, as the sample "
            f"{row.sample_id}; {_OTHER_FILE_REMEDIES}",
        )


def _describe_equal_sample(history: SampleHistory) -> str:
    """Return why a row with the readings of `history` is refused, and the options that decide it."""
    remedies = "--equal-rows=skip if such rows are copies, or --equal-rows=store if they are new measurements"
    if history.source_id == NO_SOURCE:
        return (
            f"its readings equal those of a stored, evicted or deleted sample with an id; pass {remedies}, with "
            "--skip-rows=N if the first N rows are already stored"
        )
    name = format_source_id(history.source_id)
    return (
        f"its readings equal those of a stored, evicted or deleted sample of the source {name}; pass --source={name} "
        f"if the file is that recording, {remedies}"
    )
