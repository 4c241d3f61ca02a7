"""Which holders contribute to a step: about `member_count` of those with the most labels and privacy budget.

Each survey carries a `CohortSummary` of the holders' values, from which the sequencer chooses the `CohortRule` of the
next entry. A holder with the value `v` is a member with the probability `min(1, v / threshold)`. Each task has its own
threshold and weight factor, since the encoder would otherwise learn only the task of the richest holders. In a fleet
with fewer holders than `member_count`, every probability and every factor is 1.

A survey counts the holders at any distance, but only those whose sums can make the step become members. So the
sequencer scales the counts by the *punctual fraction*, the part of the holders' value that its slot covers.

A survey is several entries old and may be incomplete. Three rules keep the cohort bounded nevertheless:

- A holder counts its value as at most `max_value_growth` times the least that it has recently reported.
- The probability of a holder that no survey has counted, as in a new log, falls with its distance from the sequencer.
- A survey with far fewer holders than the last one is taken as a sample of them.

journal/cohort-rule.md has the measurements.
"""

import hashlib
import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from itertools import zip_longest
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync import privacy
from sheafmesh.sync.outer import MAX_CONTRIBUTION_WEIGHT, weigh_update

# A value is rounded to `2 ** level`. Level 0 is a holder that cannot contribute.
MAX_LEVEL = 10
# Further tasks of a fleet share these indices.
MAX_TASK_COUNT = 8
PROBABILITY_UNITS = 1024
# Thresholds and weight factors are sent as one byte each, on a logarithmic scale.
_CODES_PER_OCTAVE = 8
_UNIT_FACTOR_CODE = 128
_LEVEL_VALUES = np.array([0, *(2**level for level in range(1, MAX_LEVEL + 1))], np.float64)
_THRESHOLDS = 2 ** (np.arange(256) / _CODES_PER_OCTAVE)
# The probability for each threshold code (rows) and level (columns).
_PROBABILITIES = np.minimum(1, _LEVEL_VALUES / _THRESHOLDS[:, None])

_Count = Annotated[int, msgspec.Meta(ge=0, lt=2**48)]
_TaskCodes = Annotated[bytes, msgspec.Meta(max_length=MAX_TASK_COUNT)]


@dataclass(frozen=True)
class CohortParameters:
    """Constants of the protocol. All holders of a fleet must use the same values."""

    # 100 members learn about as fast from rich holders, and slower without any. 400 add under 1% of the gap.
    member_count: int = 200
    # A cohort with this fraction of them takes longer local steps. Those gain with 50 members, and lose with 8.
    min_full_fraction: float = 0.125
    # Without these limits, a few holders of large archives would be the whole cohort.
    max_counted_sample_count: int = 100
    max_counted_budget: float = 20.0
    # A rare member spends what it has saved since its last turn, up to this fraction of its remaining budget.
    max_spending_fraction: float = 0.6
    # Members spend faster by the ratio of holders to members, up to this one, since others can replace them.
    max_spending_ratio: float = 2.5
    max_weight_factor: float = 8.0
    # A restart spends the charge that a holder has reserved. So it reserves one only if it would be a member after one
    # of this many entries from its head on, at this multiple of its probability.
    reserved_entry_count: int = 3
    reserved_probability_ratio: float = 2.0

    # The entry's survey is assumed to have one of the holder's last `report_count` reports.
    report_count: int = 3
    max_value_growth: float = 4.0
    # Holders whose values have risen further share this multiple of `member_count`.
    unsurveyed_member_ratio: float = 2.0
    # Beyond this many hops, the probability of an unsurveyed holder falls with the fourth power of the distance. In a
    # planar mesh, the holders beyond that radius then add as many members as those within it.
    unsurveyed_hop_count: int = 8
    distance_exponent: int = 4
    # A rule's holder count is at least this fraction of the previous rule's.
    min_survey_fraction: float = 0.8


PARAMETERS = CohortParameters()


