"""Sample arrays from a CSV file."""

import logging
import re
import statistics
from collections.abc import Mapping, Sequence
from functools import cache
from itertools import takewhile
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.csv_tables import COMMENT_PREFIX, CsvTable, Row, read_csv_table
from sheafmesh.runtime.samples.files.cells import CellParser
from sheafmesh.runtime.samples.files.columns import ArraySpecification, ColumnKind, ColumnType
from sheafmesh.runtime.samples.files.summaries import find_ambiguous_labels, find_summary_labels
from sheafmesh.tasks.labels import BOOLEAN_WORDS, MISSING_WORDS

logger = logging.getLogger(__name__)

_NUMBER = re.compile(r"[-+.,:/0-9eE]+")
_NUMBER_START = re.compile(r"\W*\d")
_MISSING_NUMBERS = MISSING_WORDS - {"none"}  # That is as often one of several names.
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
    rows = _select_sample_rows(table, types)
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


def _select_sample_rows(table: CsvTable, types: Mapping[int, ColumnType]) -> list[Row]:
    """Return the rows without units, totals and footers, or raise if one is incomplete. `types` is by column index."""
    rows, skipped_rows = list(table.rows), []
    if rows and _is_unit_row(rows[0][1], types):
        skipped_rows.append(rows.pop(0))
    summary_labels = find_summary_labels(rows, types) | find_summary_labels(rows[::-1], types)
    while rows and (_is_footer(rows[-1][1]) or rows[-1][0] in summary_labels):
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
    # Between spaces an empty cell leaves no trace, so any absent cell may have shifted the others.
    headings = [heading for heading in table.headings if heading] if table.delimiter == " " else table.headings
    usual_count = max(statistics.multimode(len(cells) for _, cells in rows))
    used_count = max(index for index, heading in enumerate(headings) if heading) + 1
    # Rows may omit ignored notes at their end if most do. An omitted number may have moved to the column before it.
    has_optional_number = any(_NUMBER.fullmatch(cell) for _, cells in rows for cell in cells[usual_count:])
    if table.delimiter != " " and not has_optional_number:
        used_count = max(min(usual_count, used_count), max(types, default=0) + 1)
    line_number, cells = rows[-1]
    is_open = not table.is_terminated and rows[-1] is table.rows[-1]
    if is_open and (len(cells) < used_count or not _is_last_cell_complete(rows, types)):
        raise InputError(
            f"line {line_number} has no line end, so its last cell {cells[-1]!r:.80} may be incomplete; add a "
            "line end if the file is complete, or pass ingest --growing to skip that line"
        )
    # Where last cells are empty, an empty surplus cell may have been shifted there.
    has_empty_end = any(len(cells) == usual_count and not cells[-1] for _, cells in rows)
    for line_number, cells in rows:
        if len(cells) > len(headings) and (any(cells[len(headings) :]) or (has_empty_end and len(cells) > usual_count)):
            raise InputError(f"line {line_number}: more cells than headings, at {cells[len(headings) :]!s:.80}")
        # Where rows end in a delimiter, one that has lost a cell still has as many as there are headings.
        if len(cells) < used_count or (len(cells) < usual_count and not cells[used_count - 1]):
            raise InputError(f"line {line_number}: {len(cells)} cells for {len(headings)} headings: {cells!s:.80}")
    _check_long_rows(rows, usual_count, len(headings))
    return rows


def _check_long_rows(rows: Sequence[Row], usual_count: int, heading_count: int) -> None:
    """Raise if a row has more than `usual_count` cells, and its last one fits only the column before its own."""

    def classify_cell(cell: str) -> str:
        return "0" if _NUMBER_START.match(cell) and _NUMBER.fullmatch(cell) else cell

    @cache
    def list_usual_values(index: int) -> set[str]:
        return {classify_cell(cells[index]) for _, cells in rows if index < len(cells) == usual_count}

    def has_displaced_number(cells: Sequence[str]) -> bool:
        """Return whether one of the last columns of texts has a number. Ids never recur, so only that shows a shift."""
        indices = takewhile(
            lambda index: list_usual_values(index).isdisjoint(("0", cells[index] or "0")), reversed(range(len(cells)))
        )
        return any(
            classify_cell(cells[index]) == "0"
            and any(value.lower() not in _MISSING_NUMBERS for value in list_usual_values(index))
            for index in indices
        )

    for line_number, cells in rows:
        if len(cells) > usual_count and (index := min(len(cells), heading_count) - 1):
            value = classify_cell(cells[index])
            is_shifted = value in list_usual_values(index - 1) or has_displaced_number(cells[:index])
            if value and is_shifted and value not in list_usual_values(index):
                raise InputError(
                    f"line {line_number}: more cells than most rows, and {cells[index]!r:.80} fits the column before "
                    "its own; remove the extra delimiter"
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


def _is_unit_row(cells: Sequence[str], types: Mapping[int, ColumnType]) -> bool:
    """Return whether a row has no number in any column that is read, and a word for a reading or only dashes."""
    words = {index: cells[index].casefold() for index in types if index < len(cells)}
    has_word = any(
        types[index].kind is ColumnKind.READING and word not in MISSING_WORDS | {*BOOLEAN_WORDS, "[]", "inf", "-inf"}
        for index, word in words.items()
    )
    return not any(map(_NUMBER_START.match, words.values())) and (has_word or {*words.values()} <= {"", "-"})


def _is_footer(cells: Sequence[str]) -> bool:
    """Return whether a row is a line of text, and not a row with another delimiter."""
    return len(cells) == 1 and not _NUMBER_START.match(cells[0]) and not _DELIMITED_NUMBER.search(cells[0])
