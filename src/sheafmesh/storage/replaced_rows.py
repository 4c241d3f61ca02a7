"""Tells new rows that replace a removed part of a file from a thinned, edited or reordered copy of that part.

The rows and the samples start next to an aligned pair, and run away from it. Each explanation of the first n rows is
scored by its log-likelihood ratio, in bits, against rows that are independent of the samples.
The key 0 stands for any that only the file or only the recording has.
"""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# The comparison takes time in proportion to the product of the two.
MAX_COMPARED_ROW_COUNT = 256
MAX_COMPARED_SAMPLE_COUNT = 2048
CUT_BITS = 8  # The cost of the explanation that the remaining samples were removed, and the remaining rows are new.
MARGIN_BITS = 4  # Scores that differ by less do not tell two explanations apart.
_RARE_FRACTION = 0.03  # Of the rows that have a second kind of change.

_Bits = NDArray[np.float64]


class _Change(NamedTuple):
    """A model of a changed copy, by the fractions of samples that it removes and of rows that it edits or inserts."""

    removed_fraction: float = 0.001
    edited_fraction: float = 0.001
    inserted_fraction: float = 0.001
    cost_bits: float = CUT_BITS + MARGIN_BITS


_CHANGES = (
    _Change(removed_fraction=_RARE_FRACTION, edited_fraction=0.1, cost_bits=0),
    _Change(edited_fraction=0.5),
    _Change(inserted_fraction=0.3),
    _Change(removed_fraction=0.4, edited_fraction=_RARE_FRACTION),
    _Change(removed_fraction=0.75),
)


class NewRows(NamedTuple):
    """With `is_replacement`, the rows at `indices` may replace samples. Otherwise they follow a copy of all samples."""

    indices: set[int]
    is_replacement: bool


def find_new_rows(keys: Sequence[int], sample_keys: Sequence[int], transition_bits: _Bits) -> NewRows:
    """Return the rows that copy no sample. `transition_bits` is each row's information, given its predecessor."""
    counts = Counter([*keys, *sample_keys])
    key_bits = np.log2([counts.total() / counts[key] for key in keys])
    bits = min(key_bits, transition_bits, key=np.sum)
    if _is_reordered(keys, sample_keys, bits) or _is_renamed(keys, sample_keys):
        return NewRows(set(), False)
    copied_count, is_replacement = _measure_copy(keys[:MAX_COMPARED_ROW_COUNT], sample_keys, bits)
    if copied_count == MAX_COMPARED_ROW_COUNT:
        return NewRows(set(), False)
    if key_bits[: (filtered_count := _measure_filtered_copy(keys, sample_keys))].sum() >= CUT_BITS:
        copied_count = max(copied_count, filtered_count)
    indices = set(range(copied_count, len(keys))) - _find_unedited_rows(keys, sample_keys, bits)
    indices -= {len(keys) - 1 - index for index in _find_unedited_rows(keys[::-1], sample_keys[::-1], bits[::-1])}
    return NewRows(indices, is_replacement)


def _is_reordered(keys: Sequence[int], sample_keys: Sequence[int], bits: _Bits) -> bool:
    """Return whether `keys` are sorted, or start with draws from `sample_keys` without replacement."""
    counts, score = Counter(filter(None, sample_keys)), 0.0
    if _is_sorted(keys) and (not _is_sorted(sample_keys) or Counter(keys) <= counts or counts <= Counter(keys)):
        return True
    if Counter(keys[: len(sample_keys)]) == counts:
        return True
    for key, row_bits, remaining_count in zip(keys, bits, range(len(sample_keys), 0, -1), strict=False):
        score += math.log2((1 - _RARE_FRACTION) * counts[key] / remaining_count * 2**row_bits + _RARE_FRACTION)
        counts[key] = max(counts[key] - 1, 0)
    return score >= MARGIN_BITS


def _is_sorted(keys: Sequence[int]) -> bool:
    """Return whether equal `keys` are consecutive, other than 0."""
    runs = [key for key, _ in groupby(keys) if key]
    return len(runs) == len(set(runs))


