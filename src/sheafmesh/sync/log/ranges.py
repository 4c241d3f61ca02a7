"""What a hop checks in a sum or a survey, as pure functions. A value out of range is refused whole, never clipped."""

import math
from collections.abc import Sequence

import numpy as np

from sheafmesh.data.buffer import MAX_BUFFERED_ROWS
from sheafmesh.model.state import EncoderLayout, split_matrices
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.cohort import MAX_LEVEL, PROBABILITY_UNITS
from sheafmesh.sync.log.labels import DeletedLabels
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.tally import decode_size
from sheafmesh.sync.lowrank import Basis, Factor, FactorCodec
from sheafmesh.sync.outer import MAX_CONTRIBUTION_WEIGHT

# The most rows that a training buffer holds before it is thinned.
_MAX_HOLDER_LABEL_COUNT = 2 * MAX_BUFFERED_ROWS


def compute_update_size(delta: FloatArray, layout: EncoderLayout) -> float:
    """Return the norm of the matrices of `delta`. Its vectors are left out: running statistics follow the readings."""
    return math.hypot(*(float(np.linalg.norm(item)) for item in split_matrices(delta, layout) if min(item.shape) > 1))


def compute_sum_size(codec: FactorCodec, factor: Factor, basis: Basis, weight: int, contributor_count: int) -> float:
    """Return the norm of a sum's matrices per unit of `weight`, scaled so that it compares with one update's size."""
    parts = zip(codec.layout, codec.split_factor(factor, basis.shape), strict=True)
    norm = math.hypot(*(float(np.linalg.norm(side)) for shape, part in parts if min(shape) > 1 for side in part))
    cancellation = math.pow(min(contributor_count, CHECKS.max_cancelling_count), CHECKS.cancellation_exponent)
    return norm / max(weight, CHECKS.min_size_weight) * cancellation


def compute_step_size(codec: FactorCodec, step: Factor, basis: Basis) -> float:
    """Return the greatest `StepPlan.step_size` that a side of one of the matrices of `step` corresponds to."""
    parts = zip(codec.layout, codec.split_factor(step, basis.shape), strict=True)
    sides = (side for shape, part in parts if min(shape) > 1 for side in part if side.size)
    return max((float(np.linalg.norm(side)) / math.pow(min(side.shape), 0.25) for side in sides), default=0.0)


def compute_sending_scale(size: float, size_level: int | None) -> float:
    """Return the factor of at most 1 with which a correct node's sum of `size` is in range at the next hop."""
    max_size = math.inf if size_level is None else CHECKS.max_sent_size_ratio * decode_size(size_level)
    return max_size / size if size > max_size else 1.0


def find_sum_violation(size: float, weight: int, contributor_count: int, size_level: int | None) -> str | None:
    """Return why a sum is out of range in a fleet whose updates have `size_level`, or None."""
    if not 0 < contributor_count <= weight <= MAX_CONTRIBUTION_WEIGHT * contributor_count:
        return f"weight={weight} is out of range for contributor_count={contributor_count}"
    if size_level is not None and not size <= (max_size := CHECKS.max_size_ratio * decode_size(size_level)):
        return f"size={size:.3g} exceeds {max_size:.3g}"
    return None


def find_survey_violation(statistics: SubtreeStatistics) -> str | None:
    """Return which count of a survey its holders cannot have, or None."""
    labels, tally, holder_count = statistics.labels, statistics.tally, statistics.holder_count
    max_weight = math.ceil(math.sqrt(_MAX_HOLDER_LABEL_COUNT)) * holder_count
    deleted = labels.deleted or DeletedLabels()
    max_cohort_weight = PROBABILITY_UNITS * MAX_CONTRIBUTION_WEIGHT * holder_count
    limits = (
        ("label_count", labels.label_count, _MAX_HOLDER_LABEL_COUNT * holder_count),
        ("stored_weight", labels.stored_weight, max_weight),
        ("holder_weight", labels.holder_weight, max_weight),
        ("spent_weight", labels.spent_weight, max_weight),
        ("masked_weight", labels.masked_weight, max_weight),
        ("deleted.weight", deleted.weight, max_weight),
        ("deleted.label_count", deleted.label_count, _MAX_HOLDER_LABEL_COUNT * holder_count),
        ("deleted.pooled_count", deleted.pooled_count, deleted.label_count),
        ("report count", len(labels.reports), holder_count),
        *(("present_count", item.present_count, _MAX_HOLDER_LABEL_COUNT) for item in labels.reports),
        *(("remaining_count", item.deletion.remaining_count, _MAX_HOLDER_LABEL_COUNT) for item in labels.reports),
        ("digest count", sum(count for _, count in tally.digests.counts), tally.digests.voter_count),
        ("voter_count", max(tally.digests.voter_count, tally.votes.voter_count, tally.size_count), holder_count),
        ("flapping_count", statistics.flapping_count, holder_count),
        ("cohort.holder_count", statistics.cohort.holder_count, holder_count),
        ("cohort weight", sum(task.weight_sum for task in statistics.cohort.tasks), max_cohort_weight),
        ("total_value", statistics.return_times.total_value, 2**MAX_LEVEL * holder_count),
        ("worse_count", tally.votes.worse_count, tally.votes.voter_count),
        ("harmed_count", tally.votes.harmed_count, tally.votes.worse_count),
    )
    return next((f"{name}={value} exceeds {limit}" for name, value, limit in limits if value > limit), None)


def is_sum_altered(output: Factor, inputs: Sequence[Factor]) -> bool:
    """Return whether `output`, a decoded sum, differs from the sum of `inputs` by more than quantisation explains.

    The quantiser's error has zero mean, so the component of `output` along the exact sum keeps its length.
    """
    expected = np.array(inputs, np.float64).sum(axis=0)
    squared_norm = float(expected @ expected)
    return not squared_norm / 2 <= float(output @ expected) <= 2 * squared_norm


def is_opposed(factor: Factor, step: Factor, total_norm: float) -> bool:
    """Return whether `factor` points against the rest of a total of `total_norm`, which it is a part of.

    An entry's `step` stands in for the total, so that every node can tell from the entry alone.
    """
    norm, step_norm = float(np.linalg.norm(factor)), float(np.linalg.norm(step))
    product = float(factor @ step) * total_norm / max(CHECKS.step_cosine * step_norm, 1e-30)
    return product - norm * norm < CHECKS.max_opposed_cosine * norm * total_norm