class Candidate(NamedTuple):
    """A holder's state. `levels` are those of its last reports, the present one last. None of it is durable."""

    task_index: int
    levels: tuple[int, ...] = ()

    def record_level(self, level: int) -> "Candidate":
        """Return the state after a report of `level`. Call it once for each entry."""
        return self._replace(levels=(*self.levels, level)[-PARAMETERS.report_count :])


class TaskSummary(msgspec.Struct, array_like=True, frozen=True):
    """The holders that count for one task. `level_counts` is indexed by level, and has no trailing zeros.

    The sums are of each holder's probability under the rule that it knew, and of that probability times its weight.
    Both are in units of 1 / `PROBABILITY_UNITS`.
    """

    level_counts: Annotated[tuple[_Count, ...], msgspec.Meta(max_length=MAX_LEVEL + 1)] = ()
    probability_sum: _Count = 0
    weight_sum: _Count = 0

    @property
    def mean_weight(self) -> float:
        """The mean weight of a member, before its task's factor."""
        return max(1.0, self.weight_sum / max(1, self.probability_sum))

    def merge(self, other: "TaskSummary") -> "TaskSummary":
        """Return the summary of the holders of both."""
        level_counts = tuple(map(sum, zip_longest(self.level_counts, other.level_counts, fillvalue=0)))
        probability_sum = self.probability_sum + other.probability_sum
        return TaskSummary(level_counts, probability_sum, self.weight_sum + other.weight_sum)


class CohortSummary(msgspec.Struct, array_like=True, frozen=True):
    """The values of a subtree's holders, by task index. msgspec encodes and validates it as a part of a survey."""

    tasks: Annotated[tuple[TaskSummary, ...], msgspec.Meta(max_length=MAX_TASK_COUNT)] = ()

    @property
    def holder_count(self) -> int:
        return sum(sum(task.level_counts) for task in self.tasks)

    def merge(self, other: "CohortSummary") -> "CohortSummary":
        """Return the summary of both subtrees. The order of merges has no effect."""
        pairs = zip_longest(self.tasks, other.tasks, fillvalue=TaskSummary())
        return CohortSummary(tuple(first.merge(second) for first, second in pairs))


class CohortRule(msgspec.Struct, array_like=True, frozen=True):
    """What an entry carries. The default is the rule of a log without a survey, which only the distance limits."""

    threshold_codes: _TaskCodes = b""
    factor_codes: _TaskCodes = b""
    holder_count: _Count = 0
    has_few_members: bool = False

    @property
    def is_cohort_full(self) -> bool:
        """Whether the log is large, and no survey shows too few members for their mean to cancel what each overfits."""
        return self.is_cohort_sampled and not self.has_few_members

    @property
    def is_cohort_sampled(self) -> bool:
        """Whether the log has more holders than `member_count`, so that no step needs a particular one."""
        return self.holder_count > PARAMETERS.member_count


class ExpectedCohort(NamedTuple):
    """The mean number of members, and the mean of their total weight, which includes the tasks' factors."""

    member_count: float
    weight: float


def choose_task_index(node_id: str, node_tasks: Collection[str], fleet_tasks: Collection[str]) -> int:
    """Return the task for which a holder counts. Those with several tasks are spread evenly over them."""
    indices = [index for index, task in enumerate(sorted(fleet_tasks)) if task in node_tasks] or [0]
    return indices[int(_draw_uniform(f"task/{node_id}") * len(indices))] % MAX_TASK_COUNT


def compute_level(sample_count: float, remaining_budget: float) -> int:
    """Return the level of a holder's value, `sample_count ** 2 * remaining_budget`. The budget may be infinite."""
    if sample_count <= 0 or not privacy.is_contribution_affordable(remaining_budget):
        return 0
    sample_fraction = min(1.0, sample_count / PARAMETERS.max_counted_sample_count)
    budget_fraction = min(1.0, remaining_budget / PARAMETERS.max_counted_budget)
    return max(1, MAX_LEVEL + round(math.log2(sample_fraction**2 * budget_fraction)))


