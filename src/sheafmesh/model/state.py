"""Encoder layouts and immutable model values. Arrays are never written after they are put in one of these."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.data.reading_sets import ReadingSet
from sheafmesh.model.parameters import STEPS
from sheafmesh.model.validation import Residuals, ScoredRows, TaskScore
from sheafmesh.storage.types import FloatArray

if TYPE_CHECKING:
    from sheafmesh.model.embeddings import EmbeddingCache
    from sheafmesh.model.site_tracking import SiteState

# An encoder's weights are one flat vector: the row-major concatenation of matrices of these (rows, columns) shapes.
EncoderLayout = tuple[tuple[int, int], ...]
RowIndices = NDArray[np.intp]
# By task and subset of sensors. The weight of `validation.ALL_SENSORS` also applies to a subset that has none.
MemberWeights = dict[str, dict[str, float]]
FITTED_KEY_PREFIX = "fitted/"  # In `ModelState.private`, followed by a sensor: the result of `get_weights`.


def list_matrix_sizes(layout: EncoderLayout) -> list[int]:
    """Return the number of elements of each matrix of `layout`."""
    return [rows * columns for rows, columns in layout]


def count_parameters(layout: EncoderLayout) -> int:
    """Return the length of the flat vector that `layout` describes."""
    return sum(list_matrix_sizes(layout))


def split_matrices(flat: FloatArray, layout: EncoderLayout) -> list[FloatArray]:
    """Return a view of `flat` for each matrix of `layout`."""
    matrices, offset = [], 0
    for rows, columns in layout:
        matrices.append(flat[offset : offset + rows * columns].reshape(rows, columns))
        offset += rows * columns
    return matrices


@dataclass(frozen=True)
class ModelState:
    """A node's model: flat encoder weights by sensor, and its private heads and fusion parameters by name.

    `config` has the sensors and encoders of a model that was trained under another configuration than the node's.
    The outputs are a weighted mean with those of the `members`, in which this model has the weight that they leave.
    """

    encoders: Mapping[str, FloatArray]
    private: Mapping[str, FloatArray]
    config: NodeConfig | None = None
    members: tuple["Member", ...] = ()

    def get_weights(self, sensor: str) -> FloatArray:
        """Return the weights on which the heads are fitted. They trail `encoders` after a fit of several rounds."""
        return self.private.get(FITTED_KEY_PREFIX + sensor, self.encoders[sensor])

    def is_identical(self, other: "ModelState") -> bool:
        """Return whether `other` consists of the same array objects, with equal weights for its members."""
        own, others = (
            {
                (index, key): id(array)
                for index, part in enumerate((model.encoders, model.private))
                for key, array in part.items()
            }
            for model in (self, other)
        )
        if own != others or self.config is not other.config or len(self.members) != len(other.members):
            return False
        pairs = zip(self.members, other.members, strict=True)
        return all(
            first.weights == second.weights and first.model.is_identical(second.model) for first, second in pairs
        )


class Member(NamedTuple):
    """A further model of a mixture. It has its own `config`, and no members."""

    model: ModelState
    weights: MemberWeights


class UpdateVerdict(Enum):
    """The result of a node's check of its own update."""

    ACCEPTED = auto()
    HARMFUL = auto()  # It raises the node's loss, which a correct update can do by overshooting.
    FAULTY = auto()  # A correct machine cannot have computed it.


@dataclass(frozen=True)
class EncoderUpdate:
    """The finite change that one round of local training proposes for an encoder, and the labels behind it.

    `reliability`, at most 1, is low if the labels cannot be predicted on held-out rows, as when they are random.
    `sample_fingerprint` is equal on nodes that store the same samples, and 0 if it is unknown.
    `trained_fraction` of the samples are behind `delta`; see `TrainingSet.compute_trained_fraction`.
    `withdrawn_count` samples with a reading of this sensor have been deleted or relabelled since the store was created.
    `readings` identifies the samples for the privacy budget, and is None if they are unknown.
    `delta` is empty if the log has no use for one (`TrainingPlan.unneeded_sensors`). Its survey needs the other fields.
    The labels are unlearned if encoders that trained on them alone have a significantly lower error than the shared.
    """

    delta: FloatArray
    label_count: int
    reliability: float = 1.0
    sample_fingerprint: int = 0
    trained_fraction: float = 1.0
    withdrawn_count: int = 0
    readings: ReadingSet | None = None
    is_unlearned: bool = False
    novelty: float = 0.0  # Of the rows that have arrived since the previous update (`novelty.py`).
    verdict: UpdateVerdict = UpdateVerdict.ACCEPTED  # `verification.py` computes this field and the next two.
    error_ratio: float | None = None
    is_descending: bool = False


class UpdatePlan(NamedTuple):
    """Local steps from `encoders`, between two rounds and on the rows of the last one.

    Only the sensors of `last_updates`, which are that round's, need a delta. `entry_hashes` name their `encoders`.
    """

    encoders: Mapping[str, FloatArray]
    step_count: int
    last_updates: Mapping[str, EncoderUpdate]
    entry_hashes: Mapping[str, str]


