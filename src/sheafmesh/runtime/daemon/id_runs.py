"""Describes many sample ids briefly, as runs of ascending numbers after a common prefix."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from statistics import median
from string import digits
from typing import NamedTuple

# Unordered ids ascend this often in a row with a probability of 1 / 16!.
MIN_RUN_LENGTH = 16
MAX_RUN_COUNT = 32
# A step above this multiple of the median ends a run, since later samples may take the ids that it leaves out.
MAX_STEP_RATIO = 8
_MAX_DIGIT_COUNT = 18  # The number must fit an SQLite integer.


class IdRun(NamedTuple):
    """The ids of `prefix` and a number from `first` to `last`."""

    prefix: str
    first: int
    last: int


def list_id_runs(sample_ids: Iterable[str]) -> list[IdRun]:
    """Return the longest runs of `sample_ids`, which are oldest first. Ids with other prefixes do not end a run."""
    open_runs: dict[str, list[int]] = {}
    runs: list[tuple[str, list[int]]] = []
    for sample_id in sample_ids:
        prefix = sample_id.rstrip(digits)
        if not 0 < len(sample_id) - len(prefix) <= _MAX_DIGIT_COUNT:
            continue
        number, numbers = int(sample_id[len(prefix) :]), open_runs.get(prefix)
        if numbers is None or number <= numbers[-1]:
            numbers = open_runs[prefix] = []
        numbers.append(number)
        if len(numbers) == MIN_RUN_LENGTH:
            runs.append((prefix, numbers))
    parts = [(prefix, part) for prefix, numbers in runs for part in _split_at_jumps(numbers)]
    longest = sorted(parts, key=lambda run: len(run[1]))[-MAX_RUN_COUNT:]
    return [IdRun(prefix, numbers[0], numbers[-1]) for prefix, numbers in longest]


def _split_at_jumps(numbers: list[int]) -> Iterator[list[int]]:
    steps = [later - earlier for earlier, later in pairwise(numbers)]
    max_step = MAX_STEP_RATIO * median(steps)
    starts = [index + 1 for index, step in enumerate(steps) if step > max_step]
    return (numbers[start:stop] for start, stop in pairwise([0, *starts, len(numbers)]))
