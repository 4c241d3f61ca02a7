"""Finds the table in a CSV file as people and spreadsheets save it."""

import csv
import io
import re
import sys
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from sheafmesh.config import InputError

DELIMITERS = ",;\t|"
COMMENT_PREFIX = "# "
_NUMBERS = re.compile(r"\[*[-+]?\.?\d[-+.,\deE\[\] ]*")

Row = tuple[int, list[str]]


class CsvTable(NamedTuple):
    """The header, and the first line number and the trimmed cells of each row below it.

    `is_terminated` is false if the file ends in its last row, without a line end or a closing quote. `comments`
    are the rows that start with `COMMENT_PREFIX`, and `titles` those above the header.
    """

    headings: list[str]
    rows: list[Row]
    delimiter: str
    is_terminated: bool
    comments: list[Row]
    titles: list[Row]


def read_csv_table(
    path: Path, is_header: Callable[[list[str]], bool], expected_columns: str, skips_partial_line: bool = False
) -> CsvTable:
    """Return the table below the first row that satisfies `is_header` under one of `DELIMITERS`, or else spaces."""
    content = path.read_bytes()
    if skips_partial_line:
        content = content[: max(content.rfind(b"\n"), content.rfind(b"\r")) + 1]
    try:
        # Each of several concatenated files may start with a byte order mark.
        lines = io.StringIO(content.decode().replace("\ufeff", ""), newline=None).readlines()
    except UnicodeDecodeError as error:
        raise InputError(f"save the file as UTF-8: {error}") from error
    csv.field_size_limit(sys.maxsize)
    for delimiters in (DELIMITERS, " "):
        readers = {delimiter: _read_rows(lines, delimiter) for delimiter in delimiters}
        while readers:
            for delimiter, rows in list(readers.items()):
                if (row := next(rows, None)) is None:
                    del readers[delimiter]
                elif is_header(_remove_comment_prefix(row[1])):
                    return _build_table(lines, [row, *rows], delimiter, is_header)
    raise InputError(f"no header row with the columns {expected_columns}")


def _build_table(
    lines: Sequence[str], rows: list[Row], delimiter: str, is_header: Callable[[list[str]], bool]
) -> CsvTable:
    """`rows[0]` satisfies `is_header`. It is a title or a comment if the next row does too, and is no sample."""
    while len(rows) > 1 and is_header(_remove_comment_prefix(rows[1][1])):
        if len(rows[1][1]) == len(rows[0][1]) and any(map(_NUMBERS.fullmatch, rows[1][1])):
            break
        del rows[0]
    headings = _remove_comment_prefix(rows[0][1])
    for line_number, cells in _read_untrimmed_rows(lines, delimiter, rows[0][0]):
        # A cell that a stray quote opened holds the delimiters of a whole row. A JSON list may span lines.
        for cell in (cell for cell in cells if "\n" in cell):
            if cell.count(delimiter) >= len(headings) - 1 and not re.fullmatch(r"\s*\[.*\]\s*", cell, re.DOTALL):
                raise InputError(f"line {line_number}: the quote before {cell!r:.60} is not closed in its row")
    last_line_number = rows[-1][0]
    if [*_read_rows([*lines[last_line_number - 1 :], "end"], delimiter)][-1][1] != ["end"]:  # A quote absorbs it.
        raise InputError(f"line {last_line_number}: a quote is not closed before the end of the file")
    comments = [row for row in rows[1:] if row[1][0].startswith(COMMENT_PREFIX) and row[1] != rows[0][1]]
    for line_number, cells in comments:
        if is_header(other := _remove_comment_prefix(cells)) and other != headings:
            raise InputError(f"line {line_number} is a second header, {other!s:.80}; give each table a file of its own")
    body = [row for row in rows[1:] if not row[1][0].startswith(COMMENT_PREFIX) and row[1] != headings]
    is_terminated = lines[-1].endswith(("\n", '"')) or not body or body[-1][0] < len(lines)
    titles = list(_read_rows(lines[: rows[0][0] - 1], delimiter))
    return CsvTable(headings, body, delimiter, is_terminated, comments, titles)


def _remove_comment_prefix(cells: list[str]) -> list[str]:
    """`numpy.savetxt` writes the header as a comment."""
    return [cells[0].removeprefix(COMMENT_PREFIX).strip(), *cells[1:]]


def _read_rows(lines: Sequence[str], delimiter: str) -> Iterator[Row]:
    """Yield each row that is not empty."""
    for line_number, row in _read_untrimmed_rows(lines, delimiter):
        cells = list(map(str.strip, row))
        if delimiter == " " and cells[:1] == [COMMENT_PREFIX.strip()] and len(cells) > 1:
            cells[:2] = [COMMENT_PREFIX + cells[1]]
        if any(cells):
            yield line_number, cells


def _read_untrimmed_rows(lines: Sequence[str], delimiter: str, first_line_number: int = 1) -> Iterator[Row]:
    reader = csv.reader(lines[first_line_number - 1 :], delimiter=delimiter, skipinitialspace=True)
    line_number = first_line_number
    for row in reader:
        yield line_number, row
        line_number = first_line_number + reader.line_num
