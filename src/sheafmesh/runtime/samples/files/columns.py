"""Maps a file's columns or variables to a node's arrays, each of which has a declared type."""

import fnmatch
import logging
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import VARIABLE_LENGTH, InputError, NodeConfig, check_unique
from sheafmesh.config.classes import ClassIds, list_class_ids
from sheafmesh.runtime.samples.arrays import COMPLEX_PART_COUNT, pad_missing_rows
from sheafmesh.runtime.samples.files.headings import (
    Suffix,
    are_coordinate_groups,
    find_suffix,
    order_class_suffixes,
    order_matches,
    order_suffixes,
)
from sheafmesh.storage.ragged import build_ragged, is_ragged
from sheafmesh.tasks import Task, get_tasks
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.blockage import BlockageTask
from sheafmesh.tasks.classification import ClassificationTask

logger = logging.getLogger(__name__)

_ID_NAMES = ("id", "sample_id")


class ColumnKind(Enum):
    """What the cells of a column hold."""

    ID = auto()
    READING = auto()
    LABEL = auto()


class ColumnType(NamedTuple):
    """The declared type of an array. A label with `classes` is text. `horizons_seconds` may name its columns."""

    kind: ColumnKind
    row_shape: tuple[int, ...] = ()
    classes: tuple[str, ...] = ()
    horizons_seconds: tuple[float, ...] = ()

    @classmethod
    def from_task(cls, task: Task) -> "ColumnType":
        """Return the type of a task's labels."""
        if isinstance(task, BeamTask):
            return cls(ColumnKind.LABEL, task.layout.row_shape, (), task.layout.horizons_seconds)
        classes = task.classes if isinstance(task, ClassificationTask) else ()
        horizons = task.horizons_seconds if isinstance(task, BlockageTask) else ()
        return cls(ColumnKind.LABEL, (task.label_size,), classes, horizons)


