"""Sample arrays from a CSV file."""

import logging
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.csv_tables import COMMENT_PREFIX, CsvTable, Row, read_csv_table
from sheafmesh.runtime.samples.files.cells import CellParser
from sheafmesh.runtime.samples.files.columns import ArraySpecification, ColumnKind, ColumnType
from sheafmesh.runtime.samples.files.summaries import (
    find_ambiguous_labels,
    find_summary_labels,
    may_all_be_samples,
)
from sheafmesh.tasks.labels import BOOLEAN_WORDS, MISSING_WORDS

logger = logging.getLogger(__name__)

_NUMBER_START = re.compile(r"\W*\d")
_THOUSANDS_POINT = re.compile(r"[-+]?[1-9][0-9]{0,2}\.[0-9]{3}")
_DELIMITED_NUMBER = re.compile(r"[,;\t|]\s*[-+.]?\d")


def read_csv_arrays(path: Path, specification: ArraySpecification) -> dict[str, NDArray[Any]]:
    """Return the node's arrays that the table has. An empty cell is NaN."""
    names = ", ".join(name for name in specification.types if name != "id")
    table = read_csv_table(
        path,
        lambda cells: sum(map(specification.is_known_heading, cells)) >= 2,
        f"of a sensor and a task ({names}), as NAME or NAME_0, NAME_1, ...; --columns maps other headings",
        specification.is_growing,
    )
    groups = specification.group_headings(table.headings)
    indices = {heading: index for index, heading in enumerate(table.headings)}
    types = {indices[heading]: specification.types[name] for name, group in groups.items() for heading in group}
    _check_titles(table, types)
    rows = _select_sample_rows(table, types, specification.is_continuation)
    parser, arrays = CellParser([line_number for line_number, _ in rows]), {}
    for name, group in groups.items():
        column_type, is_only = specification.types[name], len(group) == 1
        cells = ((heading, [row[indices[heading]] for _, row in rows]) for heading in group)
        columns = [parser.parse_column(heading, column, column_type, is_only) for heading, column in cells]
        arrays[name] = specification.join_columns(name, group, columns)
    parser.check_decimal_separator()
    if table.delimiter == ";":
        _check_decimal_points(rows, [index for index in types if types[index].kind is not ColumnKind.ID])
    return arrays


def _check_decimal_points(rows: Sequence[Row], indices: Sequence[int]) -> None:
    """Raise if each point may separate thousands, as it does where spreadsheets write semicolons."""
    message = None
    for line_number, cell in ((line, cells[index]) for line, cells in rows for index in indices if "." in cells[index]):
        if not _THOUSANDS_POINT.fullmatch(cell):
            return
        message = message or f"line {line_number}: {cell!r} may have a decimal or a thousands separator"
    if message:
        raise InputError(f"{message}; save the file with commas between cells and without thousands separators")


def _check_titles(table: CsvTable, types: Mapping[int, ColumnType]) -> None:
    """Raise for a sample above the header, as in the tail of a log whose writer repeats its header."""
    reading_indices = [index for index, item in types.items() if item.kind is ColumnKind.READING]
    label_indices = [index for index, item in types.items() if item.kind is ColumnKind.LABEL]
    for line_number, cells in table.titles:
        if len(cells) != len(table.headings) or cells[0].startswith(COMMENT_PREFIX):
            continue
        readings = [cells[index] for index in reading_indices if cells[index]]
        if readings and all(map(_NUMBER_START.match, readings)) and any(cells[index] for index in label_indices):
            raise InputError(
                f"line {line_number} is above the header, but has the cells of a sample: {cells!s:.80}; start the "
                "file with its header, or remove that line"
            )


