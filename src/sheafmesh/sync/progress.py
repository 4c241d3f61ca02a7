"""What a branch of the log has learned from, and what it learns from now. Each entry carries one `Progress`.

A branch's `evidence` is the number of distinct labels that its weights reflect. It approaches the label count of the
holders that contribute or have contributed, at a limited speed, and never falls. Branches are ordered by the part
of it that *remains* after deletions (`log/ledger.py`).
Its `coverage` does the same for the sum of the holders' weights, but falls when labels are deleted or relabelled.
A branch that falls short of its coverage is anchored (`anchoring.py`). journal/forks.md has the measurements.
"""

import math
from dataclasses import dataclass
from typing import Annotated

import msgspec
from msgspec.structs import replace

from sheafmesh.sync.anchoring import Anchoring

_Count = Annotated[int, msgspec.Meta(ge=0, lt=2**48)]
# `Progress` holds fractional quantities as multiples of 1 / UNITS.
UNITS = 100
FRESHNESS_UNITS = 1000


@dataclass(frozen=True)
class ProgressParameters:
    """Constants of the protocol. All holders of a fleet must use the same values."""

    # Per entry, the square root of the evidence grows by this fraction of its distance to that of the label count,
    evidence_growth_fraction: float = 0.15
    # and by at most this much: after n entries from genesis, weights are worth at most (4 n)^2 labels.
    max_evidence_growth: float = 4.0
    # Evidence is compared by this many leading bits, so that one more step at a fork does not decide it.
    evidence_bit_count: int = 5
    survey_smoothing: float = 0.125
    # If the weight of new or deleted labels exceeds this fraction of the others', the anchor is relaxed to
    # their fraction of the total,
    restart_weight_fraction: float = 0.25
    # and the rate schedule moves back to this many steps per square root of the evidence, times the others' fraction.
    restart_step_ratio: float = 0.5
    # Labels become predictable during this many steps. A later rise of their weight is like new labels.
    settling_step_count: int = 24
    # A deletion of this fraction of a branch's labels releases the anchor although holders are absent.
    large_deletion_fraction: float = 0.2
    # The least training fraction, over the fraction of the coverage that is fresh. The anchor lacks those labels.
    fresh_training_ratio: float = 2.0
    weight_smoothing_step_count: int = 64
    # An entry's weight is at most this multiple of `mean_weight`.
    max_weight_ratio: float = 4.0


PARAMETERS = ProgressParameters()


def compute_evidence_level(evidence: float) -> int:
    """Return the leading bits of the scaled root of `evidence`. Successive levels are 6 to 13% of it apart."""
    scaled_root = math.isqrt(int(evidence) * UNITS**2)
    shift = max(0, scaled_root.bit_length() - PARAMETERS.evidence_bit_count)
    return scaled_root >> shift << shift


def advance_root(scaled_root: int, label_count: int) -> int:
    """Return the scaled root of an evidence after one more entry on `label_count` labels."""
    distance = max(0.0, math.sqrt(label_count) - scaled_root / UNITS)
    growth = min(PARAMETERS.evidence_growth_fraction * distance, PARAMETERS.max_evidence_growth)
    return scaled_root + int(UNITS * growth)


_Rate = Annotated[float, msgspec.Meta(ge=0, le=1)]


class AveragingRule(msgspec.Struct, array_like=True, frozen=True):
    """Replaces the step plan's constants for the served average, in entries that earlier releases stored."""

    step_count: _Count
    base_rate: _Rate
    max_rate: _Rate
    rate_factor: _Rate


