"""Decides whether a file without ids is a version of an earlier recording, and pairs its rows with the samples.

Both are sequences of keys, which are equal for equal rows. Equal rows prove nothing if rows recur, as those of a
discrete sensor do. So a version, which may be grown, trimmed or edited, needs agreement that chance does not explain.
"""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Container, Iterable, Sequence
from functools import cached_property
from itertools import accumulate, groupby, pairwise

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.replaced_rows import NewRows, find_new_rows

# Independent sequences agree to this extent once in 65,536 comparisons.
MIN_EVIDENCE_BITS = 16
# The file's own rows understate how often a run recurs on another lap of a route, so one out of order needs more.
MOVED_EVIDENCE_FACTOR = 3
# Among independent rows of which a tenth or more recur, each shared key that recurs comes with a few that do not.
MAX_CHANCE_RATIO = 4
# Without proof, a file may still be an edited version if at most this fraction of its rows differs.
MAX_EDITED_FRACTION = 0.1
# A key with fewer separate runs may be one held or copied reading, and one with a smaller share a revisited position.
MIN_STATE_RUN_COUNT = 3
MIN_STATE_SHARE = 1 / 64
# A sensor that changes rarely may have this many states with few runs.
MAX_SLOW_STATE_COUNT = 16
MAX_STRIDE = 32  # Of a thinned file that is recognised as such.
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)

# For each paired row of a file, the position of its sample in the recording.
Pairs = dict[int, int]


class FileKeys:
    """The keys of a file's rows, with the statistics that tell how likely independent rows are to equal them."""

    def __init__(self, keys: list[int]) -> None:
        self.keys = keys
        self.rows_by_key: dict[int, list[int]] = {}
        for row, key in enumerate(keys):
            self.rows_by_key.setdefault(key, []).append(row)
        self._window_hashes = [_convert_keys(keys)]
        self._window_indices: dict[int, tuple[NDArray[np.uint64], NDArray[np.intp]]] = {}

    @cached_property
    def cumulative_bits(self) -> NDArray[np.float64]:
        """The information of the first n rows, under a Markov model of the file's other rows."""
        counts, transitions = Counter(self.keys), Counter(pairwise(self.keys))
        probabilities = [counts[self.keys[0]] / len(self.keys)] + [
            (transitions[previous, key] - 1 + counts[key] / len(self.keys)) / counts[previous]
            for previous, key in pairwise(self.keys)
        ]
        return np.array(list(accumulate((-math.log2(value) for value in probabilities), initial=0.0)))

    @cached_property
    def _border_lengths(self) -> list[int]:
        """The failure function of Knuth, Morris and Pratt, by the length of the prefix."""
        lengths = [0, 0]
        for key in self.keys[1:]:
            lengths.append(self._extend_prefix(lengths[-1], key, lengths))
        return lengths

    def _extend_prefix(self, length: int, key: int, border_lengths: list[int]) -> int:
        while length and (length == len(self.keys) or self.keys[length] != key):
            length = border_lengths[length]
        return length + (self.keys[length] == key)

    def measure_prefix(self, keys: Iterable[int], length: int = 0) -> int:
        """Return the length of the file's longest prefix with which `keys` ends, if they follow one of `length`."""
        for key in keys:
            length = self._extend_prefix(length, key, self._border_lengths)
        return length

    def find_windows(self, level: int, hashes: NDArray[np.uint64]) -> NDArray[np.intp]:
        """Return the first row of a window of 2**`level` rows with each of `hashes`, or -1 if there is none."""
        while len(self._window_hashes) <= level:
            self._window_hashes.append(_join_windows(self._window_hashes[-1], len(self._window_hashes) - 1))
        if level not in self._window_indices:
            self._window_indices[level] = np.unique(self._window_hashes[level], return_index=True)
        known_hashes, rows = self._window_indices[level]
        indices = known_hashes.searchsorted(hashes) % len(known_hashes)
        return np.where(known_hashes[indices] == hashes, rows[indices], -1)


