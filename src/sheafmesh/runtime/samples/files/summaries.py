"""Recognises the rows of a table that summarise others, by their label and their values."""

import re
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from decimal import Decimal, InvalidOperation
from functools import partial
from typing import Any

import numpy as np

from sheafmesh.runtime.samples.csv_tables import Row
from sheafmesh.runtime.samples.files.columns import ColumnKind, ColumnType

# As a row's first cell, these make it ambiguous unless its values are that statistic.
_SUMMARY_WORDS = frozenset(("total", "totals", "subtotal", "grand total", "sum", "average", "mean"))
_STATISTICS: Mapping[str, Callable[[Any], Any]] = {
    **dict.fromkeys(("total", "totals", "subtotal", "sub-total", "sum"), np.sum),
    **dict.fromkeys(("average", "avg", "mean"), np.mean),
    **dict.fromkeys(("min", "minimum"), np.min),
    **dict.fromkeys(("max", "maximum"), np.max),
    **dict.fromkeys(("std", "stdev", "stddev"), lambda values: np.std(values, ddof=len(values) > 1)),
    **{f"{percent}%": partial(np.percentile, q=percent) for percent in (25, 50, 75)},
    "median": np.median,
    "count": len,
}
_NAME = "|".join(_STATISTICS)
_LABEL = re.compile(rf"(?:.+ )?({_NAME})[.:]?\Z|({_NAME}):? .+")


def find_summary_labels(rows: Sequence[Row], types: Mapping[int, ColumnType]) -> dict[int, str]:
    """Return the label of each summary, by line number. `types` is by column index.

    A text such as `north Total` or `Max` is a label only if each of its rows holds that statistic of the rows above.
    """
    classes = _collect_class_names(types)
    value_indices = {index for index, item in types.items() if item.kind is not ColumnKind.ID and not item.classes}
    labels: dict[int, str] = {}
    verdicts: defaultdict[str, list[bool]] = defaultdict(list)
    samples: list[list[str]] = []
    group_start = group_stop = 0
    for line_number, cells in rows:
        texts = (cell for index, cell in enumerate(cells) if not index or index not in value_indices)
        label = next((text for text in texts if _LABEL.fullmatch(text.casefold())), "")
        if label and label.casefold() not in classes and all(verdicts[label][-1:]):
            if group_stop < len(samples):
                group_start, group_stop = group_stop, len(samples)
            labels[line_number] = label
            verdicts[label].append(
                any(_holds_statistic(cells, label, group, types) for group in (samples[group_start:], samples))
            )
        else:
            samples.append(cells)
    return {line_number: label for line_number, label in labels.items() if verdicts[label][-1]}


def may_all_be_samples(rows: Sequence[Row], line_numbers: Collection[int], types: Mapping[int, ColumnType]) -> bool:
    """Return whether each summary at `line_numbers` has the values of a sample, so that it may be one with a note.

    At a stop, each row equals the mean and the maximum of the rows above.
    """
    indices = [index for index, item in types.items() if item.kind is not ColumnKind.ID]

    def read_values(cells: list[str]) -> tuple[object, ...]:
        return tuple(tuple(_parse_numbers([cells], index) or cells[index : index + 1]) for index in indices)

    summaries = {line_number: read_values(cells) for line_number, cells in rows if line_number in line_numbers}
    if not summaries:
        return False
    samples = {read_values(cells) for line_number, cells in rows if line_number not in summaries}
    return samples.issuperset(summaries.values())


def find_ambiguous_labels(rows: Sequence[Row], types: Mapping[int, ColumnType]) -> dict[int, str]:
    """Return, by line number, each first cell that names a summary, whatever the values of its row are."""
    words = _SUMMARY_WORDS - _collect_class_names(types)
    return {line_number: cells[0] for line_number, cells in rows if cells[0].casefold().rstrip(":") in words}


def _collect_class_names(types: Mapping[int, ColumnType]) -> set[str]:
    return {name.casefold() for column_type in types.values() for name in column_type.classes}


def _holds_statistic(cells: list[str], label: str, group: list[list[str]], types: Mapping[int, ColumnType]) -> bool:
    """Return whether the readings in `cells`, or else its labels, are the statistic `label` of the rows `group`."""
    compute_statistic = _STATISTICS["".join(_LABEL.findall(label.casefold())[0])]
    for kind in (ColumnKind.READING, ColumnKind.LABEL):
        matches = []
        for index in (index for index, item in types.items() if item.kind is kind):
            for number in _parse_numbers([cells], index):
                values = np.array(_parse_numbers(group, index), float)
                last_digit = 10.0 ** int(number.as_tuple().exponent)
                matches.append(len(values) and np.isclose(compute_statistic(values), float(number), 1e-9, last_digit))
        if matches:
            return all(matches)
    return False


def _parse_numbers(rows: Sequence[Sequence[str]], index: int) -> list[Decimal]:
    numbers = []
    for cells in rows:
        with suppress(IndexError, InvalidOperation):
            numbers.append(Decimal(cells[index].replace(",", ".")))
    return [number for number in numbers if number.is_finite() and number.adjusted() < 300]