def compute_probability(rule: CohortRule, candidate: Candidate, hop_count: int) -> float:
    """Return the probability that a holder contributes after an entry.

    `hop_count` is its distance from the sequencer, or 0 if a survey has counted it.
    """
    if not candidate.levels:
        return 0.0
    codes = rule.threshold_codes
    code = codes[candidate.task_index] if candidate.task_index < len(codes) else max(codes, default=0)
    probability = _PROBABILITIES[code, candidate.levels[-1]]
    surveyed_limit = PARAMETERS.max_value_growth * _PROBABILITIES[code, min(candidate.levels)]
    unsurveyed_limit = PARAMETERS.unsurveyed_member_ratio * PARAMETERS.member_count / max(1, rule.holder_count)
    radius = PARAMETERS.unsurveyed_hop_count
    distance_factor = (radius / max(radius, hop_count)) ** PARAMETERS.distance_exponent
    return float(min(probability, max(surveyed_limit, unsurveyed_limit)) * distance_factor)


def is_member(probability: float, node_id: str, entry_index: int) -> bool:
    """Return whether the holder contributes after that entry. A restart or a fork repeats the same draw."""
    return _draw_uniform(f"member/{node_id}/{entry_index}") < probability


def may_become_member(probability: float, node_id: str, entry_index: int) -> bool:
    """Return whether a holder whose head has `entry_index` must reserve the privacy charge of a contribution."""
    indices = range(entry_index, entry_index + PARAMETERS.reserved_entry_count)
    return any(is_member(PARAMETERS.reserved_probability_ratio * probability, node_id, index) for index in indices)


def compute_spending_fraction(probability: float, rule: CohortRule) -> float:
    """Return the fraction of its remaining privacy budget that a holder spends when it is a member."""
    holder_ratio = min(max(rule.holder_count / PARAMETERS.member_count, 1.0), PARAMETERS.max_spending_ratio)
    usual_fraction = holder_ratio * privacy.PARAMETERS.spending_fraction
    return usual_fraction / max(probability, usual_fraction / PARAMETERS.max_spending_fraction)


def get_weight_factor(rule: CohortRule, task_index: int) -> float:
    """Return the factor on the weight of a member of that task."""
    if task_index >= len(rule.factor_codes):
        return 1.0
    factor = math.exp2((rule.factor_codes[task_index] - _UNIT_FACTOR_CODE) / _CODES_PER_OCTAVE)
    return min(factor, PARAMETERS.max_weight_factor)


def scale_weight(update: EncoderUpdate, factor: float) -> EncoderUpdate:
    """Return `update` with `factor` times its weight, as far as `MAX_CONTRIBUTION_WEIGHT` allows."""
    max_reliability = max(1.0, (MAX_CONTRIBUTION_WEIGHT - 1) / math.sqrt(max(1, update.label_count)))
    return replace(update, reliability=min(factor * update.reliability, max_reliability))


def compute_member_weight(update: EncoderUpdate, snr: float) -> int:
    """Return the weight of a contribution at `snr` without its task's factor, or 0. `update.delta` is not read."""
    return weigh_update(privacy.discount_weight(replace(update, delta=np.zeros(1, np.float32)), snr))[1] if snr else 0


def summarize_holder(candidate: Candidate, probability: float, weight: int) -> CohortSummary:
    """Return a holder's part of a survey. `weight` is the result of `compute_member_weight`."""
    level = candidate.levels[-1] if candidate.levels else 0
    scaled_probability = math.ceil(PROBABILITY_UNITS * probability)
    task = TaskSummary((0,) * level + (1,), scaled_probability, scaled_probability * weight)
    return CohortSummary((TaskSummary(),) * candidate.task_index + (task,))


