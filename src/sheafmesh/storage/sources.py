"""The keys of rows without ids. Such a key is a source, which is one recording, and the row's index in it.

1. A file continues its source if it repeats every known row, on the arrays that both have. With `first_row_index`, it
   need only repeat the known rows that it overlaps.
2. Any other file starts a new source under the same name, or is refused if the user declared its source.
3. A file is refused if a new row has the readings of a sample from elsewhere, unless `equal_rows` decides that case.
4. It is also refused if it would continue a source by rows that a new recording may have too.

The store compares each part of a file (`RowComparison`), and `resolve_source` decides for the whole file before any
part is stored. journal/sample-keys.md has the alternatives.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple, get_args

from sheafmesh.config import InputError
from sheafmesh.storage.errors import AmbiguousSampleError

EqualRows = Literal["refuse", "skip", "resume", "store"]
MAX_ROW_INDEX = 2**53
EQUAL_ROW_REASON = (
    "its readings equal those of a stored, evicted or deleted sample of another source; pass --equal-rows=skip if "
    "such rows are copies, --equal-rows=resume if the file has grown since a release before 0.5.0 stored it, or "
    "--equal-rows=store with --source NAME if they are new measurements"
)
RECORDING_REMEDIES = (
    "pass --first-row-index=0 if the file is the same recording, or --equal-rows=store with --source NAME if it is a "
    "new one"
)


@dataclass(frozen=True)
class Source:
    """The origin of consecutive rows without ids. An empty `name` stands for a hash of the first row's readings."""

    name: str = ""
    is_declared: bool = False  # The user chose `name`. Otherwise it is a path, which later recordings may reuse.
    first_row_index: int | None = None
    equal_rows: EqualRows = "refuse"
    source_id: int | None = None  # Set by `resolve_source`.
    may_be_later_part: bool = False  # `first_row_index` may count a client's earlier parts of the same file.
    # The paths of the other files that hold the rows' arrays. An earlier ingest of fewer files may have used one.
    other_names: tuple[str, ...] = field(default=(), compare=False)
    # Identifies the file at the path `name`, unless the user has declared the source or the file lacks its first rows.
    file_id: int | None = field(default=None, compare=False)

    @property
    def has_reusable_name(self) -> bool:
        """Whether the user has not stated that the rows continue the latest source of `name`.

        A request declares every source, so its comparison has a `file_id` only for such a name.
        """
        return self.file_id is not None if self.is_declared else self.first_row_index is None

    def __post_init__(self) -> None:
        if self.equal_rows not in get_args(EqualRows):
            raise InputError(f"--equal-rows = {self.equal_rows!a:.80}: expected refuse, skip, resume or store")
        if self.is_declared and not (isinstance(self.name, str) and self.name and self.name.isprintable()):
            raise InputError(f"--source = {self.name!a:.80}: expected one or more printable characters")
        if self.equal_rows == "store" and not self.is_declared:
            raise InputError("--equal-rows=store requires --source NAME, so that a retry does not store the rows again")
        if (index := self.first_row_index) is not None:
            if not 0 <= index <= MAX_ROW_INDEX:
                raise InputError(f"--first-row-index = {index}: expected an integer from 0 to {MAX_ROW_INDEX}")
            if not self.name:
                raise InputError(f"--first-row-index = {index} requires --source NAME")


# The ids of a batch's rows, or their source.
SampleKeys = Sequence[str] | Source


class RowComparison(NamedTuple):
    """How a batch relates to the latest source of `name`. Each `*_row` is the first such index in the batch."""

    name: str
    source_id: int
    known_row_count: int
    new_source_id: int
    different_row: int | None  # It differs from the source's row of the same index.
    appended_equal_row: int | None  # It is new to the source, and has the readings of a sample from elsewhere.
    equal_row: int | None  # It has the readings of any sample.


def resolve_source(source: Source, row_count: int, comparisons: Mapping[int, RowComparison]) -> Source:
    """Return `source` with its `source_id`, or raise `AmbiguousSampleError`.

    `comparisons` cover a file of `row_count` rows, by the index of each part's first row.
    """

    def find_first_row(name: str) -> int | None:
        rows = (start + row for start, part in comparisons.items() if (row := getattr(part, name)) is not None)
        return min(rows, default=None)

    first, different_row = comparisons[0], find_first_row("different_row")
    is_truncated = source.first_row_index is None and row_count < first.known_row_count
    is_continued = different_row is None and not is_truncated
    if not is_continued and (source.is_declared or source.first_row_index is not None):
        row_index = row_count if different_row is None else different_row
        raise AmbiguousSampleError(
            row_index,
            f"the file does not repeat row {(source.first_row_index or 0) + row_index} of the source "
            f"{first.name!r:.200}, which has {first.known_row_count} rows; pass the index of the file's first row in "
            "that source as --first-row-index, or name a new source with --source",
        )
    if (equal_row := find_first_row("appended_equal_row" if is_continued else "equal_row")) is not None:
        hint = "" if is_continued else ", or --first-row-index if the file has lost its first rows"
        raise AmbiguousSampleError(equal_row, EQUAL_ROW_REASON + hint)
    return replace(source, name=first.name, source_id=first.source_id if is_continued else first.new_source_id)


def slice_keys(keys: SampleKeys, start: int, stop: int) -> SampleKeys:
    """Return the keys of the rows from `start` to `stop`. A source must be resolved."""
    if isinstance(keys, Source):
        return replace(keys, first_row_index=(keys.first_row_index or 0) + start)
    return keys[start:stop]
