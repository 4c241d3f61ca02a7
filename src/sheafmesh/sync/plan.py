"""The step plan: every size and rate of one entry, as a pure function of the log's progress.

Steps have their full size for the first few entries, and then follow a power law down to a floor. The step and the
served average each also have a least rate in proportion to the freshness of the labels (`freshness.py`), so a fleet of
any age learns new labels like a young one. journal/outer-optimizer.md,
journal/shared-encoder.md and journal/streams.md have the measurements.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from sheafmesh.model.parameters import STEPS
from sheafmesh.sync.progress import Progress


@dataclass(frozen=True)
class PlanParameters:
    """Constants of the protocol. Stored logs are replayed with those of the served average, which cannot change."""

    full_rate_step_count: int = 8
    rate_exponent: float = 0.7
    min_rate: float = 0.1
    fresh_rate: float = 0.7  # At a freshness of 1.

    # At a rate of 1 in a fleet of `reference_weight`: the singular value of each side of a rank-1 step, and the decay.
    step_size: float = 0.58
    weight_decay: float = 0.07
    reference_weight: int = 400
    # A larger fleet's mean is less noisy, so its step is larger and its decay weaker, by these powers of its weight.
    step_weight_exponent: float = 0.12
    decay_weight_exponent: float = 0.35
    max_weight_ratio: float = 8.0
    # The decay removes the random initial weights. Its limit rises over this range with the weight of the stored
    # labels, since a few labels cannot replace them.
    max_weight_decay_range: tuple[float, float] = (0.125, 0.2)
    max_decay_weight_range: tuple[int, int] = (8, 32)

    # The served average spans the step count over a number in this range, which grows with the fleet's weight.
    averaging_count_range: tuple[float, float] = (2.2, 4.0)
    # A fleet with few labels then memorises rows, so after this many steps the average nearly stops. The count grows
    # with the evidence or the squared weight of a larger fleet, and if entries are small for the encoder.
    averaged_step_count: int = 10
    small_fleet_label_count: int = 1000
    small_fleet_weight: int = 56
    fresh_averaging_rate: float = 0.4  # At a freshness of 1.
    # Beside many learned labels, a few new ones teach less than the weights vary by fitting their noise. So that rate
    # is scaled down, to the least scale, in a log with less than this freshness and more than this evidence.
    full_averaging_freshness: float = 0.6
    full_averaging_evidence: int = 400
    min_averaging_scale: float = 0.3
    # Without fresh labels, training ends below this rate. A large fleet reaches it after 512 steps.
    converged_averaging_rate: float = 1 / 128


PARAMETERS = PlanParameters()


class StepPlan(NamedTuple):
    """`step_size` and `weight_decay` include `rate`. `vector_rate` scales the step of gains and running statistics."""

    rate: float
    step_size: float
    vector_rate: float
    weight_decay: float
    max_weight_decay: float
    averaging_rate: float
    local_step_count: int


def compute_step_plan(progress: Progress, weight: int = 0, entry_capacity: float = 1.0) -> StepPlan:
    """Return the plan of the step that leads to `progress`.

    An entry with a fraction of the usual `weight`, as after a failover, steps that fraction as far; 0 means the usual
    one. `entry_capacity` is below 1 if entries are small for the model. `averaging_rate` is the same on every CPU.
    """
    step_count, mean_weight = max(1, progress.step_count), progress.mean_weight or 1.0
    weight_fraction, fleet_size = weight / mean_weight or 1.0, mean_weight / PARAMETERS.reference_weight
    scheduled_rate = max(_compute_scheduled_rate(step_count), PARAMETERS.fresh_rate * progress.freshness)
    rate = min(scheduled_rate * weight_fraction, 1.0)
    fleet_factor = min(fleet_size, PARAMETERS.max_weight_ratio) ** PARAMETERS.step_weight_exponent
    return StepPlan(
        rate=rate,
        step_size=progress.training_fraction * rate * PARAMETERS.step_size * fleet_factor,
        vector_rate=progress.training_fraction * min(1.0, weight_fraction),
        weight_decay=rate * PARAMETERS.weight_decay / fleet_size**PARAMETERS.decay_weight_exponent,
        max_weight_decay=float(
            np.interp(progress.last_stored_weight, PARAMETERS.max_decay_weight_range, PARAMETERS.max_weight_decay_range)
        ),
        averaging_rate=_compute_averaging_rate(progress, entry_capacity),
        local_step_count=round(STEPS.step_count * scheduled_rate),
    )


def is_converged(progress: Progress, entry_capacity: float) -> bool:
    """Return whether no label is fresh, and further steps would hardly move the served weights."""
    if progress.averaging_rule and not progress.averaging_rule.step_count:  # Version 5 limited this entry's rate.
        progress = replace(progress, averaging_rule=None)
    min_rate = PARAMETERS.converged_averaging_rate * entry_capacity
    return not progress.freshness and _compute_averaging_rate(progress, entry_capacity) < min_rate


def _compute_scheduled_rate(step_count: int) -> float:
    rate: float = min(1.0, PARAMETERS.full_rate_step_count / step_count) ** PARAMETERS.rate_exponent
    return max(rate, PARAMETERS.min_rate)


def _compute_averaging_rate(progress: Progress, entry_capacity: float) -> float:
    min_count, max_count = PARAMETERS.averaging_count_range
    count = min_count + (max_count - min_count) * min(1.0, progress.mean_weight / PARAMETERS.reference_weight)
    size = progress.fleet_weight / PARAMETERS.small_fleet_weight
    scale = max(1.0, progress.evidence / PARAMETERS.small_fleet_label_count, size * size) / entry_capacity
    step_count = max(progress.step_count, count)
    averaged_step_count, min_rate = PARAMETERS.averaged_step_count, _compute_min_averaging_rate(progress)
    if rule := progress.averaging_rule:
        averaged_step_count, min_rate = rule.step_count, min(scale * rule.base_rate, rule.max_rate) * rule.rate_factor
    decline = min(1.0, scale * averaged_step_count / step_count)
    return max(count / step_count * decline * decline, min_rate)


def _compute_min_averaging_rate(progress: Progress) -> float:
    scale = max(
        progress.freshness / PARAMETERS.full_averaging_freshness,
        PARAMETERS.full_averaging_evidence / max(progress.evidence, 1.0),
        PARAMETERS.min_averaging_scale,
    )
    return PARAMETERS.fresh_averaging_rate * progress.freshness * min(scale, 1.0)