class Progress(msgspec.Struct, array_like=True, frozen=True):
    """The state after an entry. A *step* is an entry with a factor."""

    step_count: _Count = 0  # The position in the rate schedule.
    scaled_evidence_root: _Count = 0
    coverage: _Count = 0
    mean_label_count: _Count = 0
    mean_holder_weight: _Count = 0
    scaled_mean_weight: _Count = 0  # Of the contributions to the steps that were not anchored.
    last_stored_weight: _Count = 0
    known_stored_weight: _Count = 0  # The greatest with which the branch has trained.
    anchoring: Anchoring = Anchoring()
    fleet_weight: _Count = 0  # `known_stored_weight` for the step plan.
    averaging_rule: AveragingRule | None = None
    reliable_percentage: _Count = 0  # The holders' weight over their stored weight, as the schedule has trained.
    retraining_round: _Count = 0  # Of the latest entry at which a deletion restarted the training.
    # That entry moved the weights this far back to the initial ones.
    erased_percentage: Annotated[int, msgspec.Meta(ge=0, le=100)] = 0
    # The holders' mean by weight (`freshness.py`).
    scaled_freshness: Annotated[int, msgspec.Meta(ge=0, le=FRESHNESS_UNITS)] = 0
    group_count: _Count = 0  # Of the next step's folding (`model/folding.py`), or 0 for none.
    # The initial weights to which `erased_percentage` refers have their matrices scaled to this.
    initial_percentage: Annotated[int, msgspec.Meta(ge=0, le=100)] = 100

    @property
    def evidence(self) -> float:
        return self.scaled_evidence_root**2 / UNITS**2

    @property
    def mean_weight(self) -> float:
        return self.scaled_mean_weight / UNITS

    @property
    def freshness(self) -> float:
        return self.scaled_freshness / FRESHNESS_UNITS

    @property
    def training_fraction(self) -> float:
        fresh_fraction = self.freshness * self.anchoring.present_percentages[-1] / 100
        return max(self.anchoring.training_fraction, min(1.0, PARAMETERS.fresh_training_ratio * fresh_fraction))

    def record_labels(self, label_count: int) -> "Progress":
        """Return the state after any entry whose survey has `label_count`. Holders with spent budgets send no step."""
        if not self.step_count:
            return self
        mean_label_count = self._update_mean(self.mean_label_count, label_count, self.step_count)
        scaled_root = advance_root(self.scaled_evidence_root, min(label_count, mean_label_count))
        return replace(self, scaled_evidence_root=scaled_root, mean_label_count=mean_label_count)

    def is_retraining_weight(self, deleted_weight: int) -> bool:
        """Return whether deleted labels of `deleted_weight` suffice to retrain."""
        return deleted_weight > PARAMETERS.restart_weight_fraction * max(0, self.known_stored_weight - deleted_weight)

    def start_retraining(
        self, entry_round: int, deleted_weight: int, deleted_fraction: float, stored_weight: int, spent_weight: int
    ) -> "Progress":
        """Return the state that unlearns `deleted_fraction` of the labels. The last two weights are the survey's.

        Steps without the anchor also unlearn the absent holders' labels, so only a large deletion releases it then.
        It also erases its fraction of the weights, since steps alone never reach what a new encoder would learn.
        Holders with spent privacy budgets could never teach theirs again, so their part of both stays.
        """
        known_weight = max(1, self.known_stored_weight)
        kept_weight, present_weight = max(0, known_weight - deleted_weight), min(known_weight, stored_weight)
        is_large = deleted_fraction > PARAMETERS.large_deletion_fraction
        restart_step = self.compute_restart_step((spent_weight if is_large else kept_weight) / known_weight)
        erased_fraction = min(deleted_fraction, max(0.0, 1 - spent_weight / known_weight)) if is_large else 0.0
        state = replace(
            self,
            step_count=min(self.step_count, restart_step),
            anchoring=self.anchoring.relax(deleted_fraction),
            reliable_percentage=0,
            retraining_round=entry_round,
            erased_percentage=int(100 * erased_fraction),
        )
        if not is_large and kept_weight > (1 + PARAMETERS.restart_weight_fraction) * stored_weight:
            return state
        kept_coverage = 0 if is_large else self.coverage - deleted_weight
        return replace(
            state,
            coverage=max(kept_coverage, min(self.coverage, spent_weight)),
            known_stored_weight=present_weight if is_large else max(present_weight, kept_weight),
            scaled_mean_weight=self.scaled_mean_weight * present_weight // known_weight,
        )

    def record_freshness(self, fresh_weight: int, holder_weight: int) -> "Progress":
        """Return the state after a step whose survey has these weights."""
        scaled_freshness = min(FRESHNESS_UNITS, math.ceil(fresh_weight / max(1, holder_weight)))
        return replace(self, averaging_rule=None, scaled_freshness=scaled_freshness)

    def record_reliability(self, holder_weight: int, stored_weight: int) -> "Progress":
        """Return the state after a step whose survey has these weights. One that lacks many holders changes nothing."""
        max_ratio, known_percentage = 1 + PARAMETERS.restart_weight_fraction, self.reliable_percentage
        percentage = 100 * holder_weight // max(1, stored_weight, self.known_stored_weight)
        if max_ratio * stored_weight < self.known_stored_weight or percentage <= known_percentage:
            return self
        if self.step_count <= PARAMETERS.settling_step_count or not known_percentage:
            return replace(self, reliable_percentage=percentage)
        if percentage <= max_ratio * known_percentage or holder_weight <= self.coverage:
            return self
        step_count = min(self.step_count, self.compute_restart_step(known_percentage / percentage))
        return replace(self, step_count=step_count, reliable_percentage=percentage)

    def is_restart_weight(self, weight: int) -> bool:
        """Return whether new labels of `weight` suffice to restart the rate schedule."""
        return weight > PARAMETERS.restart_weight_fraction * self.known_stored_weight

    def record_masked_weight(self, masked_weight: int) -> "Progress":
        """Return the state after a step whose survey has `masked_weight` (`LabelSummary`).

        Surveys repeat `masked_weight` until its holders have seen the restart, so none closely follows another.
        """
        if not self.is_restart_weight(masked_weight):
            return self
        changed_fraction = masked_weight / (self.known_stored_weight + masked_weight)
        step_count = self.compute_restart_step(1 - changed_fraction)
        if self.step_count <= step_count + PARAMETERS.settling_step_count:
            return self
        anchoring = self.anchoring.relax(changed_fraction)
        return replace(self, step_count=step_count, anchoring=anchoring, reliable_percentage=0)

    def record_step(self, weight: int, holder_weight: int, stored_weight: int) -> "Progress":
        """Return the state after a step whose contributions have a total `weight` >= 1.

        The other arguments are the survey's (`LabelSummary`), which also covers holders whose contribution was lost.
        """
        step_count, mean_weight = self.step_count + 1, self.mean_weight
        anchoring = self.anchoring.advance(math.ceil(100 * min(1.0, (holder_weight + 1) / (self.coverage + 1))))
        # One survey can count a subtree twice. New data relaxes the anchor only if enough holders contribute.
        confirmed_weight, known_weight = min(stored_weight, self.last_stored_weight), self.known_stored_weight
        changed_weight = min(confirmed_weight - known_weight, holder_weight)
        reliable_percentage = self.reliable_percentage
        root = self.scaled_evidence_root / UNITS
        if changed_weight > PARAMETERS.restart_weight_fraction * known_weight:
            step_count = min(step_count, self.compute_restart_step(known_weight / confirmed_weight))
            anchoring = anchoring.relax(changed_weight / confirmed_weight)
            known_weight, reliable_percentage = confirmed_weight, 0
            # The mean of the smaller fleet would give the larger one too strong a weight decay.
            mean_weight = max(mean_weight, weight)
        if anchoring.training_fraction == 1:
            mean_weight += (weight - mean_weight) / min(step_count, PARAMETERS.weight_smoothing_step_count)
            known_weight = max(known_weight, confirmed_weight)
        mean_holder_weight = self._update_mean(self.mean_holder_weight, holder_weight, step_count)
        learned_fraction = min(1.0, root / math.sqrt(max(1, self.mean_label_count)))
        return replace(
            self,
            step_count=step_count,
            coverage=max(self.coverage, int(learned_fraction * min(holder_weight, mean_holder_weight))),
            mean_holder_weight=mean_holder_weight,
            scaled_mean_weight=round(UNITS * max(mean_weight, weight / PARAMETERS.max_weight_ratio)),
            last_stored_weight=stored_weight,
            known_stored_weight=known_weight,
            fleet_weight=known_weight,
            anchoring=anchoring,
            reliable_percentage=reliable_percentage,
        )

    def compute_restart_step(self, known_fraction: float) -> int:
        """Return the step to which the schedule moves back if `known_fraction` of the labels' weight is not new."""
        return math.ceil(PARAMETERS.restart_step_ratio * known_fraction * (self.scaled_evidence_root / UNITS)) + 1

    @staticmethod
    def _update_mean(mean: int, value: int, step_count: int) -> int:
        return round(mean + max(PARAMETERS.survey_smoothing, 1 / step_count) * (value - mean))