class UpdateResult(NamedTuple):
    """The updates of an `UpdatePlan`, and the entries that they were trained from."""

    updates: Mapping[str, EncoderUpdate] = {}
    entry_hashes: Mapping[str, str] = {}


class LogEvidence(NamedTuple):
    """The labels from which a shared encoder has learned, and from which it will.

    `expected` is infinite in a new log, and if no privacy budget limits the updates. `has_lost_fork` is set in the
    round in which the weights move to another branch or begin to retrain after a deletion. `unlearning_id` changes
    with each such retraining, and `is_relearning` holds until that has learned this node's labels again.
    """

    learned: float
    expected: float
    has_lost_fork: bool = False
    unlearning_id: int = 0
    is_relearning: bool = False
    stored_weight: int = 0  # The sum over the holders of the root of their label count.
    is_relearning_incomplete: bool = False  # Outlasts `is_relearning` if the node's privacy budget limits its updates.
    is_budget_spent: bool = False
    is_cohort_sampled: bool = False  # `CohortRule.is_cohort_sampled`


class LogPosition(NamedTuple):
    """The entry whose weights a round serves, and a test of whether it is another entry or descends from that.

    In the round that first follows an operator's revert, the entries after `restored_index` are undone.
    `order_round` is that of the latest such order on this branch, or 0. `can_serve` tells whether the round's commit
    may serve an earlier entry in place of this one.
    """

    entry_id: tuple[int, int, int]
    has_ancestor: Callable[[tuple[int, int, int]], bool]
    restored_index: int | None = None
    order_round: int = 0
    can_serve: Callable[[tuple[int, int, int]], bool] = lambda entry_id: False


class RetiredLog(NamedTuple):
    """A log that trained without peers and ends with this round: its evidence, and the weights of its successor."""

    evidence: float
    initial_weights: FloatArray


@dataclass(frozen=True)
class TrainingPlan:
    """The weights to train from, where they differ from the served ones, and the number of local steps.

    A round that `is_frozen` takes no step. `evidence`, `positions` and `retired_logs` are for the private models.
    With `has_outer_optimizer`, `step_count` is scaled by the node's rows. Without, as in LOCAL, the local steps are all
    the training that a small node gets. `site` is another trainer's for the same rows, and replaces an own estimate.
    """

    encoders: Mapping[str, FloatArray] = field(default_factory=dict)
    step_count: int = STEPS.step_count
    has_outer_optimizer: bool = False
    is_frozen: bool = False
    is_converged: bool = False  # Then only new samples or encoders cause steps. Without any, the deltas are 0.
    evidence: Mapping[str, LogEvidence] = field(default_factory=dict)
    positions: Mapping[str, LogPosition] = field(default_factory=dict)
    retired_logs: Mapping[str, RetiredLog] = field(default_factory=dict)
    site: "SiteState | None" = None
    has_peers: bool = True  # Whether the node has ever had a peer.
    # The sensors whose updates are verified, each with the weights to compare the newest ones with, if a vote is due.
    good_weights: Mapping[str, FloatArray | None] = field(default_factory=dict)
    # What each log's newest entry will serve once it is active. The default is the served weights.
    newest_weights: Mapping[str, FloatArray] = field(default_factory=dict)
    keeps_tuning: bool = False  # The kernels' hyperparameters then continue even if the stepped weights start anew.
    full_cohort_sensors: frozenset[str] = frozenset()  # Those whose logs have a `CohortRule.is_cohort_full`.
    group_counts: Mapping[str, int] = field(default_factory=dict)  # Of the folding of each log's next step.
    # Those whose delta of this round would be discarded. They take no steps, unless the stepped weights need them.
    unneeded_sensors: frozenset[str] = frozenset()
    stores_weights: bool = False  # The commit stores the result's encoders, so a deferred fit needs no log entry.


@dataclass(frozen=True)
class TrainingResult:
    """`model` pairs the encoders to serve with refitted private parameters.

    `failed_reading_count` is the number of stored readings on which an encoder has newly failed.
    `failed_step_count` is the number of training steps that were skipped since the last result.
    `kept_entry_ids` name the entries of the model's encoders, if those are earlier than the plan's (`pending_fit.py`).
    """

    model: ModelState
    updates: Mapping[str, EncoderUpdate]
    held_out_score: float | None
    task_scores: Mapping[str, TaskScore] = field(default_factory=dict)
    failed_reading_count: int = 0
    scored_rows: Mapping[str, ScoredRows] = field(default_factory=dict)
    residuals: Mapping[str, Mapping[str, Residuals]] = field(default_factory=dict)  # By task and subset of sensors.
    site: "SiteState | None" = None
    reliability: float = 0.0  # As in `EncoderUpdate`, also of a round without updates.
    failed_step_count: int = 0
    kept_entry_ids: Mapping[str, tuple[int, int, int]] = field(default_factory=dict)
    embeddings: "EmbeddingCache | None" = None  # Those behind the heads, if a pass is slow.