class Alignment:
    """Compares a file with a recording of `size` samples. `keys` has, by position, at least those that it shares.

    `segment_starts` are the sorted positions that follow no other, so the order of the segments says nothing.
    """

    def __init__(self, file: FileKeys, keys: dict[int, int], size: int, segment_starts: Sequence[int] = ()) -> None:
        self.segment_starts = segment_starts
        self._file = file
        self._row_count = len(file.keys)
        self._keys = {position: key for position, key in sorted(keys.items()) if key in file.rows_by_key}
        self._size = size
        self._counts = Counter(self._keys.values())
        # Of the keys that occur once in each.
        self.unique_pairs = {
            file.rows_by_key[key][0]: position
            for position, key in self._keys.items()
            if self._counts[key] == len(file.rows_by_key[key]) == 1
        }
        self._shared_count = sum(min(count, len(file.rows_by_key[key])) for key, count in self._counts.items())

    @cached_property
    def _run_counts(self) -> Counter[int]:
        return Counter(key for position, key in self._keys.items() if self._keys.get(position - 1) != key)

    def is_before(self, position: int, other_position: int) -> bool:
        """Return whether `position` is known to precede `other_position` in the recording's files."""
        starts = self.segment_starts
        return position < other_position and bisect_right(starts, position) == bisect_right(starts, other_position)

    def has_frequent_states(self) -> bool:
        """Return whether most shared samples have keys to which the recording often returns, as others will too."""
        state_counts = (
            count
            for key, count in self._counts.items()
            if self._run_counts[key] >= MIN_STATE_RUN_COUNT and count >= MIN_STATE_SHARE * self._size
        )
        return 2 * sum(state_counts) > len(self._keys)

    def has_rare_keys(self) -> bool:
        """Return whether the file takes rows from many keys to which the recording seldom returns, and adds few."""
        key_count = len(self._counts)
        equal_row_count = sum(len(self._file.rows_by_key[key]) for key in self._counts)
        is_rare = key_count > MAX_SLOW_STATE_COUNT and self._run_counts.total() < MIN_STATE_RUN_COUNT * key_count
        return is_rare and self._shared_count >= (1 - MAX_EDITED_FRACTION) * equal_row_count

    def is_merged(self, unique_row_count: int) -> bool:
        """Return whether the recording has some of the `unique_row_count` known rows, and those are most keys."""
        return 2 * unique_row_count > len(self._file.rows_by_key) and bool(self.pair_unique_rows())

    def is_covered(self, rows: set[int]) -> bool:
        """Return whether `rows`, which repeat other recordings, have most of the shared keys. Those keys then recur."""
        return 2 * sum(not rows.isdisjoint(self._file.rows_by_key[key]) for key in self._counts) > len(self._counts)

    def is_new_pass(self) -> bool:
        """Return whether the file passes the recording's keys in the same order, but is no selection of its rows."""
        if len(self._counts) < MIN_STATE_RUN_COUNT:
            return False
        rows = sorted(row for key in self._counts for row in self._file.rows_by_key[key])
        keys = [self._file.keys[row] for row in rows]
        file_runs, runs = _list_runs(keys), _list_runs(self._keys.values())
        transitions = set(pairwise(key for key, _ in runs))
        known_count = sum(pair in transitions for pair in pairwise(key for key, _ in file_runs))
        max_lengths = dict(sorted(runs))
        return (
            known_count >= (1 - MAX_EDITED_FRACTION) * len(file_runs)
            and sum(length > max_lengths[key] for key, length in file_runs) >= MIN_STATE_RUN_COUNT
            and 2 * len(set(keys[: len(_embed_keys(keys, self._keys.values()))])) < len(self._counts)
        )

    def has_few_file_keys(self) -> bool:
        """Return whether the file may be that of a slow sensor, whose versions are recognised only by whole parts."""
        return len(self._file.rows_by_key) <= MAX_SLOW_STATE_COUNT

    def contains_file(self, is_ordered: bool) -> bool:
        """Return whether the recording has a sample for every row, with `is_ordered` in the same order."""
        is_subset = self._shared_count == self._row_count
        return is_subset and (not is_ordered or _is_subsequence(self._file.keys, self._keys.values()))

    def pair_unique_rows(self) -> Pairs:
        """Return the pairs whose keys occur once in each, unless so many other keys recur that chance explains them."""
        has_recurrence = any(count > 1 < len(self._file.rows_by_key[key]) for key, count in self._counts.items())
        recurring_count = len(self._counts) - len(self.unique_pairs)
        is_chance = has_recurrence and len(self.unique_pairs) <= MAX_CHANCE_RATIO * recurring_count
        return {} if is_chance else self.unique_pairs

    def find_version(self) -> tuple[Pairs, int]:
        """Return pairs that prove the file a version of the recording, if any, and the first position that it spans."""
        for find_pairs in (self._pair_runs, self._pair_continuation, self._pair_edited_rows, self._pair_overlap):
            if pairs := find_pairs():
                return pairs, min(pairs.values()) - 2 * min(pairs)  # Half of its first rows may have been removed.
        is_reordered = 2 * len(self.unique_pairs) > len(self._counts) and (
            self._shared_count >= (1 - MAX_EDITED_FRACTION) * min(self._row_count, self._size)
            or (
                len(self.unique_pairs) == len(self._counts)
                and 2 * self._shared_count > self._measure_overlap(self.unique_pairs)
            )
        )
        return self.unique_pairs if is_reordered else self._pair_selected_rows(), 0

    def pair_whole_file(self) -> Pairs:
        """Return a pair for every row, if the file is a contiguous part of the recording."""
        if self._shared_count < self._row_count:
            return {}
        positions, keys = self._list_separated_keys()
        index = _convert_keys(keys).tobytes().find(_convert_keys(self._file.keys).tobytes())
        return {} if index < 0 else self._pair_diagonal(positions[index // 8])

    def compare_edge(self, gap: range, pairs: Pairs, known_rows: Container[int]) -> NewRows:
        """Return the new rows in `gap`, which lies between `pairs` and an edge of the file, without `known_rows`."""
        step, anchor = (1, pairs[gap.start - 1]) if gap.start else (-1, pairs[gap.stop])
        bounds = [-1, self._size, *pairs.values(), *(start - 1 for start in self.segment_starts)]
        stop = step * min(step * bound for bound in bounds if step * bound > step * anchor)
        rows, bits = [row for row in gap[::step] if row not in known_rows], np.diff(self._file.cumulative_bits)
        # An edit may turn a key that the file lacks into one that the recording lacks, so all of those count as 0.
        keys = [key if key in self._counts else 0 for key in map(self._file.keys.__getitem__, rows)]
        sample_keys = [self._keys.get(position, 0) for position in range(anchor + step, stop, step)]
        if _is_subsequence(keys, filter(None, sample_keys)) or _is_subsequence(sample_keys, filter(None, keys)):
            return NewRows(set(), False)
        indices, is_replacement = find_new_rows(keys, sample_keys, bits[rows])
        # A key with a single run is one held reading, which a new row would not equal.
        return NewRows({rows[index] for index in indices if self._run_counts[keys[index]] > 1}, is_replacement)

    def pair_part(self, rows: range, positions: Collection[int]) -> Pairs:
        """Return a pair for each of `rows`, if they equal a contiguous part of the samples at `positions`."""
        if len(rows) > len(positions):
            return {}
        keys = {position: self._keys[position] for position in positions if position in self._keys}
        part = Alignment(FileKeys(self._file.keys[rows.start : rows.stop]), keys, self._size)
        return {rows[index]: position for index, position in part.pair_whole_file().items()}

    def pair_whole_recording(self, first_row: int) -> Pairs:
        """Return a pair for every sample, if the recording is the part of the file that starts at `first_row`.

        That part may have unique rows that the recording lacks, since they were other files' samples. The more keys
        the recording has, the more of them are allowed.
        """
        if len(self._keys) < self._size:
            return {}
        rows = range(first_row, min(first_row + self._size + 2 * (len(self._counts) - 1), self._row_count))
        own_rows = (row for row in rows if self._file.keys[row] in self._counts)
        pairs = {
            row: index
            for row, index in zip(own_rows, self._keys, strict=False)
            if self._file.keys[row] == self._keys[index]
        }
        other_keys = [self._file.keys[row] for row in range(first_row, max(pairs, default=0)) if row not in pairs]
        return pairs if len(pairs) == self._size and len(set(other_keys)) == len(other_keys) else {}

    @staticmethod
    def pair_consecutive_recordings(alignments: Sequence["Alignment"]) -> dict[int, Pairs]:
        """Return pairs by index in `alignments`, if the file is a part or a continuation of several in succession."""
        file, starts = alignments[0]._file, list(accumulate((item._size for item in alignments), initial=0))
        min_bits, bits = MIN_EVIDENCE_BITS + math.log2(starts[-1]), file.cumulative_bits
        sizes = {start: item._size for start, item in zip(starts, alignments, strict=False)}
        length = stop = 0
        matches = []
        for start, item in zip(starts, alignments, strict=False):
            for position, key in item._keys.items():
                length, stop = file.measure_prefix([key], length * (start + position == stop)), start + position + 1
                is_spanning = length > position + 1 and (length == len(file.keys) or position + 1 == item._size)
                # A whole recording at the start proves nothing about the rows after it, which may be its growth.
                if is_spanning and bits[length] - bits[sizes.get(stop - length, 0)] >= min_bits:
                    matches.append((length, stop - length))
        length, first_position = max(matches, default=(0, 0))
        return {
            index: item._pair_diagonal(first_position - starts[index])
            for index, item in enumerate(alignments)
            if first_position < starts[index + 1] and starts[index] < first_position + length
        }

    def is_similar(self) -> bool:
        """Return whether the file may be a sorted, filtered or edited version, or the source of a thinned recording."""
        if 2 * self._shared_count <= max(self._row_count, self._size):
            return self._is_selected_from_file()
        overlap = min(self._row_count, self._size)
        equal_pair_count = sum(count * len(self._file.rows_by_key[key]) for key, count in self._counts.items())
        chance_difference_count = overlap * (1 - equal_pair_count / (self._row_count * self._size))
        return (
            # The counts of two keys often agree by chance.
            (self._shared_count == self._row_count == self._size and len(self._counts) > 2)
            or overlap - len(self._pair_diagonal(0)) <= min(chance_difference_count / 2, MAX_EDITED_FRACTION * overlap)
            or _is_subsequence(self._file.keys, self._keys.values())
            or (self._shared_count == self._size and _is_subsequence(self._keys.values(), self._file.keys))
        )

    def _is_selected_from_file(self) -> bool:
        """Return whether the recording is a selection of the file's rows that chance does not explain."""
        if self._shared_count < self._size or self._size * MAX_STRIDE < self._row_count:
            return False
        inverse = Alignment(FileKeys(list(self._keys.values())), dict(enumerate(self._file.keys)), self._row_count)
        return bool(inverse._pair_selected_rows())

    def _pair_runs(self) -> Pairs:
        """Pair the runs of equal rows that are too long for chance, if they make up most of the overlap."""
        positions, keys = self._list_separated_keys()
        hashes, bits, seeds = _convert_keys(keys), self._file.cumulative_bits, []
        min_bits = MIN_EVIDENCE_BITS + math.log2(self._row_count * self._size)
        for level in range(min(self._row_count, len(keys)).bit_length()):
            rows = self._file.find_windows(level, hashes)
            if not len(indices := np.flatnonzero(rows >= 0)):
                break
            window_bits = bits[rows[indices] + 2**level] - bits[rows[indices]]
            indices = indices[window_bits >= min_bits]
            seeds.append((rows[indices], indices))
            hashes = _join_windows(hashes, level)
        pairs: Pairs = {}
        free_keys = dict(self._keys)
        for rows, indices in reversed(seeds):
            for first_row, index in zip(rows.tolist(), indices.tolist(), strict=True):
                if first_row in pairs or positions[index] not in free_keys:
                    continue
                offset = positions[index] - first_row
                for direction in (range(first_row, self._row_count), range(first_row - 1, -1, -1)):
                    for row in direction:
                        if row in pairs or free_keys.get(row + offset) != self._file.keys[row]:
                            break
                        pairs[row] = row + offset
                        del free_keys[row + offset]
        pairs = pairs and self._drop_stray_runs(pairs, MOVED_EVIDENCE_FACTOR * min_bits)
        return pairs if pairs and 2 * len(pairs) > self._measure_overlap(pairs) else {}

    def _drop_stray_runs(self, pairs: Pairs, min_bits: float) -> Pairs:
        """Drop the pairs that cross the first one, if they hold under `min_bits` and lie among more unpaired rows."""
        (first_row, first_position), bits = next(iter(pairs.items())), self._file.cumulative_bits
        rows = {
            row
            for row, position in pairs.items()
            if (
                self.is_before(first_position, position)
                if row < first_row
                else self.is_before(position, first_position)
            )
        }
        is_moved = len(rows) > self._row_count - len(pairs) or not rows.isdisjoint((0, self._row_count - 1))
        if is_moved or sum(bits[row + 1] - bits[row] for row in rows) >= min_bits:
            return pairs
        return {row: position for row, position in pairs.items() if row not in rows}

    def _pair_continuation(self) -> Pairs:
        """Pair the rows if the file starts with the recording's end, as a rolling log does."""
        if self._size - 1 not in self._keys:
            return {}
        length = self._file.measure_prefix(self._list_separated_keys()[1][:-1])
        is_proved = self._file.cumulative_bits[length] >= MIN_EVIDENCE_BITS + math.log2(self._size)
        return self._pair_diagonal(self._size - length) if is_proved else {}

    def _pair_edited_rows(self) -> Pairs:
        """Pair the rows by position, if the equal ones hold more information than a list of the others would."""
        pairs, overlap, bits = self._pair_diagonal(0), min(self._row_count, self._size), self._file.cumulative_bits
        if 2 * len(pairs) <= overlap:
            return {}
        equal_bits = sum(bits[row + 1] - bits[row] for row in pairs if row == 0 or row - 1 in pairs)
        return pairs if equal_bits - _compute_choice_bits(len(pairs), overlap) >= MIN_EVIDENCE_BITS else {}

    def _pair_overlap(self) -> Pairs:
        """Pair the rows if one sequence starts with a unique row of the other, and they are equal from there."""
        for row, position in self.unique_pairs.items():
            if 0 in (row, position):
                pairs = self._pair_diagonal(position - row)
                if len(pairs) == self._measure_overlap(pairs):
                    return pairs
        return {}

    def _pair_selected_rows(self) -> Pairs:
        """Pair all rows if they are samples in order, and hold more information than the choice of those samples."""
        bits = self._file.cumulative_bits[-1] - MIN_EVIDENCE_BITS
        if self._shared_count < self._row_count or bits < 0:
            return {}
        if len(indices := _embed_keys(self._file.keys, self._keys.values())) < self._row_count:
            return {}
        if bits >= math.log2(self._size * MAX_STRIDE) and (pairs := self._pair_thinned_rows()):
            return pairs
        positions = list(self._keys)
        is_proved = bits >= _compute_choice_bits(self._row_count, len(positions)) + math.log2(self._size)
        return {row: positions[index] for row, index in enumerate(indices)} if is_proved else {}

    def _pair_thinned_rows(self) -> Pairs:
        """Pair all rows if they are every n-th sample of a part of the recording."""
        keys, file_bytes = np.zeros(self._size + 2 * MAX_STRIDE, np.int64), _convert_keys(self._file.keys).tobytes()
        keys[list(self._keys)] = list(self._keys.values())
        for stride in range(2, MAX_STRIDE + 1):
            length = self._size // stride + 2  # Each phase ends with the key 0.
            index = keys[: length * stride].reshape(length, stride).T.tobytes().find(file_bytes)
            if index >= 0:
                phase, start = divmod(index // 8, length)
                return {row: phase + (start + row) * stride for row in range(self._row_count)}
        return {}

    def _pair_diagonal(self, offset: int) -> Pairs:
        """Pair each row with the sample `offset` positions after it, where the two are equal."""
        return {
            position - offset: position
            for position, key in self._keys.items()
            if 0 <= position - offset < self._row_count and self._file.keys[position - offset] == key
        }

    def _measure_overlap(self, pairs: Pairs) -> int:
        """Return the number of rows that the file and the recording both span, if `pairs` aligns them."""
        row_bounds = 0, min(pairs), max(pairs), self._row_count
        position_bounds = 0, min(pairs.values()), max(pairs.values()), self._size
        return int(np.minimum(np.diff(row_bounds), np.diff(position_bounds)).sum())

    def _list_separated_keys(self) -> tuple[list[int], list[int]]:
        """Return the positions and their keys, with the key 0 in each gap."""
        positions = sorted({*self._keys, *(position + 1 for position in self._keys)})
        return positions, [self._keys.get(position, 0) for position in positions]


def _convert_keys(keys: Sequence[int]) -> NDArray[np.uint64]:
    return np.array(keys, np.int64).view(np.uint64)


def _join_windows(hashes: NDArray[np.uint64], level: int) -> NDArray[np.uint64]:
    """Return the hashes of all windows of twice the length, from those of 2**`level` rows."""
    mixed = hashes[: -(2**level)] * _HASH_MULTIPLIER
    joined: NDArray[np.uint64] = (mixed ^ (mixed >> np.uint64(29 + level % 7))) * _HASH_MULTIPLIER + hashes[2**level :]
    return joined


def _compute_choice_bits(chosen_count: int, total_count: int) -> float:
    """Return an upper bound on the information in a choice of `chosen_count` of `total_count` items."""
    return sum(count * math.log2(total_count / count) for count in (chosen_count, total_count - chosen_count) if count)


def _list_runs(keys: Iterable[int]) -> list[tuple[int, int]]:
    """Return the key and the length of each run of equal `keys`."""
    return [(key, len(list(run))) for key, run in groupby(keys)]


def _embed_keys(keys: Iterable[int], other_keys: Iterable[int]) -> list[int]:
    """Return the earliest ascending indices in `other_keys` of the longest prefix of `keys` that has any."""
    remaining_keys, indices = enumerate(other_keys), []
    for key in keys:
        if (index := next((index for index, other in remaining_keys if other == key), None)) is None:
            break
        indices.append(index)
    return indices


def _is_subsequence(keys: Collection[int], other_keys: Iterable[int]) -> bool:
    return len(_embed_keys(keys, other_keys)) == len(keys)