def _is_renamed(keys: Sequence[int], sample_keys: Sequence[int]) -> bool:
    """Return whether samples recur, and equal ones have equal rows at their indices, as after an edit of a class."""
    runs = [pair for pair, _ in groupby(zip(sample_keys, keys, strict=False))]
    return len(set(runs)) == len(dict(runs)) < len(runs)


def _measure_copy(keys: Sequence[int], sample_keys: Sequence[int], bits: _Bits) -> tuple[int, bool]:
    """Return how many of the first `keys` are a changed copy, and whether the later rows may replace samples."""
    samples = np.array(sample_keys[:MAX_COMPARED_SAMPLE_COUNT])
    cut_scores, end_scores = np.max([_score_prefixes(keys, samples, bits, change) for change in _CHANGES], axis=0)
    cut_scores = np.r_[0, cut_scores - MARGIN_BITS] - CUT_BITS
    end_scores = np.maximum(end_scores, _score_prefixes(keys, samples, bits, _CHANGES[0], len(samples) // 2)[1])
    if cut_scores.max() > end_scores.max():
        return int(cut_scores.argmax()), True
    min_score = end_scores.max() - MARGIN_BITS
    return int(np.flatnonzero(end_scores >= min_score)[-1]) + 1, bool(cut_scores.max() > min_score)


def _score_prefixes(
    keys: Sequence[int], samples: NDArray[np.int64], bits: _Bits, change: _Change, max_block_length: int = 0
) -> _Bits:
    """Return the scores of each prefix of `keys` as a copy of the first `samples`, and as one that ends with either.

    This is the forward algorithm of a hidden Markov model, whose state is the number of consumed samples.
    The copy may follow a removed block of up to `max_block_length` samples.
    """
    removed_fraction, edited_fraction, inserted_fraction, cost_bits = change
    skip_bits = np.arange(len(samples) + 1) * math.log2(removed_fraction)
    copy_bits = math.log2((1 - removed_fraction) * (1 - inserted_fraction))
    scores = np.r_[0, np.full(len(samples), -np.inf)]
    block_bits = np.where(np.arange(len(scores)) <= max_block_length, -math.log2(len(scores)), -np.inf)
    skipped_scores, cut_scores, end_scores = np.maximum(skip_bits, block_bits), [], []
    for key, row_bits in zip(keys, bits, strict=False):
        ratios = (samples == key) * (1 - edited_fraction) * 2**row_bits + edited_fraction
        scores += math.log2(inserted_fraction)
        scores[1:] = np.logaddexp2(scores[1:], skipped_scores[:-1] + copy_bits + np.log2(ratios))
        skipped_scores = np.logaddexp2.accumulate(scores - skip_bits) + skip_bits
        cut_scores.append(np.logaddexp2.reduce(scores))
        end_scores.append(skipped_scores[-1])
    return np.array([cut_scores, [*end_scores[:-1], cut_scores[-1]]], np.float64) - cost_bits


def _measure_filtered_copy(keys: Sequence[int], sample_keys: Sequence[int]) -> int:
    """Return the length of the prefix of `keys` that is all samples with some keys, in order."""
    is_retained: dict[int, bool] = {}
    length = 0
    for key in sample_keys:
        is_equal = length < len(keys) and keys[length] == key
        if is_retained.setdefault(key, is_equal) and not is_equal:
            return 0
        length += is_retained[key]
    return length


def _find_unedited_rows(keys: Sequence[int], sample_keys: Sequence[int], bits: _Bits) -> set[int]:
    """Return the runs of rows that equal the sample of their own index beyond chance, as after a block of edits."""
    overlap, indices = min(len(keys), len(sample_keys)), set[int]()
    for is_equal, group in groupby(range(overlap), lambda index: keys[index] == sample_keys[index]):
        run = list(group)
        is_last = run[-1] == overlap - 1
        if is_equal and bits[run].sum() >= (MARGIN_BITS if is_last else CUT_BITS + math.log2(overlap)):
            indices.update(run)
    return indices
