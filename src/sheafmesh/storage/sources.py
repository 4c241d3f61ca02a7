"""The keys of rows without ids. Such a key is a source, which is one recording, and the row's index in it.

A source's name decides the keys of its rows. Content only refuses:

1. A file is refused if one of its keys is known with other readings.
2. It is also refused if a new key has the readings of a sample from elsewhere, unless `equal_rows` decides that case.
3. It is also refused if it repeats a corrected source in another precision (`copy_check.py`, `rounding_check.py`).
4. It is also refused if it has replaced another file, and their common rows are all equal, as those of two stops are.

`ingest` offers a refused file again as a new recording at its path (`runtime/samples/file_sources.py`). By rule 2, that
stores no row whose readings the store knows.

journal/sample-keys.md has the alternatives.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal, get_args

from sheafmesh.config import InputError

EqualRows = Literal["refuse", "skip", "store"]
MAX_ROW_INDEX = 2**53
FILE_ID_ROW_INDEX = 1  # A file of one row shows no stop, so the second row records the file.


@dataclass(frozen=True)
class Source:
    """The origin of consecutive rows without ids, and the options of `sheafmesh ingest` that apply to them.

    `name` may be the id of a source, as `format_source_id` writes it. Arrays that have neither a path nor a name are
    named after their first reading. With `replaced_name`, that name denotes this source from now on.

    Only a file that is named after its path, and whose first two rows are equal, has a `file_id`, which another file at
    that path does not share. Its `first_differing_index` is that of the first row unlike those, or 0 if it has none.
    """

    name: str | None = None
    first_row_index: int = 0
    equal_rows: EqualRows = "refuse"
    skipped_row_count: int = 0  # The source's rows below this index are stored under other keys.
    is_later_part: bool = False  # `first_row_index` also counts earlier parts of the same file.
    replaced_name: str | None = None
    file_id: int = 0
    first_differing_index: int = 0

    def __post_init__(self) -> None:
        if self.equal_rows not in get_args(EqualRows):
            raise InputError(
                f"--equal-rows = {self.equal_rows!a:.80}: expected refuse, skip or store; for a log whose first N rows "
                "a release before 0.5.0 has stored, pass --skip-rows=N with --equal-rows=store"
            )
        for option, name in (("--source", self.name), ("replaced_source", self.replaced_name)):
            if name is not None and not (isinstance(name, str) and name and name.isprintable()):
                raise InputError(f"{option} = {name!a:.80}: expected one or more printable characters")
        for option, value in (("--first-row-index", self.first_row_index), ("--skip-rows", self.skipped_row_count)):
            if not 0 <= value <= MAX_ROW_INDEX:
                raise InputError(f"{option} = {value}: expected an integer from 0 to {MAX_ROW_INDEX}")
        if not 0 <= self.file_id < 2**63:
            raise InputError(f"file_id = {self.file_id}: expected an integer from 0 to {2**63 - 1}")

    def check_name(self) -> None:
        """Raise `InputError` if the source has no name, and an option that needs one."""
        if self.name is not None:
            return
        if self.equal_rows == "store":
            raise InputError("--equal-rows=store requires --source NAME, which tells a retry from new measurements")
        if self.first_row_index or self.skipped_row_count:
            raise InputError("--first-row-index and --skip-rows require --source NAME")
        if self.replaced_name is not None:
            raise InputError("replaced_source requires source")


# The ids of a batch's rows, or their source.
SampleKeys = Sequence[str] | Source


def slice_keys(keys: SampleKeys, start: int, stop: int) -> SampleKeys:
    """Return the keys of the rows from `start` to `stop`. A source must have a name."""
    if isinstance(keys, Source):
        return replace(keys, first_row_index=keys.first_row_index + start, is_later_part=start > 0)
    return keys[start:stop]
