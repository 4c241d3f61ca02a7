"""Decides when a round keeps the heads of the last fit, which saves their computation and their checkpoint.

A converged node's outputs change by about 1e-4 per round, yet every bit of its heads does. The heads are kept while
their rows are the same, and their embeddings and the sheaf's pull stay within a tolerance. A drift estimate always
refits them, at intervals of 32 to 512 rounds. journal/unchanged-work.md has the measurements.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from sheafmesh.model.head_trainer import HeadResult
from sheafmesh.model.heads import HeadCoupler, HeadFit
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks.stalk import Matrix

# The relative change that causes a refit: of the embeddings, of the linear outputs, and of the kernels in one round.
REFIT_TOLERANCE = 0.01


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
    samples: SampleBatch
    coupler: RecordingCoupler | None
