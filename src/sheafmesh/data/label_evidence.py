"""What the labels of some samples say about the clusters of one sensor's readings."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from sheafmesh.data import label_matches
from sheafmesh.data.duplicates import Matrix
from sheafmesh.data.retention import summarize_readings
from sheafmesh.data.scenes import Indices
from sheafmesh.data.sketches import standardize_labels
from sheafmesh.storage.types import FloatArray, SampleBatch


@dataclass(frozen=True)
class LabelEvidence:
    """Covers `rows` of `samples`. Its methods take ascending indices into `rows`, and compute nothing before a call."""

    sensor: str
    samples: SampleBatch
    rows: Indices

    def select_rows(self, indices: Indices) -> "LabelEvidence":
        """Return the evidence of only those rows."""
        return replace(self, rows=self.rows[indices])

    def repeats_labels(self, later: Indices, earlier: Indices) -> bool:
        """Return whether the readings at `later` explain the same labels as those at `earlier`."""
        matches = label_matches.list_label_matches(self._sketches, self._task_labels, later, earlier)
        return bool(matches) and all(len(item.covering_rows) for item in matches)

    def needs_own_readings(self, later: Indices, earlier: Indices) -> bool:
        """Return whether the readings at `later` explain their labels, and those at `earlier` do not."""
        return bool(label_matches.list_label_matches(self._sketches, self._task_labels, later, earlier))

    def has_other_scale(self, narrow: Indices, wide: Indices) -> bool:
        """Return the result of `label_matches.has_other_scale`."""
        return label_matches.has_other_scale(self._sketches, self._task_labels, narrow, wide)

    def needs_feature(self, points: Matrix, feature_index: int) -> bool:
        """Return the result of `label_matches.needs_feature` for each row's `points`."""
        return label_matches.needs_feature(points, self._task_labels, feature_index)

    def find_neutral_direction(self, points: Matrix) -> Matrix:
        """Return the unit vector along which each row's `points` covary least with the labels, as across a road."""
        labels = np.hstack([points[:, :0], *map(standardize_labels, self._task_labels)])
        products = (points - points.mean(axis=0)).T @ (labels - labels.mean(axis=0))
        direction = np.linalg.eigh(products @ products.T)[1][:, 0]
        return np.asarray(-direction * np.sign(direction[np.abs(direction).argmax()]))  # LAPACK leaves the sign open.

    @cached_property
    def _sketches(self) -> Matrix:
        return summarize_readings({self.sensor: self.samples.inputs[self.sensor][self.rows]}).sketches[self.sensor]

    @cached_property
    def _task_labels(self) -> list[FloatArray]:
        return [labels[self.rows] for labels in self.samples.labels.values()]
