"""The keys of rows without ids. Such a key is a source, which is one recording, and the row's index in it.

The user names a source, and nothing in the store changes which keys a file has. Content only refuses:

1. A file is refused if one of its keys is known with other readings.
2. It is also refused if a new key has the readings of a sample from elsewhere, unless `equal_rows` decides that case.

journal/sample-keys.md has the alternatives.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal, get_args

from sheafmesh.config import InputError

EqualRows = Literal["refuse", "skip", "store"]
MAX_ROW_INDEX = 2**53


@dataclass(frozen=True)
class Source:
    """The origin of consecutive rows without ids, and the options of `sheafmesh ingest` that apply to them.

    `name` may be the id of a source, as `format_source_id` writes it. Arrays that have neither a path nor a name are
    named after their first reading.
    """

    name: str | None = None
    first_row_index: int = 0
    equal_rows: EqualRows = "refuse"
    skipped_row_count: int = 0  # The source's rows below this index are stored under other keys.
    is_later_part: bool = False  # `first_row_index` also counts earlier parts of the same file.

    def __post_init__(self) -> None:
        if self.equal_rows not in get_args(EqualRows):
            raise InputError(
                f"--equal-rows = {self.equal_rows!a:.80}: expected refuse, skip or store; for a log whose first N rows "
                "a release before 0.5.0 has stored, pass --skip-rows=N with --equal-rows=store"
            )
        if self.name is not None and not (isinstance(self.name, str) and self.name and self.name.isprintable()):
            raise InputError(f"--source = {self.name!a:.80}: expected one or more printable characters")
        for option, value in (("--first-row-index", self.first_row_index), ("--skip-rows", self.skipped_row_count)):
            if not 0 <= value <= MAX_ROW_INDEX:
                raise InputError(f"{option} = {value}: expected an integer from 0 to {MAX_ROW_INDEX}")

    def check_name(self) -> None:
        """Raise `InputError` if the source has no name, and an option that needs one."""
        if self.name is not None:
            return
        if self.equal_rows == "store":
            raise InputError("--equal-rows=store requires --source NAME, which tells a retry from new measurements")
        if self.first_row_index or self.skipped_row_count:
            raise InputError("--first-row-index and --skip-rows require --source NAME")


# The ids of a batch's rows, or their source.
SampleKeys = Sequence[str] | Source


def slice_keys(keys: SampleKeys, start: int, stop: int) -> SampleKeys:
    """Return the keys of the rows from `start` to `stop`. A source must have a name."""
    if isinstance(keys, Source):
        return replace(keys, first_row_index=keys.first_row_index + start, is_later_part=start > 0)
    return keys[start:stop]
