"""Maps a file's columns or variables to a node's arrays."""

import fnmatch
import logging
import math
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError, NodeConfig, check_unique
from sheafmesh.tasks import get_tasks

logger = logging.getLogger(__name__)

# The suffixes that have an order, besides numbers.
_COORDINATE_INDICES = {
    **dict.fromkeys(("x", "lat", "latitude"), 0),
    **dict.fromkeys(("y", "lon", "lng", "longitude"), 1),
    **dict.fromkeys(("z", "alt", "altitude"), 2),
}


def _split_words(text: str) -> list[str]:
    return re.findall(r"[0-9]+|[^\W\d_]+", text.casefold())


def _get_sort_key(text: str) -> list[tuple[int, str]]:
    return [(int(word), "") if word.isdecimal() else (-1, word) for word in _split_words(text)]


@dataclass(frozen=True)
class ArraySpecification:
    """The shape of one row of each of a node's arrays, and the column patterns that the user gave for some."""

    row_shapes: Mapping[str, tuple[int, ...]]
    columns: Mapping[str, Sequence[str]] = field(default_factory=dict)

    @classmethod
    def from_config(cls, config: NodeConfig, options: Iterable[str] = ()) -> "ArraySpecification":
        """Parse `options`, the values of `--columns NAME=COLUMN,...`."""
        row_shapes = {"id": (), **{sensor: config.get_input_shape(sensor) for sensor in config.sensors}}
        row_shapes |= {name: (task.label_size,) for name, task in get_tasks(config).items()}
        columns = {}
        for option in options:
            name, _, patterns = (part.strip() for part in option.partition("="))
            if name not in row_shapes or not patterns or name in columns:
                raise InputError(
                    f"--columns {option!r}: expected NAME=COLUMN,... once for a NAME of {list(row_shapes)}"
                )
            columns[name] = [pattern.strip() for pattern in patterns.split(",")]
        return cls(row_shapes, columns)

    def is_known_heading(self, heading: str) -> bool:
        """Return whether `heading` belongs to one of the arrays."""
        patterns = [pattern for patterns in self.columns.values() for pattern in patterns]
        return bool(self._find_name(heading) or any(_match_pattern(pattern, [heading]) for pattern in patterns))

    def group_headings(self, headings: Sequence[str]) -> dict[str, list[str]]:
        """Return the ordered headings of each array that the file has, and log those that belong to none."""
        groups: dict[str, list[str]] = {}
        for name, patterns in self.columns.items():
            for pattern in patterns:
                if not (matches := _match_pattern(pattern, headings)):
                    raise InputError(f"--columns {name}: no column matches {pattern!r} in {list(headings)!s:.200}")
                groups.setdefault(name, []).extend(matches)
        chosen_headings = {heading for group in groups.values() for heading in group}
        other_headings = [heading for heading in headings if heading and heading not in chosen_headings]
        names = {heading: self._find_name(heading) for heading in other_headings}
        for name in self.row_shapes.keys() - groups.keys():
            if group := [heading for heading in other_headings if names[heading] == name]:
                groups[name] = _order_headings(name, group)
        used_headings = {heading for group in groups.values() for heading in group}
        check_unique("columns", (heading for heading in headings if heading in used_headings))
        if ignored_headings := [heading for heading in other_headings if heading not in used_headings]:
            logger.warning("note: ignored, as no sensor or task of the node: %.200s", ", ".join(ignored_headings))
        return groups

    def join_arrays(self, arrays: Mapping[str, NDArray[Any]]) -> dict[str, NDArray[Any]]:
        """Return the node's arrays, each made of one or more of `arrays`."""
        groups = self.group_headings(list(arrays))
        return {name: self.join_columns(name, [arrays[key] for key in keys]) for name, keys in groups.items()}

    def join_columns(self, name: str, columns: Sequence[NDArray[Any]]) -> NDArray[Any]:
        """Return `columns` side by side. Flat rows get the array's shape, if they have its number of values."""
        array = columns[0]
        if len(columns) > 1:
            if len({column.shape for column in columns}) > 1:
                raise InputError(f"{name}: its columns have the shapes {[column.shape for column in columns]!s:.200}")
            array = np.stack(columns, axis=-1)
        shape = self.row_shapes[name]
        if array.ndim != 2 or len(shape) < 2:
            return array
        length, remainder = divmod(array.shape[1], math.prod(shape[1:]))
        return (
            array if remainder or shape[0] not in (length, VARIABLE_LENGTH) else array.reshape(-1, length, *shape[1:])
        )

    def _find_name(self, heading: str) -> str | None:
        """Return the longest name that `heading` starts with, in any letter case and punctuation."""
        words = _split_words(heading)
        if words in (["id"], ["sample", "id"]):
            return "id"
        names = [
            name for name in self.row_shapes if name != "id" and words[: len(_split_words(name))] == _split_words(name)
        ]
        return max(names, key=len, default=None)


def _match_pattern(pattern: str, headings: Sequence[str]) -> list[str]:
    """Return the heading `pattern`, or else those that match its wildcards, with their numbers in ascending order."""
    matches = [heading for heading in headings if heading.casefold() == pattern.casefold()]
    matches = matches or [heading for heading in headings if fnmatch.fnmatch(heading.casefold(), pattern.casefold())]
    return sorted(matches, key=_get_sort_key)


def _order_headings(name: str, headings: Sequence[str]) -> list[str]:
    """Sort by suffix, so that the order of the columns in the file does not matter."""
    indices = {}
    for heading in headings:
        suffix = _split_words(heading)[len(_split_words(name)) :]
        indices[heading] = [int(word) if word.isdecimal() else _COORDINATE_INDICES.get(word, -1) for word in suffix]
    has_order = all(index and min(index) >= 0 for index in indices.values())
    if len(headings) > 1 and (not has_order or len(set(map(tuple, indices.values()))) < len(headings)):
        raise InputError(
            f"{name}: cannot tell which of the columns {list(headings)!s:.200} it consists of, and in which order; "
            f"number them ({name}_0, {name}_1, ...) or pass --columns {name}=FIRST,SECOND,..."
        )
    return sorted(headings, key=indices.__getitem__)
