"""Finds the table in a CSV file as people and spreadsheets save it."""

import csv
import io
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from sheafmesh.config import InputError

DELIMITERS = ",;\t|"


class CsvTable(NamedTuple):
    """The header, and the line number and the trimmed cells of each row below it."""

    headings: list[str]
    rows: list[tuple[int, list[str]]]


def read_csv_table(path: Path, is_header: Callable[[list[str]], bool], expected_columns: str) -> CsvTable:
    """Return the table below the first row that satisfies `is_header` under one of `DELIMITERS`."""
    try:
        text = path.read_text(encoding="utf-8-sig")
        readers = [_read_rows(text, delimiter) for delimiter in DELIMITERS]
        while readers:
            for rows in list(readers):
                if (row := next(rows, None)) is None:
                    readers.remove(rows)
                elif is_header(headings := row[1]):
                    return CsvTable(headings, [row for row in rows if row[1] != headings])
    except UnicodeDecodeError as error:
        raise InputError(f"save the file as UTF-8: {error}") from error
    except csv.Error as error:
        raise InputError(str(error)) from error
    raise InputError(f"no header row with the columns {expected_columns}")


def _read_rows(text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield each row that is not empty or a comment."""
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True)
    for row in reader:
        cells = list(map(str.strip, row))
        if any(cells) and not cells[0].startswith("# "):
            yield reader.line_num, cells
