"""Decides when a round keeps the heads of the last fit, which saves their computation and their checkpoint.

A converged node's outputs change by about 1e-4 per round, yet every bit of its heads does. The heads are kept while
their rows are the same, and their embeddings and the sheaf's pull stay within a tolerance. A site estimate always
refits them, at intervals of 32 to 512 rounds. journal/unchanged-work.md has the measurements.
"""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any, NamedTuple, TypeVar

import numpy as np

from sheafmesh.data.buffer import TrainingRows
from sheafmesh.data.duplicates import locate_rows
from sheafmesh.model.head_trainer import HeadResult
from sheafmesh.model.heads import HeadCoupler, HeadFit
from sheafmesh.model.pending_fit import EntryIds
from sheafmesh.model.state import TrainingResult
from sheafmesh.model.validation import Residuals, ScoredRows
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.stalk import Matrix

# The relative change that causes a refit: of the embeddings, of the linear outputs, and of the kernels in one round.
REFIT_TOLERANCE = 0.01

_RowsT = TypeVar("_RowsT", ScoredRows, Residuals)
_ResultT = TypeVar("_ResultT", HeadResult, TrainingResult)


class RecordingCoupler:
    """Passes one fit's calls to `coupler`, so that later rounds can repeat them and the sheaf keeps its input."""

    def __init__(self, coupler: HeadCoupler) -> None:
        self._coupler = coupler
        self._heads: dict[str, tuple[HeadFit, FloatArray, FloatArray]] = {}
        self._labels: dict[str, FloatArray] = {}
        self.has_pull_changed = False

    def couple_head(self, task: str, fit: HeadFit, labels: FloatArray) -> FloatArray:
        self._heads[task] = fit, labels, (head := self._coupler.couple_head(task, fit, labels))
        return head

    def couple_labels(self, task: str, labels: FloatArray) -> Matrix | None:
        self._labels[task] = labels
        return self._coupler.couple_labels(task, labels)

    def repeat_calls(self, coupler: HeadCoupler) -> None:
        """Give `coupler` the recorded fits, and set `has_pull_changed` if it would now serve other outputs."""
        for task, labels in self._labels.items():
            coupler.couple_labels(task, labels)
        for task, (fit, labels, head) in self._heads.items():
            changes = fit.features @ (coupler.couple_head(task, fit, labels) - head).T
            self.has_pull_changed |= not np.mean(changes**2) <= REFIT_TOLERANCE**2 * fit.targets.var(axis=0).mean()


class FittedHeads(NamedTuple):
    """A fit's result, and its inputs. `private` also has the input states, the fusion and the stepped weights."""

    private: Mapping[str, FloatArray]
    result: HeadResult
    rows: TrainingRows
    coupler: RecordingCoupler | None
    encoders: Mapping[str, FloatArray]
    entry_ids: EntryIds


def renumber_rows(result: _ResultT, old: TrainingRows, new: TrainingRows) -> _ResultT:
    """Return `result` with the row numbers of `new`, so that they pair with other models' after an eviction."""
    indices = locate_rows(old.keys, new.keys)

    def renumber_item(item: _RowsT) -> _RowsT:
        positions = indices[item.numbers - (old.added_row_count - len(old.keys))]
        item = item._replace(numbers=positions + new.added_row_count - len(new.keys))
        fields: list[Any] = [field[positions >= 0] if isinstance(field, np.ndarray) else field for field in item]
        return type(item)(*fields)

    changes: dict[str, Any] = {
        "scored_rows": {task: renumber_item(item) for task, item in result.scored_rows.items()},
        "residuals": {
            task: {subset: renumber_item(item) for subset, item in subsets.items()}
            for task, subsets in result.residuals.items()
        },
    }
    return result._replace(**changes) if isinstance(result, HeadResult) else replace(result, **changes)