def choose_rule(summary: CohortSummary, previous: CohortRule, punctual_fraction: float = 1.0) -> CohortRule:
    """Return the rule of the entry whose survey has `summary`, and whose parent has the rule `previous`."""
    if not summary.holder_count:
        return previous
    holder_count = max(summary.holder_count, int(PARAMETERS.min_survey_fraction * previous.holder_count))
    member_counts = _count_members(summary) * (punctual_fraction * holder_count / summary.holder_count)
    quota = _compute_quota(member_counts[:, 0])
    # A task with fewer holders than the quota gets code 0, with which all of them pass.
    threshold_codes = np.minimum((member_counts > quota).sum(axis=1), len(_THRESHOLDS) - 1)
    chosen_counts = member_counts[np.arange(len(member_counts)), threshold_codes]
    task_weights = chosen_counts * [task.mean_weight for task in summary.tasks]
    excluded_fraction = 1 - chosen_counts.sum() / member_counts[:, 0].sum() if chosen_counts.any() else 0.0
    factors = _compute_weight_factors(task_weights, excluded_fraction)
    factor_codes = _UNIT_FACTOR_CODE + np.rint(_CODES_PER_OCTAVE * np.log2(factors))
    has_few_members = 0 < float(chosen_counts.sum()) < PARAMETERS.min_full_fraction * PARAMETERS.member_count
    return CohortRule(_encode_codes(threshold_codes), _encode_codes(factor_codes), holder_count, has_few_members)


def estimate_cohort(summary: CohortSummary, rule: CohortRule, punctual_fraction: float = 1.0) -> ExpectedCohort:
    """Return what the holders in `summary` are expected to contribute after an entry with `rule`."""
    member_count = weight = 0.0
    codes = rule.threshold_codes.ljust(len(summary.tasks), bytes([max(rule.threshold_codes, default=0)]))
    for task_index, (task, counts) in enumerate(zip(summary.tasks, _count_members(summary), strict=True)):
        task_member_count = punctual_fraction * float(counts[codes[task_index]])
        member_count += task_member_count
        weight += task_member_count * max(1.0, task.mean_weight * get_weight_factor(rule, task_index))
    return ExpectedCohort(member_count, weight)


def _count_members(summary: CohortSummary) -> NDArray[np.float64]:
    """Return the expected number of members for each task (rows) and threshold code (columns)."""
    level_counts = np.zeros((len(summary.tasks), MAX_LEVEL + 1))
    for row, task in zip(level_counts, summary.tasks, strict=True):
        row[: len(task.level_counts)] = task.level_counts
    return np.asarray(level_counts @ _PROBABILITIES.T)


def _compute_quota(holder_counts: Sequence[float] | NDArray[np.float64]) -> float:
    """Return the most members of one task. What the small tasks leave of their shares goes to the others."""
    remaining_count = float(PARAMETERS.member_count)
    for index, holder_count in enumerate(sorted(holder_counts)):
        share = remaining_count / (len(holder_counts) - index)
        if holder_count > share:
            return share
        remaining_count -= holder_count
    return math.inf


def _compute_weight_factors(task_weights: NDArray[np.float64], excluded_fraction: float) -> NDArray[np.float64]:
    """Return factors that keep the total weight, and equalise the tasks' as far as the cohort excludes holders."""
    factors, has_members = np.ones(len(task_weights)), task_weights > 0
    if has_members.any():
        weights, limit = task_weights[has_members], PARAMETERS.max_weight_factor
        ratios = np.clip(weights.mean() / weights, 1 / limit, limit) ** excluded_fraction
        factors[has_members] = ratios * weights.sum() / (ratios @ weights)
    return factors


def _encode_codes(codes: NDArray[np.float64] | NDArray[np.intp]) -> bytes:
    return codes.astype(np.uint8).tobytes()


def _draw_uniform(seed: str) -> float:
    return int.from_bytes(hashlib.blake2b(seed.encode(), digest_size=6).digest()) / 2**48
