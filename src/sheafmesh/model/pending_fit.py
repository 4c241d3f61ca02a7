"""A fit of the heads whose passes take several rounds. The node commits and serves its last complete fit meanwhile.

The weights and the rows of such a fit stay fixed, so it ends however fast entries and labels arrive. Its heads are
stored with a copy of the weights that they were fitted on (`ModelState.get_weights`). Large encoders have no copy: the
commit serves the log's earlier entry instead (`sync/log/kept_entry.py`). journal/late-jobs.md has the alternatives.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from sheafmesh.data.duplicates import Digests
from sheafmesh.model.progress import HeadProgress
from sheafmesh.model.state import FITTED_KEY_PREFIX, RowIndices
from sheafmesh.storage.types import FloatArray

# Copies of ResNet-18 would write 390 GB a day.
MAX_COPIED_PARAMETER_COUNT = 2**19

TaskRows = Mapping[str, RowIndices]
EntryIds = Mapping[str, tuple[int, int, int]]  # By sensor, as in `LogPosition`.


@dataclass
class PendingFit:
    """The inputs of a fit. `head_keys` and `subset_keys` identify each task's rows, as `TrainingRows.keys` do.

    `average` is the latest result of `stepped.average_steps`. It becomes `stepped_weights` once the pass through
    `encoders` has ended. Those are of the entries `entry_ids`.
    """

    encoders: Mapping[str, FloatArray]
    head_keys: Mapping[str, Digests]
    subset_keys: Mapping[str, Digests]
    progress: HeadProgress
    average: Mapping[str, FloatArray] = field(default_factory=dict)
    entry_ids: EntryIds = field(default_factory=dict)
    stepped_weights: Mapping[str, FloatArray] | None = None

    def locate_rows(self, keys: Digests) -> tuple[TaskRows, TaskRows]:
        """Return the indices in `keys` of the remaining head rows, and those of the subset rows."""
        return _locate_task_rows(self.head_keys, keys), _locate_task_rows(self.subset_keys, keys)

    def has_most_rows(self, keys: Digests) -> bool:
        """Return whether `keys` still have half of each task's head rows."""
        head_rows = _locate_task_rows(self.head_keys, keys)
        return all(2 * len(head_rows[task]) >= len(task_keys) for task, task_keys in self.head_keys.items())


def is_copied(encoders: Mapping[str, FloatArray]) -> bool:
    """Return whether heads that trail these encoders are stored with a copy of their own weights."""
    return sum(map(len, encoders.values())) <= MAX_COPIED_PARAMETER_COUNT


def add_fitted_weights(
    private: Mapping[str, FloatArray], fitted: Mapping[str, FloatArray], encoders: Mapping[str, FloatArray]
) -> Mapping[str, FloatArray]:
    """Return `private`, whose heads are for the `fitted` weights, with those of them that differ from `encoders`."""
    if not is_copied(encoders):
        return private
    missing = {
        FITTED_KEY_PREFIX + sensor: weights
        for sensor, weights in fitted.items()
        if FITTED_KEY_PREFIX + sensor not in private
        if weights is not encoders[sensor] and not np.array_equal(weights, encoders[sensor])
    }
    return {**private, **missing} if missing else private


def select_task_keys(task_rows: TaskRows, keys: Digests) -> dict[str, Digests]:
    """Return the keys of each task's rows."""
    return {task: keys[rows] for task, rows in task_rows.items()}


def _locate_task_rows(task_keys: Mapping[str, Digests], keys: Digests) -> TaskRows:
    return {task: np.flatnonzero(np.isin(keys, selected_keys)) for task, selected_keys in task_keys.items()}
