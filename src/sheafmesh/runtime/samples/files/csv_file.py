"""Sample arrays from a CSV file."""

import json
import re
import unicodedata
from collections.abc import Sequence
from itertools import zip_longest
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.arrays import stack_rows
from sheafmesh.runtime.samples.csv_tables import read_csv_table
from sheafmesh.runtime.samples.files.columns import ArraySpecification

_MISSING_WORDS = frozenset(("", "-", "na", "n/a", "#n/a", "nan", "none", "null"))
_TOTAL_WORDS = frozenset(("total", "totals", "grand total", "sum"))
_BOOLEAN_WORDS = {"true": 1.0, "yes": 1.0, "false": 0.0, "no": 0.0}
_DECIMAL_COMMA = re.compile(r"[-+]?[0-9]*,[0-9]+(e[-+]?[0-9]+)?")
_THOUSANDS_COMMA = re.compile(r"[-+]?[1-9][0-9]{0,2},[0-9]{3}")


def read_csv_arrays(path: Path, specification: ArraySpecification) -> dict[str, NDArray[Any]]:
    """Return the node's arrays that the table has. An empty cell is NaN."""
    names = ", ".join(name for name in specification.row_shapes if name != "id")
    headings, rows = read_csv_table(
        path,
        lambda cells: sum(map(specification.is_known_heading, cells)) >= 2,
        f"of a sensor and a task ({names}), as NAME or NAME_0, NAME_1, ...; --columns maps other headings",
    )
    rows = [row for row in rows if not _is_footer(row[1])]
    if not rows:
        raise InputError("there are no rows below the header")
    groups = specification.group_headings(headings)
    for line_number, cells in rows:
        if len(cells) > len(headings) and any(cells[len(headings) :]):
            raise InputError(f"line {line_number}: more cells than headings, at {cells[len(headings) :]!s:.80}")
    columns = dict(zip(headings, zip_longest(*(cells for _, cells in rows), fillvalue=""), strict=False))
    parser = _ColumnParser([line_number for line_number, _ in rows])
    arrays = {}
    for name, group in groups.items():
        cell_columns = [columns.get(heading, ("",) * len(rows)) for heading in group]
        if name == "id":
            values = [np.array(cells) for cells in cell_columns]
        else:
            values = [parser.parse_column(*column, len(group) == 1) for column in zip(group, cell_columns, strict=True)]
        arrays[name] = specification.join_columns(name, values)
    parser.check_decimal_separator()
    return arrays


def _is_footer(cells: Sequence[str]) -> bool:
    """Return whether a row is a spreadsheet's total, or a line of text without a delimiter."""
    return cells[0].casefold().rstrip(":") in _TOTAL_WORDS or (len(cells) == 1 and not cells[0][0].isdigit())


class _ColumnParser:
    """Parses columns of numbers, of JSON lists or of class names, and checks that commas in numbers are decimal."""

    def __init__(self, line_numbers: Sequence[int]) -> None:
        self._line_numbers = line_numbers
        self._first_comma_cell: str | None = None
        self._has_decimal_comma = self._has_decimal_point = False

    def parse_column(self, heading: str, cells: Sequence[str], allows_text: bool) -> NDArray[Any]:
        try:
            values = np.fromiter(map(float, cells), np.float64, len(cells))
            self._has_decimal_point = self._has_decimal_point or any("." in cell for cell in cells)
            return values
        except ValueError:
            parsed = [self._parse_cell(heading, index, cell) for index, cell in enumerate(cells)]
        text_indices = [index for index, value in enumerate(parsed) if isinstance(value, str)]
        if allows_text and text_indices and all(isinstance(value, str | None) for value in parsed):
            return np.array([value or "" for value in parsed])
        if text_indices:
            raise InputError(f"{self._describe_cell(heading, text_indices[0], cells[text_indices[0]])} is not a number")
        if any(isinstance(value, list) for value in parsed):
            return stack_rows(heading, parsed)
        return np.array(parsed, np.float64)

    def check_decimal_separator(self) -> None:
        if self._first_comma_cell and (self._has_decimal_point or not self._has_decimal_comma):
            raise InputError(
                f"{self._first_comma_cell} may have a decimal or a thousands separator; "
                "write all numbers with decimal points and without thousands separators"
            )

    def _parse_cell(self, heading: str, index: int, cell: str) -> Any:
        text = unicodedata.normalize("NFKC", cell).casefold().replace("\N{MINUS SIGN}", "-")
        if text in _MISSING_WORDS or text in _BOOLEAN_WORDS:
            return _BOOLEAN_WORDS.get(text)
        if _DECIMAL_COMMA.fullmatch(text):
            self._first_comma_cell = self._first_comma_cell or self._describe_cell(heading, index, cell)
            self._has_decimal_comma |= not _THOUSANDS_COMMA.fullmatch(text)
            return float(text.replace(",", "."))
        try:
            value = json.loads(text.replace("nan", "NaN")) if text.startswith("[") else float(text)
        except (ValueError, RecursionError):
            return cell
        self._has_decimal_point |= "." in text
        return value

    def _describe_cell(self, heading: str, index: int, cell: str) -> str:
        return f"line {self._line_numbers[index]}: {heading} = {cell!r:.80}"