def _select_sample_rows(table: CsvTable, types: Mapping[int, ColumnType], is_continuation: bool) -> list[Row]:
    """Return the rows without units, totals and footers, or raise if one is incomplete. `types` is by column index."""
    rows, skipped_rows = list(table.rows), []
    if rows and _is_unit_row(rows[0][1], types, is_continuation):
        skipped_rows.append(rows.pop(0))
        if rows and _is_index_name_row(rows[0][1], table.headings):
            skipped_rows.append(rows.pop(0))
    summary_labels = find_summary_labels(rows, types) | find_summary_labels(rows[::-1], types)
    totals = set() if may_all_be_samples(rows, summary_labels, types) else set(summary_labels)
    while rows and (_is_footer(rows[-1][1]) or rows[-1][0] in totals):
        summary_labels.pop(rows[-1][0], None)
        skipped_rows.append(rows.pop())
    for line_number, label in (summary_labels | find_ambiguous_labels(rows, types)).items():
        verb = "starts with" if next(filter(None, dict(rows)[line_number])) == label else "has the cell"
        raise InputError(
            f"line {line_number} {verb} {label!r:.80}, so it may be a sample or a summary of other "
            "rows; remove the summaries, or change that cell"
        )
    skipped_rows += _list_commented_rows(table, types)
    if skipped_rows:
        logger.warning("note: ignored, as units, totals, footers or comments: lines %.200s", sorted(dict(skipped_rows)))
    if not rows:
        raise InputError("there are no rows below the header")
    heading_count = len(table.headings)
    named_count = max(index for index, heading in enumerate(table.headings) if heading) + 1
    if table.delimiter == " ":  # Spaces at the end of a line give an empty cell.
        rows = [(line_number, cells if cells[-1] else cells[:-1]) for line_number, cells in rows]
    if table.delimiter == " " or all(len(cells) == named_count for _, cells in rows):
        heading_count = named_count
    line_number, cells = rows[-1]
    is_open = not table.is_terminated and line_number == table.rows[-1][0]
    if is_open and (len(cells) < heading_count or not _is_last_cell_complete(rows, types)):
        raise InputError(
            f"line {line_number} has no line end, so its last cell {cells[-1]!r:.80} may be incomplete; add a "
            "line end if the file is complete, or pass ingest --growing to skip that line"
        )
    _check_cell_counts(rows, heading_count)
    return rows


def _check_cell_counts(rows: Sequence[Row], heading_count: int) -> None:
    """Raise for a ragged row, whose cells do not show which of them is surplus or absent."""
    for line_number, cells in rows:
        if len(cells) > heading_count:
            raise InputError(
                f"line {line_number}: more cells than headings, at {cells[heading_count:]!s:.80}; quote a cell that "
                "contains the delimiter, and give the header as many delimiters as the rows"
            )
        if len(cells) < heading_count:
            raise InputError(
                f"line {line_number}: {len(cells)} cells for {heading_count} headings: {cells!s:.80}; "
                "write an absent value as an empty cell"
            )


def _list_commented_rows(table: CsvTable, types: Mapping[int, ColumnType]) -> list[Row]:
    """Return the comments that have a cell for each heading, or raise if the `#` of one may be a number sign."""
    rows = [row for row in table.comments if len(row[1]) == len(table.headings)]
    for line_number, cells in rows:
        if 0 not in types and cells[0].removeprefix(COMMENT_PREFIX).isdecimal():
            raise InputError(
                f"line {line_number} starts with {cells[0]!r:.80}, so it may be a sample or a comment; "
                "remove the line or its #"
            )
    return rows


def _is_last_cell_complete(rows: Sequence[Row], types: Mapping[int, ColumnType]) -> bool:
    """Return whether the last cell is ignored, or is a valid label that starts no other label or cell of its column."""
    cells = rows[-1][1]
    if (column_type := types.get(len(cells) - 1)) is None:
        return True
    labels, cell = {*BOOLEAN_WORDS, *map(str.casefold, column_type.classes)}, cells[-1].casefold()
    if column_type.horizons_seconds:
        labels |= {"0", "1"}
    elif column_type.kind is ColumnKind.LABEL and sum(other is column_type for other in types.values()) == 1:
        labels |= {str(index) for index in range(column_type.row_shape[0]) if column_type.row_shape != (1,)}
    spellings = labels | {text.casefold() for _, row in rows for text in row[len(cells) - 1 : len(cells)]}
    return cell.endswith("]") or (cell in labels and sum(text.startswith(cell) for text in spellings) == 1)


def _is_unit_row(cells: Sequence[str], types: Mapping[int, ColumnType], is_continuation: bool) -> bool:
    """Return whether a row has no number in any column that is read, and a word for a reading or only dashes.

    A row without any value counted as a sample while it was further down, so a log that has lost rows keeps it.
    """
    words = {index: cells[index].casefold() for index in types if index < len(cells)}
    has_word = any(
        types[index].kind is ColumnKind.READING and word not in MISSING_WORDS | {*BOOLEAN_WORDS, "[]", "inf", "-inf"}
        for index, word in words.items()
    )
    if is_continuation and not any(words.values()):
        return False
    return not any(map(_NUMBER_START.match, words.values())) and (has_word or {*words.values()} <= {"", "-"})


def _is_index_name_row(cells: Sequence[str], headings: Sequence[str]) -> bool:
    """Return whether a row has only text without digits, before the first heading, as pandas' third header has."""
    index_count = next(index for index, heading in enumerate(headings) if heading)
    return not any(cells[index_count:]) and not re.search("[0-9]", "".join(cells))


def _is_footer(cells: Sequence[str]) -> bool:
    """Return whether a row is a line of text, and not a row with another delimiter."""
    return len(cells) == 1 and not _NUMBER_START.match(cells[0]) and not _DELIMITED_NUMBER.search(cells[0])
