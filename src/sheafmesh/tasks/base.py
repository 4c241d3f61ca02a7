"""The interface of a task.

    user's array -- convert_labels --> labels -- compute_targets --> targets, to which the head is fitted
    head's linear outputs -- convert_outputs --> predictions -- compute_metrics, with the labels --> metrics

Labels and targets are float32 matrices with one row per sample. NaN marks a missing value, so `~isnan` is their mask.
"""

from abc import ABC, abstractmethod
from typing import TYPE_CHECKING, Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.drift.protocols import LabelExperts, Rotations
from sheafmesh.tasks.labels import convert_to_matrix
from sheafmesh.tasks.stalk import LabelStalk

if TYPE_CHECKING:
    from torch import Tensor

SCORE_METRIC = "score"

Metrics = dict[str, float]


class Calibration(NamedTuple):
    """The map `scale * outputs + offset` that is folded into a fitted head. Each is a scalar or one value a target."""

    scale: FloatArray | float = 1.0
    offset: FloatArray | float = 0.0


class Task(ABC):
    """A prediction problem. Instances are immutable and shared between threads.

    A subclass sets `output_size` and implements `compute_metrics`; every other member has a default.
    """

    output_size: int  # Predicted values per row.
    output_name: str = "output"  # The output tensor's name in the HTTP API.
    depends_on_antenna: bool = False  # Whether the peers in `shared_antenna_peer_ids` have the same head to learn.

    @property
    def label_size(self) -> int:
        """The number of stored label values per row."""
        return self.output_size

    def convert_labels(self, array: NDArray[Any]) -> FloatArray:
        """Return (rows, label_size) labels to store. Raise a `ValueError` that names the first invalid row.

        A row's result must not depend on the other rows, and converting stored labels must not change them.
        Only a beam task in dB is exempt from the latter, since `normalized_powers.py` marks its stored labels.
        """
        return convert_to_matrix(array, self.label_size).astype(np.float32)

    def compute_targets(self, labels: FloatArray) -> FloatArray:
        """Return the (rows, targets) values that a head regresses on, of about unit scale, for labelled rows."""
        return labels

    def find_labelled_outputs(self, labels: FloatArray) -> NDArray[np.bool_]:
        """Return, for each value of `labels`, whether its row teaches that output. Each output keeps its own rows."""
        return np.asarray(~np.isnan(labels))

    def convert_outputs(self, outputs: "Tensor") -> "Tensor":
        """Convert a head's (rows, targets) outputs to (rows, output_size) predictions, with exportable operators."""
        return outputs

    @abstractmethod
    def compute_metrics(self, predictions: FloatArray, labels: FloatArray) -> Metrics:
        """Return named metrics for one or more labelled rows. `score` runs from 0 to 100, and higher is better.

        Omit a metric that the rows do not define.
        """

    def count_scored_rows(self, predictions: FloatArray, labels: FloatArray) -> int:
        """Return the number of rows on which the score depends. It sets the least margin of error."""
        return len(labels)

    def bind_population(self, labels: FloatArray) -> "Task":
        """Return the task that scores a part of a node's `labels`, if the score depends on that part's variance."""
        return self

    def calibrate_outputs(self, held_out_outputs: FloatArray, labels: FloatArray) -> Calibration:
        """Return the map from the scale of the targets to the scale that `convert_outputs` expects."""
        return Calibration()

    def smooth_targets(self, targets: FloatArray) -> FloatArray:
        """Return complete `targets` after a linear prior across their columns. Only served heads use it."""
        return targets

    def get_feature_scales(self, embedding_size: int) -> FloatArray:
        """Return a factor for each embedding dimension. A smaller factor penalises that dimension's weights more."""
        return np.ones(embedding_size, np.float32)

    def estimate_rotations(
        self, features: FloatArray, labels: FloatArray, periods: NDArray[np.intp], first_rows: NDArray[np.intp]
    ) -> Rotations | None:
        """Return the effect of the declared moves of the antenna, or None if they do not concern the labels.

        The rows are those of the head, in order of arrival. `periods` is the number of moves before each.
        For each move, `first_rows` has the first row that shows the site as it was just before it.
        """
        return None

    def create_experts(self, labels: FloatArray) -> LabelExperts | None:
        """Return the experts that follow an undeclared change among the head's `labels`, if the task has any."""
        return None

    def create_label_stalk(self) -> LabelStalk | None:
        """Return the task's label statistics for the sheaf, if it has any. Its head is coupled in either case."""
        return None

    def bind_node(self, config: NodeConfig) -> Self:
        """Return the task as it is on one node, if it depends on that node's hardware."""
        return self


def split_target_blocks(targets: FloatArray) -> FloatArray:
    """Return (blocks, rows, size) for the widest equal blocks of columns within which each row is known or NaN."""
    is_missing = np.isnan(targets)
    boundaries = np.flatnonzero((is_missing[:, 1:] != is_missing[:, :-1]).any(axis=0)) + 1
    size = int(np.gcd.reduce([*boundaries, targets.shape[1]]))
    return targets.reshape(len(targets), -1, size).swapaxes(0, 1)


def find_labelled_rows(labels: FloatArray) -> NDArray[np.bool_]:
    """Return whether each row of `labels` has at least one value."""
    return np.asarray(~np.isnan(labels).all(axis=1))
