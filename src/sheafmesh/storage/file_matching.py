"""Finds the samples that the rows of a whole file without ids repeat, before any part of the file is stored.

A *recording* is the samples that the versions of one file have added, in order. A row repeats a sample of a recording
of which its file is a version (`alignment.py`), or one that equals it where chance is no explanation. Others are new.
A node sees one request at a time, so the client runs this, on the histories that share a reading with the file.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Container, Iterator, Sequence
from functools import cached_property
from heapq import nlargest
from operator import itemgetter
from typing import NamedTuple

import msgspec

from sheafmesh.storage.alignment import Alignment, FileKeys, Pairs
from sheafmesh.storage.content_matching import Comparison, compare_history
from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.file_prefixes import FilePrefixes
from sheafmesh.storage.fingerprints import Fingerprint, Layout, hash_values
from sheafmesh.storage.gaps import has_long_runs, is_ascending, list_gaps
from sheafmesh.storage.history_lookups import Lookups, plan_lookups
from sheafmesh.storage.sample_encoding import decode_sample, encode_samples
from sheafmesh.storage.sample_history import HISTORY_PAGE_SIZE, HistoryQuery, SampleHistory
from sheafmesh.storage.sample_ids import DerivedIds
from sheafmesh.storage.types import SampleBatch

# The matches of rows that repeat no sample. A unique one is still the sample that has its id; a recurring one is not.
UNIQUE_ROW = 0
RECURRING_ROW = -1
SENT_ROW = -2  # A recurring row that an earlier ingest of the same file has sent. It is never new.

# With more edits per change of a file's key, a block may be new, and its rows equal the earlier ones only by chance.
MAX_UNMOVED_EDIT_FRACTION = 0.02


class HistoryPage(msgspec.Struct):
    """The answer to a lookup, with what is needed to hash rows as the store does."""

    histories: list[SampleHistory]
    sample_counts: list[int]  # For each of the query's `counted_keys`.
    recording_sizes: dict[int, int]
    last_sequence: int
    class_keys: dict[str, tuple[str, ...]]
    has_rounded_ids: bool
    has_tombstones: bool
    tombstone_array_names: tuple[str, ...]  # Those that rows need, to be compared with an earlier release's deletions.


# `Store.find_histories`, or a request to it.
FindHistories = Callable[[HistoryQuery], HistoryPage]


class FileMatch(NamedTuple):
    """For each row, the sequence of its sample, `UNIQUE_ROW` or `RECURRING_ROW`. New samples join `recording`."""

    matches: list[int]
    file_hash: int
    recording: int
    last_sequence: int  # Of the samples that the file was compared with.
    content_hash: int
    row_count: int  # Of the whole file.
    rows: Sequence[int]  # In the whole file.

    def select_rows(self, rows: slice) -> "FileMatch":
        """Return the match of a part of the file."""
        return self._replace(matches=self.matches[rows], rows=self.rows[rows])


class _Sample(NamedTuple):
    history: SampleHistory
    comparison: Comparison
    fingerprint: Fingerprint


class _Recording(NamedTuple):
    id: int | None  # None for samples whose file is unknown.
    samples: dict[int, _Sample]  # By position.
    size: int
    comparison: Comparison  # Of the arrays that all of its samples share with the file.
    alignment: Alignment


# Pairs with a recording, and its first position that the file spans.
_Version = tuple[Pairs, int, _Recording]


def match_file(
    sample_ids: Sequence[str], batch: SampleBatch, find_histories: FindHistories, restores_deleted: bool
) -> FileMatch | None:
    """Match the rows of a file. Raise `AmbiguousSampleError` if they may undo a correction.

    Return None, which leaves each row to its id and to `content_matching.py`, if the ids are not `DerivedIds`, or if
    rows equal samples whose files are unknown and which may have been corrected.
    """
    if not isinstance(sample_ids, DerivedIds) or not sample_ids:
        return None
    state = find_histories(HistoryQuery())
    layout = Layout(batch.inputs, {task: rows.shape[1] for task, rows in batch.labels.items()}, state.class_keys)
    rows = {
        flag: [layout.compute_fingerprint(decode_sample(value), flag) for value in encode_samples(batch)]
        for flag in {False, state.has_rounded_ids}
    }
    all_rows = [row for fingerprints in rows.values() for row in fingerprints]
    lookups = plan_lookups(all_rows, lambda keys: find_histories(HistoryQuery(counted_keys=keys)).sample_counts)
    pages = list(_load_pages(find_histories, lookups, layout.hash))
    digests = [sample_id.partition("-")[0] for sample_id in sample_ids]
    digest_counts = Counter(digests)
    # Otherwise the ids find all equal samples.
    if len(digest_counts) < len(digests) or any(page.histories for page in pages):
        pages += _load_pages(find_histories, {(): lookups[()]}, None)
    prefixes = FilePrefixes(rows[False])
    matcher = _FileMatcher(layout, rows, pages, prefixes)
    recording = matcher.match_rows()
    absent_names = {name for page in pages for name in page.tombstone_array_names}.difference(batch.array_names)
    if absent_names and not restores_deleted:
        matcher.check_legacy_gaps(sorted(absent_names))
    if any(
        sample.history.origin is None and (state.has_tombstones or sample.history.is_corrected())
        for sample in matcher.equal_samples
    ):
        return None
    file_hash, content_hash = hash_values(digests), prefixes.content_hash

    def count_sent_rows(source_hash: int, row_count: int) -> int:
        """Return how many of the `row_count` rows of a file an earlier ingest has sent."""
        if matcher.equal_samples and any(find_histories(HistoryQuery(counted_keys=[source_hash])).sample_counts):
            return row_count
        origins = filter(None, (sample.history.origin for sample in matcher.equal_samples))
        return max((origin.row + 1 for origin in origins if origin.content_hash == source_hash), default=0)

    sent_count = count_sent_rows(content_hash, len(batch))
    if not restores_deleted and not sent_count:
        matcher.check_corrections()
    matcher.match_earlier_rows(count_sent_rows)
    matcher.drop_corrections(sent_count)
    recurring_rows = matcher.equal_rows | {row for row, item in enumerate(digests) if digest_counts[item] > 1}
    known = {row: SENT_ROW if row < sent_count else RECURRING_ROW for row in recurring_rows} | matcher.sequences
    matches = [known.get(row, UNIQUE_ROW) for row in range(len(batch))]
    return FileMatch(
        matches, file_hash, recording or file_hash, state.last_sequence, content_hash, len(batch), range(len(batch))
    )


def _load_pages(find_histories: FindHistories, lookups: Lookups, excluded_layout: int | None) -> Iterator[HistoryPage]:
    """Yield the histories that `lookups` find."""
    for excluded_sensors, key_set in lookups.items():
        keys = list(key_set)
        for start in range(0, len(keys), HISTORY_PAGE_SIZE):
            query = HistoryQuery(keys[start : start + HISTORY_PAGE_SIZE], excluded_layout, excluded_sensors)
            yield (page := find_histories(query))
            while len(page.histories) == HISTORY_PAGE_SIZE:
                yield (page := find_histories(query._replace(after=page.histories[-1].sequence)))


class _FileMatcher:
    """`sequences` pairs rows and samples one to one. `rows` has the file's fingerprints by `is_rounded`."""

    def __init__(
        self, layout: Layout, rows: dict[bool, list[Fingerprint]], pages: Sequence[HistoryPage], prefixes: FilePrefixes
    ) -> None:
        self._prefixes = prefixes
        self._layout = layout
        self._array_count = len(layout.sensors) + len(layout.label_sizes)
        self._rows = rows
        self._row_count = len(rows[False])
        self._file_keys: dict[Comparison, FileKeys] = {}
        self.sequences: dict[int, int] = {}
        self._row_by_sequence: dict[int, int] = {}
        self._ambiguous_rows: set[int] = set()  # More likely new than copies of corrected samples.
        self._own_recording: _Recording | None = None
        self.equal_samples: list[_Sample] = []
        groups: dict[int | Comparison, list[_Sample]] = {}
        for _, history in sorted({item.sequence: item for page in pages for item in page.histories}.items()):
            sample = _Sample(history, *compare_history(history, layout))
            if self._find_equal_rows(sample):
                self.equal_samples.append(sample)
                groups.setdefault(history.origin.recording if history.origin else sample.comparison, []).append(sample)
        sizes = {recording: size for page in pages for recording, size in page.recording_sizes.items()}
        self._recordings = [self._build_recording(samples, sizes) for samples in groups.values()]

    def match_rows(self) -> int | None:
        """Fill `sequences`, and return the recording that the file's new rows continue."""
        versions = [(*self._find_version(recording), recording) for recording in self._recordings]
        last_rows: dict[int, int | None] = {-1: None}
        accepted, aligned_rows = [], set[int]()
        own_last_rows = self._match_own_samples(versions)
        spanned = self._find_spanned_recordings(max((len(pairs) for pairs, _, _ in versions), default=0))
        for pairs, first_position, recording in spanned + sorted(
            versions, key=lambda version: (-len(version[0]), -version[2].comparison.array_count)
        ):
            if 2 * len(pairs.keys() - aligned_rows) > len(pairs):
                self._add_pairs(recording, pairs)
                aligned_rows |= pairs.keys() & self.sequences.keys()
                last_rows[max(pairs)] = recording.id if has_long_runs(pairs) or recording.size == 1 else None
                accepted.append((recording, first_position))
        for recording, first_position in accepted:
            self._match_gaps(recording, first_position)
        first_row = 0
        for recording in self._recordings:  # A file may join several short ones.
            while first_row in self.sequences:
                first_row += 1
            pairs = {} if self._adds_sensor(recording) else recording.alignment.pair_whole_recording(first_row)
            if self._add_pairs(recording, pairs):
                last_rows[max(pairs)] = recording.id
        last_rows |= own_last_rows
        self._match_unique_rows()
        self._match_rare_rows({recording.id for recording, _ in accepted if recording.id}, aligned_rows)
        return last_rows[max(last_rows)]

    def match_earlier_rows(self, count_sent_rows: Callable[[int, int], int]) -> None:
        """Pair the rows that were sent before the file grew. Those that added no sample then cannot be new now."""
        if (recording := self._own_recording) and (sample := recording.samples.get(recording.size - 1)):
            origin, row_count = sample.history.origin, self._prefixes.measure_source(sample.history)
            if origin and row_count and self.sequences:
                # Rows before the first paired one may have equalled a part of the recording by chance.
                rows = range(min(self.sequences), count_sent_rows(origin.content_hash, row_count))
                self._add_pairs(recording, self._pair_remaining_rows(recording.samples, rows))

    def drop_corrections(self, sent_count: int) -> None:
        """Unpair those of the first `sent_count` rows that would correct a removed sample, which was never theirs."""
        for history, _, _ in self.equal_samples:
            row = self._row_by_sequence.get(history.sequence, sent_count)
            if row < sent_count and history.id_hash and not history.matches_row(self._rows[history.is_rounded][row]):
                del self.sequences[row], self._row_by_sequence[history.sequence]

    def check_corrections(self) -> None:
        """Raise if a new row equals a deleted or relabelled sample of a recording that the file may be a version of."""
        ambiguous_rows = self._ambiguous_rows - self.sequences.keys()
        for recording in self._recordings:
            if any(sample.history.is_corrected() for sample in recording.samples.values()):
                pairs = self._pair_remaining_rows(recording.samples)
                rows = [row for row, position in pairs.items() if recording.samples[position].history.is_corrected()]
                if rows and 2 * len(pairs) > recording.size and recording.alignment.is_similar():
                    ambiguous_rows.update(rows)
        if ambiguous_rows:
            raise AmbiguousSampleError(
                min(ambiguous_rows),
                "equals a deleted or relabelled sample of a similar file, but the rows recur too often "
                "to tell whether it is that sample",
            )

    def check_legacy_gaps(self, absent_names: list[str]) -> None:
        """Raise if a row that equals no sample follows one that an earlier release stored, or precedes the first."""
        legacy_sequences = {sample.history.sequence for sample in self.equal_samples if sample.history.is_legacy}
        equal_rows, sequence = self.equal_rows, self.sequences.get(min(self.sequences, default=0))
        for row in range(self._row_count):
            sequence = self.sequences.get(row, sequence)
            if row not in equal_rows and sequence in legacy_sequences:
                raise AmbiguousSampleError(
                    row,
                    "may have been deleted before release 0.4.0, which only an ingest with "
                    f"{', '.join(absent_names)} can tell",
                )

    @cached_property
    def equal_rows(self) -> set[int]:
        """The rows that equal a sample."""
        groups = {(item.comparison, (rows := self._find_equal_rows(item))[0]): rows for item in self.equal_samples}
        return {row for rows in groups.values() for row in rows}

    def _match_own_samples(self, versions: Sequence[_Version]) -> dict[int, int | None]:
        """Pair the samples that the file, or one from which it has grown, added. Return their recording by last row."""
        candidates = [(*self._pair_own_samples(recording), recording) for recording in self._recordings]
        for row_count, pairs, recording in nlargest(1, candidates, key=itemgetter(0)):
            if pairs and all(len(others) <= row_count or other is recording for others, _, other in versions):
                self._add_pairs(recording, pairs)
                self._own_recording = recording
                return {row_count - 1: recording.id}
        return {}

    def _pair_own_samples(self, recording: _Recording, accepts_outdated: bool = False) -> tuple[int, Pairs]:
        """Return the length of the longest prefix of the file that added samples to `recording`, and their pairs."""
        pairs: Pairs = {}
        row_count, has_added_arrays = 0, False
        for position, sample in recording.samples.items():
            if (origin := sample.history.origin) and (source_count := self._prefixes.measure_source(sample.history)):
                if not self._is_equal(origin.row, sample):
                    return 0, {}
                pairs[origin.row], row_count = position, max(row_count, source_count)
                has_added_arrays |= sum(sample.history.first_array_counts) < self._array_count
        # A new file may start as an outdated version did, or as one with fewer arrays.
        is_grown = (accepts_outdated or recording.size - 1 in pairs.values()) and not has_added_arrays
        return (row_count, pairs) if is_grown or row_count == self._row_count else (0, {})

    def _find_spanned_recordings(self, version_row_count: int) -> list[_Version]:
        """Return the pairs of consecutive recordings, if together they explain more rows than `version_row_count`."""
        chains: list[list[_Recording]] = []
        last_sequence = 0
        for recording in self._recordings:
            sequences = [sample.history.sequence for sample in recording.samples.values()]
            if not chains or sequences[0] < last_sequence or recording.comparison != chains[-1][-1].comparison:
                chains.append([])
            chains[-1].append(recording)
            last_sequence = sequences[-1]
        for chain in chains:
            parts = Alignment.pair_consecutive_recordings([recording.alignment for recording in chain])
            if sum(map(len, parts.values())) > version_row_count:
                return [(pairs, chain[index].size, chain[index]) for index, pairs in parts.items()]
        return []

    def _find_version(self, recording: _Recording) -> tuple[Pairs, int]:
        """As `Alignment.find_version`. A mere repeat needs no proof, unless a further sensor could tell it apart."""
        row_count, pairs = self._pair_own_samples(recording)
        if 0 < row_count == len(pairs):
            return pairs, min(pairs.values())
        is_repeat = recording.comparison.is_nested and recording.size == self._row_count
        pairs = recording.alignment.pair_whole_file() or recording.alignment.pair_whole_recording(0)
        if pairs and (is_repeat or not self._adds_sensor(recording)):
            return pairs, min(pairs.values())
        aligned_pairs, _ = version = recording.alignment.find_version()
        pairs = self._pair_unmoved_rows(recording) if row_count or aligned_pairs else {}
        # A log of exact laps also agrees with its recording at other offsets.
        last_row = max(pairs, default=-1)
        is_better = len(pairs) >= len(aligned_pairs) and all(row in pairs or row > last_row for row in aligned_pairs)
        if pairs and is_better and (row_count or not aligned_pairs.items() <= pairs.items()):
            return pairs, min(pairs.values())
        if aligned_pairs:
            return version
        # Only a short or nearly constant version is also the start of new files.
        _, pairs = self._pair_own_samples(recording, accepts_outdated=True)
        keys = self._get_file_keys(recording.comparison).keys
        is_distinctive = 2 * len(pairs) > recording.size and len({keys[row] for row in pairs}) > 2
        return (pairs, min(pairs.values())) if is_distinctive else version

    def _pair_unmoved_rows(self, recording: _Recording) -> Pairs:
        """Pair each sample with the row of its original index, if far fewer rows differ than a shift would change."""
        pairs, stop = {}, 0
        for position, sample in recording.samples.items():
            if (origin := sample.history.origin) and origin.row < self._row_count:
                stop = max(stop, origin.row + 1)
                if self._is_equal(origin.row, sample):
                    pairs[origin.row] = position
        keys = self._get_file_keys(recording.comparison).keys
        change_count = sum(keys[row] != keys[row - 1] for row in pairs if row)
        return pairs if stop - len(pairs) <= MAX_UNMOVED_EDIT_FRACTION * change_count else {}

    def _match_gaps(self, recording: _Recording, first_position: int) -> None:
        """Pair a version's other rows with the samples next to their neighbours', or else as moved rows, unless new."""
        samples = {
            position: sample
            for position, sample in recording.samples.items()
            if not recording.alignment.is_before(position, first_position)
        }
        unique_pairs = recording.alignment.pair_unique_rows()
        self._add_pairs(recording, {row: position for row, position in unique_pairs.items() if position in samples})
        anchors = {
            self._row_by_sequence[sample.history.sequence]: position
            for position, sample in recording.samples.items()
            if sample.history.sequence in self._row_by_sequence
        }
        if len(anchors) in (len(recording.samples), self._row_count):
            return
        is_permutation = len(self._pair_remaining_rows(samples)) + len(anchors) == self._row_count == len(samples)
        gaps, is_contiguous = (
            list_gaps(anchors, self._row_count, samples, recording.alignment.segment_starts),
            has_long_runs(anchors),
        )
        keeps_order = is_contiguous
        for rows, adjacent_positions in gaps:
            if is_contiguous and self._is_at_edge(rows):
                # The file's first rows may be all that precedes a removed part.
                positions = (samples if rows.start else recording.samples).keys() - anchors.values()
                self._add_pairs(recording, recording.alignment.pair_part(rows, positions))
            adjacent_samples = {position: samples[position] for position in adjacent_positions}
            pairs = self._pair_remaining_rows(adjacent_samples, rows)
            if pairs and is_contiguous and self._is_at_edge(rows) and _has_file_order(recording):
                self._match_edge(recording, anchors, rows, adjacent_samples)
            else:
                keeps_order |= self._add_pairs(recording, pairs) and not self._is_at_edge(rows)
        keeps_order &= is_contiguous or is_ascending(anchors)
        new_rows = {
            row
            for rows, _ in (gaps if keeps_order and not is_permutation else ())
            if (is_contiguous and self._is_at_edge(rows)) or not self.equal_rows.issuperset(rows)
            for row in rows
        }
        self._add_pairs(recording, self._pair_remaining_rows(samples, excluded_rows=new_rows))

    def _match_edge(self, recording: _Recording, anchors: Pairs, rows: range, samples: dict[int, _Sample]) -> None:
        """Pair `rows`, which lie between `anchors` and an edge of the file, with the `samples` there, unless new."""
        new_rows, is_replacement = recording.alignment.compare_edge(rows, anchors, self.sequences)
        self._add_pairs(recording, self._pair_remaining_rows(samples, rows, new_rows))
        if is_replacement:
            corrected = {position: sample for position, sample in samples.items() if sample.history.is_corrected()}
            self._ambiguous_rows.update(self._pair_remaining_rows(corrected, rows))

    def _is_at_edge(self, rows: range) -> bool:
        return rows.start == 0 or rows.stop == self._row_count

    def _match_unique_rows(self) -> None:
        """Pair single rows of other files. Rows with further arrays are paired only if most of the file is known."""
        candidates = [(recording, recording.alignment.pair_unique_rows()) for recording in self._recordings]
        is_known = 2 * len(set(self.sequences).union(*(pairs for _, pairs in candidates))) > self._row_count
        for recording, pairs in sorted(candidates, key=lambda candidate: -candidate[0].comparison.array_count):
            if is_known or recording.comparison.array_count == self._array_count:
                self._add_pairs(recording, pairs)

    def _match_rare_rows(self, aligned_ids: set[int], aligned_rows: set[int]) -> None:
        """Pair rows that recur, but not as states do. For a corrected sample, doubt counts as a match."""
        unique_rows = {row for recording in self._recordings for row in recording.alignment.pair_unique_rows()}
        for recording in self._recordings:
            if recording.comparison.array_count < self._array_count or recording.id in aligned_ids:
                continue
            alignment, samples = recording.alignment, recording.samples
            if alignment.has_few_file_keys():  # All rows or none, since a recording with gaps would match no version.
                corrections = [sample.history.is_corrected() for sample in samples.values()]
                is_subset = any(corrections) and alignment.contains_file(is_ordered=not all(corrections))
                if not is_subset or alignment.has_frequent_states() or self.sequences:
                    continue
            elif alignment.is_covered(aligned_rows) or alignment.is_new_pass():
                continue
            elif alignment.has_rare_keys() or alignment.is_merged(len(unique_rows)):
                self._match_gaps(recording, 0)
                continue
            else:
                positions = alignment.unique_pairs.values() if alignment.has_frequent_states() else samples.keys()
                samples = {index: samples[index] for index in positions if samples[index].history.is_corrected()}
            self._add_pairs(recording, self._pair_remaining_rows(samples))

    def _pair_remaining_rows(
        self, samples: dict[int, _Sample], row_range: range | None = None, excluded_rows: Container[int] = ()
    ) -> Pairs:
        """Pair the n-th of some equal rows that have no sample with the n-th such one of `samples` that has no row."""
        pairs: Pairs = {}
        free_rows: dict[tuple[Comparison, int], Iterator[int]] = {}
        bounds = (row_range.start, row_range.stop) if row_range is not None else (0, self._row_count)
        for position, sample in samples.items():
            if sample.history.sequence not in self._row_by_sequence:
                rows = self._find_equal_rows(sample)
                if (key := (sample.comparison, rows[0])) not in free_rows:
                    free_rows[key] = map(rows.__getitem__, range(*(bisect_left(rows, bound) for bound in bounds)))
                for row in free_rows[key]:
                    if row not in self.sequences and row not in pairs and row not in excluded_rows:
                        pairs[row] = position
                        break
        return pairs

    def _add_pairs(self, recording: _Recording, pairs: Pairs) -> bool:
        """Add the free pairs that are equal in all arrays of their own sample, and return whether there were any."""
        initial_count = len(self.sequences)
        for row, position in pairs.items():
            history = (sample := recording.samples[position]).history
            is_free = row not in self.sequences and history.sequence not in self._row_by_sequence
            if is_free and self._is_equal(row, sample):
                self.sequences[row] = history.sequence
                self._row_by_sequence[history.sequence] = row
        return len(self.sequences) > initial_count

    def _is_equal(self, row: int, sample: _Sample) -> bool:
        return self._get_file_keys(sample.comparison).keys[row] == _compute_key(sample.comparison, sample.fingerprint)

    def _adds_sensor(self, recording: _Recording) -> bool:
        return len(recording.comparison.sensors) < len(self._layout.sensors)

    def _build_recording(self, samples: list[_Sample], sizes: dict[int, int]) -> _Recording:
        first = samples[0].history
        by_position = {
            item.history.origin.position if item.history.origin else item.history.sequence - first.sequence: item
            for item in samples
        }
        size = sizes[first.origin.recording] if first.origin else max(by_position) + 1
        comparison = _intersect_comparisons({sample.comparison for sample in samples})
        keys = {position: _compute_key(comparison, sample.fingerprint) for position, sample in by_position.items()}
        starts = {item.history.origin.segment_start for item in samples if item.history.origin}
        alignment = Alignment(self._get_file_keys(comparison), keys, size, sorted(starts))
        return _Recording(first.origin.recording if first.origin else None, by_position, size, comparison, alignment)

    def _find_equal_rows(self, sample: _Sample) -> list[int]:
        file_keys = self._get_file_keys(sample.comparison)
        return file_keys.rows_by_key.get(_compute_key(sample.comparison, sample.fingerprint), [])

    def _get_file_keys(self, comparison: Comparison) -> FileKeys:
        if comparison not in self._file_keys:
            rows = self._rows[comparison.is_rounded]
            keys = [_compute_key(comparison, row) if comparison.can_match(row) else 1 for row in rows]
            self._file_keys[comparison] = FileKeys(keys)
        return self._file_keys[comparison]


def _has_file_order(recording: _Recording) -> bool:
    """Return whether each sample's position is its row, as in a file that has only grown at its end."""
    origins = (sample.history.origin for sample in recording.samples.values())
    return all(origin and origin.position == origin.row for origin in origins)


def _compute_key(comparison: Comparison, row: Fingerprint) -> int:
    return hash(comparison.build_key(row))


def _intersect_comparisons(comparisons: set[Comparison]) -> Comparison:
    """Return the comparison of what all `comparisons` compare."""
    first = min(comparisons)
    tasks = [
        task
        for task in first.tasks + first.resized_tasks
        if all(task in item.tasks + item.resized_tasks for item in comparisons)
    ]
    resized_tasks = tuple(task for task in tasks if any(task in item.resized_tasks for item in comparisons))
    return Comparison(
        tuple(name for name in first.sensors if all(name in item.sensors for item in comparisons)),
        tuple(task for task in tasks if task not in resized_tasks),
        resized_tasks,
        first.is_rounded,
        all(item.has_reading for item in comparisons),
        all(item.is_nested for item in comparisons),
    )