@dataclass(frozen=True)
class ArraySpecification:
    """The type of each of a node's arrays, the column patterns that the user gave for some, and `--growing`.

    `other_names` are the fleet's sensors and tasks that the node lacks. With `is_continuation`, the file has lost
    its first rows.
    """

    types: Mapping[str, ColumnType]
    columns: Mapping[str, Sequence[str]] = field(default_factory=dict)
    is_growing: bool = False
    other_names: frozenset[str] = frozenset()
    class_ids: Mapping[str, ClassIds] = field(default_factory=dict)
    is_continuation: bool = False

    @classmethod
    def from_config(
        cls, config: NodeConfig, options: Iterable[str] = (), is_growing: bool = False
    ) -> "ArraySpecification":
        """Parse `options`, the values of `--columns NAME=COLUMN,...`. `NAME=` says that a file lacks that array."""
        types = {"id": ColumnType(ColumnKind.ID)}
        types |= {sensor: ColumnType(ColumnKind.READING, config.get_input_shape(sensor)) for sensor in config.sensors}
        types |= {name: ColumnType.from_task(task) for name, task in get_tasks(config).items()}
        columns = {}
        for option in options:
            name, separator, patterns = (part.strip() for part in option.partition("="))
            if name not in types or not separator or name in columns:
                raise InputError(f"--columns {option!r}: expected NAME=COLUMN,... once for a NAME of {list(types)}")
            columns[name] = [pattern.strip() for pattern in patterns.split(",") if patterns]
        other_names = frozenset({*config.fleet.encoders, *config.fleet.tasks} - types.keys())
        return cls(types, columns, is_growing, other_names, list_class_ids(config.fleet.tasks))

    def is_known_heading(self, heading: str) -> bool:
        """Return whether `heading` belongs to one of the arrays."""
        name, suffix = self._find_name(heading)
        patterns = [pattern for patterns in self.columns.values() for pattern in patterns]
        is_named = name and (suffix.is_index or suffix.text[1:] in map(str.casefold, self.types[name].classes))
        return bool(is_named) or any(_match_pattern(pattern, [heading]) for pattern in patterns)

    def group_headings(self, headings: Sequence[str]) -> dict[str, list[str]]:
        """Return the ordered headings of each array that the file has, and log those that belong to none."""
        groups = {name: self._select_columns(name, headings) for name in self.columns}
        chosen_headings = {heading for group in groups.values() for heading in group}
        other_headings = [heading for heading in headings if heading and heading not in chosen_headings]
        matches = [(heading, *self._find_name(heading)) for heading in other_headings]
        for name in self.types:
            suffixes = [(heading, suffix) for heading, match_name, suffix in matches if match_name == name]
            if suffixes and name not in groups:
                groups[name] = self._order_headings(name, suffixes)
        used_headings = {heading for group in groups.values() for heading in group}
        check_unique("columns", (heading for heading in headings if heading in used_headings))
        log_ignored_headings([heading for heading in other_headings if heading not in used_headings])
        return {name: group for name, group in groups.items() if group}

    def join_arrays(self, arrays: Mapping[str, NDArray[Any]]) -> dict[str, NDArray[Any]]:
        """Return the node's arrays, each made of one or more of `arrays`."""
        groups = self.group_headings(list(arrays))
        return {name: self.join_columns(name, keys, [arrays[key] for key in keys]) for name, keys in groups.items()}

    def join_columns(self, name: str, headings: Sequence[str], columns: Sequence[NDArray[Any]]) -> NDArray[Any]:
        """Return `columns` side by side. Flat rows get the array's shape, if they have its number of values."""
        array, shape = columns[0], self.types[name].row_shape
        if len(columns) > 1:
            shapes = [[row.shape for row in column] if is_ragged(column) else column.shape for column in columns]
            if shapes.count(shapes[0]) < len(shapes):
                raise InputError(f"{name}: its columns have different shapes: {shapes!s:.200}")
            is_numbered = all(heading.rstrip("])")[-1:].isdigit() for heading in headings)
            if is_numbered and {np.shape(row) for row in array} - {(0,)} == {(len(columns),)}:
                raise InputError(
                    f"{name}: each of the lists {list(headings)!s:.200} may be a row or a column of a reading; "
                    "give one column of nested lists, or one column for each value"
                )
            if is_ragged(array):
                return build_ragged([np.stack(rows, axis=-1) for rows in zip(*columns, strict=True)])
            array = np.stack(columns, axis=-1)
        if is_ragged(array) and shape[:1] == (VARIABLE_LENGTH,):
            return build_ragged([_reshape_flat_rows(row[None], shape)[0] for row in array])
        return _reshape_flat_rows(pad_missing_rows(name, array), shape)

    def _select_columns(self, name: str, headings: Sequence[str]) -> list[str]:
        """Return the headings that `--columns` gives. One wildcard for each coordinate, as x*,y*,z*, makes points."""
        _, shape, classes, _ = self.types[name]
        matches = [_select_headings(name, pattern, headings, classes) for pattern in self.columns[name]]
        are_coordinates = are_coordinate_groups(matches, shape)
        if are_coordinates is None:
            raise InputError(
                f"--columns {name}: each of {self.columns[name]} may be a block or one coordinate of shape "
                f"{list(shape)}; list the columns one by one, in row-major order"
            )
        return list(chain(*(zip(*matches, strict=True) if are_coordinates else matches)))

    def _find_name(self, heading: str) -> tuple[str | None, Suffix]:
        """Return the name that leaves the shortest suffix of `heading`, and that suffix."""
        if any((suffix := find_suffix(name, heading)) and not suffix.words for name in _ID_NAMES):
            return "id", Suffix("")
        matches = [(name, suffix) for name in self.types if name != "id" and (suffix := find_suffix(name, heading))]
        # `radar_2` is a value of `radar`, also if the node has `radar2`.
        exact_matches = [item for item in matches if heading.startswith(item[0]) and item[1].is_index]
        name, suffix = min(exact_matches or matches, key=lambda match: len(match[1].text), default=(None, Suffix("")))
        for other_name in self.other_names if name else ():
            other = find_suffix(other_name, heading) if heading.casefold().startswith(other_name.casefold()) else None
            # `radar_1` alone is still a value of `radar`.
            if other and len(other.text) < len(suffix.text) and (other.words or not suffix.is_index):
                return None, Suffix("")
        return name, suffix

    def _order_headings(self, name: str, suffixes: Sequence[tuple[str, Suffix]]) -> list[str]:
        """Sort by suffix, so that the order of the columns in the file does not matter."""
        column_type = self.types[name]
        indexed = [(heading, suffix) for heading, suffix in suffixes if suffix.is_index]
        order = order_suffixes([suffix for _, suffix in indexed], column_type.row_shape, column_type.horizons_seconds)
        headings = [indexed[index][0] for index in order or ()]
        if class_order := order_class_suffixes([suffix for _, suffix in suffixes], column_type.classes):
            class_headings = [suffixes[index][0] for index in class_order]
            headings = class_headings if headings in ([], class_headings) else []
        if not headings:
            raise InputError(
                f"{name}: cannot tell which of the columns {[heading for heading, _ in suffixes]!s:.200} hold its "
                f"shape {list(column_type.row_shape)}, and in which order; name them {name} or {name}_0, {name}_1, "
                f"..., pass --columns {name}=FIRST,SECOND,..., or pass --columns {name}= if none does"
            )
        return headings


def log_ignored_headings(headings: Sequence[str]) -> None:
    """Tell the user which columns or arrays of a file are not read, if any."""
    if headings:
        names = (heading if heading.isprintable() else repr(heading) for heading in headings)
        logger.warning("note: ignored, as no sensor or task of the node: %.200s", ", ".join(names))


def _reshape_flat_rows(array: NDArray[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    if array.dtype.kind == "c":  # The axis of the real and imaginary parts is added later.
        shape = shape[:-1] if shape[-1:] == (COMPLEX_PART_COUNT,) else shape[1:]
    if array.ndim != 2 or len(shape) < 2:
        return array
    length, remainder = divmod(array.shape[1], math.prod(shape[1:]))
    is_other_size = remainder or shape[0] not in (length, VARIABLE_LENGTH)
    return array if is_other_size else array.reshape(len(array), length, *shape[1:])


def _match_pattern(pattern: str, headings: Sequence[str]) -> list[str]:
    """Return the heading `pattern`, or else those that match its wildcards."""
    matches = [heading for heading in headings if heading.casefold() == pattern.casefold()]
    return matches or [heading for heading in headings if fnmatch.fnmatch(heading.casefold(), pattern.casefold())]


def _select_headings(name: str, pattern: str, headings: Sequence[str], classes: Sequence[str]) -> list[str]:
    if not (matches := [pattern] if pattern in headings else _match_pattern(pattern, headings)):
        raise InputError(f"--columns {name}: no column matches {pattern!r} in {list(headings)!s:.200}")
    if (ordered := order_matches(matches, classes)) is None:
        raise InputError(f"--columns {name}: the order of {matches!s:.200} is ambiguous; list them one by one")
    return ordered
