"""Decides whether a file without ids is a version of an earlier recording, and pairs its rows with the samples.

Both are sequences of keys, which are equal for equal rows. Equal rows prove nothing if rows recur, as those of a
discrete sensor do. So a version, which may be grown, trimmed or edited, needs agreement that chance does not explain.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import accumulate, pairwise

import numpy as np
from numpy.typing import NDArray

# Independent sequences agree to this extent once in 65,536 comparisons.
MIN_EVIDENCE_BITS = 16
# Among independent rows of which a tenth or more recur, each shared key that recurs comes with a few that do not.
MAX_CHANCE_RATIO = 4
# Without proof, a file may still be an edited version if at most this fraction of its rows differs.
MAX_EDITED_FRACTION = 0.1
# A key with fewer separate runs may be one held or copied reading, and one with a smaller share a revisited position.
MIN_STATE_RUN_COUNT = 3
MIN_STATE_SHARE = 1 / 64
# A sensor that changes rarely may have this many states with few runs.
MAX_SLOW_STATE_COUNT = 16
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

    def measure_prefix(self, keys: Iterable[int]) -> int:
        """Return the length of the file's longest prefix with which `keys` ends."""
        length = 0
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
    """Compares a file with a recording of `size` samples. `keys` has, by position, at least those that it shares."""

    def __init__(self, file: FileKeys, keys: dict[int, int], size: int) -> None:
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
        return self.unique_pairs if is_reordered else {}, 0

    def pair_whole_file(self) -> Pairs:
        """Return a pair for every row, if the file is a contiguous part of the recording."""
        if self._shared_count < self._row_count:
            return {}
        positions, keys = self._list_separated_keys()
        index = _convert_keys(keys).tobytes().find(_convert_keys(self._file.keys).tobytes())
        return {} if index < 0 else self._pair_diagonal(positions[index // 8])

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

    def is_similar(self) -> bool:
        """Return whether the file may be a sorted, filtered or edited version, without proof."""
        if 2 * self._shared_count <= max(self._row_count, self._size):
            return False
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

    def _pair_runs(self) -> Pairs:
        """Pair the runs of equal rows that are too long for chance, if they make up most of the overlap."""
        positions, keys = self._list_separated_keys()
        hashes, bits, seeds = _convert_keys(keys), self._file.cumulative_bits, []
        for level in range(min(self._row_count, len(keys)).bit_length()):
            rows = self._file.find_windows(level, hashes)
            if not len(indices := np.flatnonzero(rows >= 0)):
                break
            window_bits = bits[rows[indices] + 2**level] - bits[rows[indices]]
            indices = indices[window_bits >= MIN_EVIDENCE_BITS + math.log2(self._row_count * self._size)]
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
        return pairs if pairs and 2 * len(pairs) > self._measure_overlap(pairs) else {}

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
        list_bits = sum(count * math.log2(overlap / count) for count in (len(pairs), overlap - len(pairs)) if count)
        return pairs if equal_bits - list_bits >= MIN_EVIDENCE_BITS else {}

    def _pair_overlap(self) -> Pairs:
        """Pair the rows if one sequence starts with a unique row of the other, and they are equal from there."""
        for row, position in self.unique_pairs.items():
            if 0 in (row, position):
                pairs = self._pair_diagonal(position - row)
                if len(pairs) == self._measure_overlap(pairs):
                    return pairs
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


def _is_subsequence(keys: Iterable[int], other_keys: Iterable[int]) -> bool:
    remaining_keys = iter(other_keys)
    return all(key in remaining_keys for key in keys)
