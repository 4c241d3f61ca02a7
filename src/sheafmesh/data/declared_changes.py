"""Declared changes of a site as training sees them: as boundaries between samples."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config.site_changes import SiteChange


class LocatedChange(NamedTuple):
    """The samples from `first_sequence` on were recorded after `change`."""

    change: SiteChange
    first_sequence: int


def select_changes(changes: Sequence[LocatedChange], kind: str, sensor: str | None = None) -> list[LocatedChange]:
    """Return the changes of `kind` and `sensor`, oldest first."""
    selected = [item for item in changes if (item.change.kind, item.change.sensor) == (kind, sensor)]
    return sorted(selected, key=lambda item: (item.first_sequence, item.change.time))


def number_periods(changes: Sequence[LocatedChange], sequences: NDArray[np.int64]) -> NDArray[np.intp]:
    """Return how many of `changes`, which are oldest first, precede each of `sequences`."""
    return np.searchsorted([item.first_sequence for item in changes], sequences, side="right")
