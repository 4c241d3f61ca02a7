"""Converts columns of text to arrays of their declared type."""

import json
import re
import unicodedata
from collections.abc import Sequence
from decimal import Decimal
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.arrays import stack_rows
from sheafmesh.runtime.samples.files.columns import ColumnKind, ColumnType
from sheafmesh.tasks.labels import BOOLEAN_WORDS, MISSING_WORDS

_DECIMAL_COMMA = re.compile(r"[-+]?[0-9]*,[0-9]+(e[-+]?[0-9]+)?")
_THOUSANDS_COMMA = re.compile(r"[-+]?[1-9][0-9]{0,2},[0-9]{3}")
_INTEGER = re.compile(r"-?[0-9]+(\.0+)?")
_EXPONENT_NUMBER = re.compile(r"-?[0-9](?:[.,][0-9]+)?[eE]\+[0-9]{2}")


class CellParser:
    """Parses the columns of one table, and checks that commas in its numbers are decimal."""

    def __init__(self, line_numbers: Sequence[int]) -> None:
        self._line_numbers = line_numbers
        self._first_comma_cell: str | None = None
        self._has_decimal_comma = self._has_decimal_point = False

    def parse_column(self, heading: str, cells: Sequence[str], column_type: ColumnType, is_only: bool) -> NDArray[Any]:
        """Return numbers or lists of them. Ids are text, and so are labels in one column that the task must parse.

        `is_only` says whether the column is the whole array.
        """
        allows_text = is_only and column_type.kind is ColumnKind.LABEL
        has_names = allows_text and column_type.classes and not any(cell.startswith("[") for cell in cells)
        if column_type.kind is ColumnKind.ID:
            return self._parse_ids(heading, cells)
        if has_names:
            return np.array(cells)
        text = "".join(cells)
        try:
            if "_" not in text:  # Python reads 1_0 as 10.
                values = np.fromiter(map(float, cells), np.float64, len(cells))
                self._has_decimal_point |= "." in text
                return values
        except ValueError:
            pass
        parsed = [self._parse_cell(heading, index, cell) for index, cell in enumerate(cells)]
        has_lists = any(isinstance(value, np.ndarray) for value in parsed)
        if allows_text and not has_lists and any(isinstance(value, str | bool) for value in parsed):
            return np.array(cells)
        if (index := next((index for index, value in enumerate(parsed) if isinstance(value, str)), None)) is not None:
            cell = self._describe_cell(heading, index, cells[index])
            raise InputError(f"{cell} is not a number or a JSON list of numbers")
        return stack_rows(heading, parsed) if has_lists else np.array(parsed, np.float64)

    def check_decimal_separator(self) -> None:
        """Raise unless the numbers of all parsed columns can be read in only one way."""
        if self._first_comma_cell and (self._has_decimal_point or not self._has_decimal_comma):
            raise InputError(
                f"{self._first_comma_cell} may have a decimal or a thousands separator; "
                "write all numbers with decimal points and without thousands separators"
            )

    def _parse_ids(self, heading: str, cells: Sequence[str]) -> NDArray[Any]:
        """Return the text of each id. An integer that was written as a float is the same id as in any other format."""
        is_missing = [cell.casefold() in MISSING_WORDS for cell in cells]
        if any(is_missing) and all(x or _INTEGER.fullmatch(cell) for x, cell in zip(is_missing, cells, strict=True)):
            index = is_missing.index(True)
            raise InputError(f"{self._describe_cell(heading, index, cells[index])} is missing; give each row an id")
        if all(re.fullmatch(r"-?[0-9]+\.0+", cell) for cell in cells):
            return np.array([cell.partition(".")[0] for cell in cells])
        sample_ids = list(cells)
        for index, cell in enumerate(cells):
            if _EXPONENT_NUMBER.fullmatch(cell) and (value := Decimal(cell.replace(",", "."))) == int(value):
                # Spreadsheets round from 1e11, and `%g` to six digits. R writes an exact 100000 as 1e+05.
                _, digits, exponent = value.as_tuple()
                if (int(exponent) > 0 and (len(digits) >= 6 or abs(value) >= 10**11)) or abs(value) >= 2**53:
                    raise InputError(f"{self._describe_cell(heading, index, cell)} is rounded; write all digits of ids")
                sample_ids[index] = str(int(value))
        return np.array(sample_ids)

    def _parse_cell(self, heading: str, index: int, cell: str) -> Any:
        """Return None, a boolean, a number, a list, or `cell` if it is none of these."""
        text = unicodedata.normalize("NFKC", cell).casefold().replace("\N{MINUS SIGN}", "-")
        if text in MISSING_WORDS or text in BOOLEAN_WORDS:
            return BOOLEAN_WORDS.get(text)
        if _DECIMAL_COMMA.fullmatch(text):
            self._first_comma_cell = self._first_comma_cell or self._describe_cell(heading, index, cell)
            self._has_decimal_comma |= not _THOUSANDS_COMMA.fullmatch(text)
            return float(text.replace(",", "."))
        try:
            if text.startswith("["):
                return _parse_list(text)
            value = float(text.replace("_", "?"))
        except (ValueError, TypeError, OverflowError, RecursionError):
            return cell
        self._has_decimal_point |= "." in text
        return value

    def _describe_cell(self, heading: str, index: int, cell: str) -> str:
        return f"line {self._line_numbers[index]}: {heading} = {cell!r:.80}"


def _parse_list(text: str) -> NDArray[np.float64]:
    """Parse a JSON list of numbers, in which Python's `nan` and `None` are missing values too."""
    return np.array(json.loads(re.sub(r"\b(nan|none)\b", "null", text)), np.float64)
