"""What a branch of the log has learned from, and what it learns from now. Each entry carries one `Progress`.

A branch's `evidence` is the number of distinct labels that its weights reflect. It approaches the label count of the
holders that contribute or have contributed, at a limited speed, and never falls. Branches are ordered by the part
of it that *remains* after deletions (`log/order.py`).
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
    recent_weight_decay: float = 0.85
    # If the weight of new or withdrawn labels exceeds this fraction of the others', the anchor is relaxed to
    # their fraction of the total,
    restart_weight_fraction: float = 0.25
    # and the rate schedule moves back to this many steps per square root of the evidence, times the others' fraction.
    restart_step_ratio: float = 0.5
    # Labels become predictable during this many steps. A later rise of their weight is like new labels.
    settling_step_count: int = 24
    # A step of all holders, without noise, restores this much of `valid_percentage`.
    relearned_percentage: float = 3.0
    weight_smoothing_step_count: int = 64
    # An entry's weight is at most this multiple of `mean_weight`.
    max_weight_ratio: float = 4.0


PARAMETERS = ProgressParameters()


def compute_evidence_level(scaled_root: int) -> int:
    """Return the leading bits of the `scaled_root` of an evidence. Successive levels are 6 to 13% of it apart."""
    shift = max(0, scaled_root.bit_length() - PARAMETERS.evidence_bit_count)
    return scaled_root >> shift << shift


def _advance_root(scaled_root: int, label_count: int) -> int:
    distance = max(0.0, math.sqrt(label_count) - scaled_root / UNITS)
    growth = min(PARAMETERS.evidence_growth_fraction * distance, PARAMETERS.max_evidence_growth)
    return scaled_root + int(UNITS * growth)


def _compute_max_root(label_count: int, absent_weight: int) -> int:
    """Weights are rounded down, and no set of holders has more labels than the square of its weight."""
    return math.isqrt((label_count + (absent_weight + 1) ** 2) * UNITS**2)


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
    known_withdrawn_weight: _Count = 0  # The part of the surveys' withdrawn weight that has been subtracted.
    fleet_weight: _Count = 0  # `known_stored_weight` for the step plan. It is 0 in the entries of release 0.2.0.
    # Of the holders' weight (`freshness.py`). It is None in the entries of earlier releases.
    fresh_percentage: Annotated[int, msgspec.Meta(ge=0, le=100)] | None = None
    # Of `known_stored_weight`: what remains after withdrawals that too few steps have followed, for lack of budget.
    valid_percentage: Annotated[int, msgspec.Meta(ge=0, le=100)] = 100
    known_recent_weight: _Count = 0  # The part of the surveys' recently withdrawn weight that has been subtracted.
    scaled_root_deficit: _Count = 0  # The part of `scaled_evidence_root` whose labels were deleted and not replaced.
    reliable_percentage: _Count = (
        0  # The holders' weight over their stored weight, as the schedule has trained with it.
    )
    displaced_weight: _Count = 0  # Of the absent holders, if `record_displacement` has lowered their evidence.

    @property
    def evidence(self) -> float:
        return self.scaled_evidence_root**2 / UNITS**2

    @property
    def scaled_remaining_root(self) -> int:
        return self.scaled_evidence_root - self.scaled_root_deficit

    @property
    def remaining_evidence(self) -> float:
        return self.scaled_remaining_root**2 / UNITS**2

    @property
    def valid_evidence(self) -> float:
        """`evidence` without the labels that have been withdrawn. A weight is the square root of a label count."""
        return min(self.remaining_evidence, self.evidence * (self.valid_percentage / 100) ** 2)

    @property
    def evidence_level(self) -> int:
        return compute_evidence_level(self.scaled_remaining_root)

    @property
    def absent_weight(self) -> int:
        return max(0, self.known_stored_weight - self.last_stored_weight)

    @property
    def mean_weight(self) -> float:
        return self.scaled_mean_weight / UNITS

    @property
    def training_fraction(self) -> float:
        return self.anchoring.training_fraction

    def record_labels(self, label_count: int, is_step: bool = True) -> "Progress":
        """Return the state after any entry whose survey has `label_count`. Holders with spent budgets send no step.

        The steps after a withdrawal leave as evidence only the present labels, and the most that absent holders have.
        """
        if not self.step_count:
            return self
        mean_label_count = self._update_mean(self.mean_label_count, label_count, self.step_count)
        scaled_root = _advance_root(self.scaled_evidence_root, min(label_count, mean_label_count))
        remaining_root = _advance_root(self.scaled_remaining_root, min(label_count, mean_label_count))
        if is_step and self.valid_percentage < 100:
            remaining_root = min(remaining_root, _compute_max_root(label_count, self.absent_weight))
        return replace(
            self,
            scaled_evidence_root=scaled_root,
            mean_label_count=mean_label_count,
            scaled_root_deficit=scaled_root - remaining_root,
        )

    def record_withdrawals(self, withdrawn_weight: int, recent_weight: int = 0) -> "Progress":
        """Return the state after an entry that is no step, and so unlearns nothing."""
        valid_weight = self._subtract_withdrawn_weight(withdrawn_weight, recent_weight).known_stored_weight
        percentage = 100 * valid_weight // self.known_stored_weight if self.known_stored_weight else 100
        return replace(self, valid_percentage=min(self.valid_percentage, percentage))

    def record_departures(self, stored_weight: int, withdrawn_weight: int, recent_weight: int) -> "Progress":
        """Return the state after an entry that is no step, as when the last contributor has left."""
        valid_weight = self._subtract_withdrawn_weight(withdrawn_weight, recent_weight).known_stored_weight
        present_weight = stored_weight + self.known_stored_weight - valid_weight
        present_weight = min(present_weight, max(self.last_stored_weight, self.known_stored_weight))
        # It falls slowly, since one survey may miss a holder.
        decayed_weight = math.ceil(PARAMETERS.recent_weight_decay * self.last_stored_weight)
        return replace(self, last_stored_weight=max(present_weight, decayed_weight))

    def record_displacement(self, brief_weight: int, label_count: int) -> "Progress":
        """Return the state after a step that withdraws `brief_weight` (`LabelSummary`), which may be 0.

        The branch learned those labels without the absent holders, so they have displaced as much of those holders'.
        """
        if not brief_weight:
            return replace(self, displaced_weight=min(self.displaced_weight, self.absent_weight))
        max_root = _compute_max_root(label_count, max(0, self.absent_weight - brief_weight))
        deficit = max(self.scaled_root_deficit, self.scaled_evidence_root - max_root)
        return replace(self, scaled_root_deficit=deficit, displaced_weight=self.absent_weight)

    def record_freshness(self, fresh_weight: int, holder_weight: int) -> "Progress":
        """Return the state after a step whose survey has these weights."""
        return replace(self, fresh_percentage=math.ceil(100 * fresh_weight / max(1, fresh_weight, holder_weight)))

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
        step_count = min(self.step_count, self._compute_restart_step(known_percentage / percentage))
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
        step_count = self._compute_restart_step(1 - changed_fraction)
        if self.step_count <= step_count + PARAMETERS.settling_step_count:
            return self
        anchoring = self.anchoring.relax(changed_fraction)
        return replace(self, step_count=step_count, anchoring=anchoring, reliable_percentage=0)

    def record_step(
        self,
        weight: int,
        holder_weight: int,
        stored_weight: int,
        withdrawn_weight: int = 0,
        recent_weight: int = 0,
        spent_weight: int = 0,
    ) -> "Progress":
        """Return the state after a step whose contributions have a total `weight` >= 1.

        The other arguments are the survey's (`LabelSummary`), which also covers holders whose contribution was lost.
        """
        state = self._subtract_withdrawn_weight(withdrawn_weight, recent_weight)
        state = replace(state, coverage=max(state.coverage, min(self.coverage, spent_weight)))
        valid_percentage = self.record_withdrawals(withdrawn_weight, recent_weight).valid_percentage
        valid_percentage += math.ceil(PARAMETERS.relearned_percentage * (holder_weight / max(1, stored_weight)) ** 2)
        step_count, mean_weight = self.step_count + 1, state.mean_weight
        anchoring = self.anchoring.advance(math.ceil(100 * min(1.0, (holder_weight + 1) / (state.coverage + 1))))
        # One survey can count a subtree twice. New data relaxes the anchor only if enough holders contribute.
        confirmed_weight, known_weight = min(stored_weight, self.last_stored_weight), state.known_stored_weight
        removed_weight = self.known_stored_weight - known_weight
        changed_weight = max(removed_weight, min(confirmed_weight - known_weight, holder_weight))
        root = self.scaled_evidence_root / UNITS
        if changed_weight > PARAMETERS.restart_weight_fraction * known_weight:
            kept_fraction = known_weight / max(1, self.known_stored_weight)
            known_fraction = known_weight / max(1, self.known_stored_weight, confirmed_weight)
            step_count = min(step_count, self._compute_restart_step(known_fraction))
            changed_fraction = changed_weight / max(confirmed_weight, known_weight + changed_weight)
            replaced_weight = self._compute_replaced_weight(removed_weight, stored_weight)
            # A window of samples turns over without end, so it counts by its fraction of the labels, not of the weight.
            anchoring = anchoring.relax(changed_fraction * changed_fraction if replaced_weight else changed_fraction)
            known_weight = max(known_weight, confirmed_weight)
            # The mean of the smaller fleet would give the larger one too strong a weight decay.
            mean_weight = max(kept_fraction * mean_weight, weight)
            known_weight += replaced_weight
            state = replace(state, coverage=min(state.coverage + replaced_weight, self.coverage), reliable_percentage=0)
        if anchoring.training_fraction == 1:
            mean_weight += (weight - mean_weight) / min(step_count, PARAMETERS.weight_smoothing_step_count)
            known_weight = max(known_weight, confirmed_weight)
        mean_holder_weight = self._update_mean(state.mean_holder_weight, holder_weight, step_count)
        learned_fraction = min(1.0, root / math.sqrt(max(1, self.mean_label_count)))
        return replace(
            state,
            step_count=step_count,
            coverage=max(state.coverage, int(learned_fraction * min(holder_weight, mean_holder_weight))),
            mean_holder_weight=mean_holder_weight,
            scaled_mean_weight=round(UNITS * max(mean_weight, weight / PARAMETERS.max_weight_ratio)),
            last_stored_weight=stored_weight,
            known_stored_weight=known_weight,
            fleet_weight=known_weight,
            anchoring=anchoring,
            valid_percentage=min(valid_percentage, 100),
        )

    def _compute_restart_step(self, known_fraction: float) -> int:
        return math.ceil(PARAMETERS.restart_step_ratio * known_fraction * (self.scaled_evidence_root / UNITS)) + 1

    def _compute_replaced_weight(self, removed_weight: int, stored_weight: int) -> int:
        """Return the part of `removed_weight` that new labels have replaced, or 0 unless holders are absent.

        It stays in the coverage, since each further withdrawal would otherwise come from the absent holders' share.
        """
        present_weight = max(stored_weight, self.last_stored_weight)
        if self.known_stored_weight - present_weight <= PARAMETERS.restart_weight_fraction * present_weight:
            return 0
        return min(max(0, removed_weight - (present_weight - stored_weight)), stored_weight)

    def _subtract_withdrawn_weight(self, withdrawn_weight: int, recent_weight: int) -> "Progress":
        """Withdrawals accumulate until they suffice for a restart. A repeated survey subtracts nothing more.

        `withdrawn_weight` lacks that of holders who have left, which would hide the part of it that is `recent_weight`.
        """
        removed_weight = max(withdrawn_weight - self.known_withdrawn_weight, recent_weight - self.known_recent_weight)
        known_weight = max(0, self.known_stored_weight - removed_weight)
        if removed_weight <= PARAMETERS.restart_weight_fraction * known_weight:
            # It falls slowly, since one survey may miss a holder.
            decayed_weight = max(recent_weight, int(PARAMETERS.recent_weight_decay * self.known_recent_weight))
            return replace(self, known_recent_weight=min(self.known_recent_weight, decayed_weight))
        return replace(
            self,
            coverage=max(0, self.coverage - removed_weight),
            known_stored_weight=known_weight,
            known_withdrawn_weight=self.known_withdrawn_weight + removed_weight,
            known_recent_weight=recent_weight,
        )

    @staticmethod
    def _update_mean(mean: int, value: int, step_count: int) -> int:
        return round(mean + max(PARAMETERS.survey_smoothing, 1 / step_count) * (value - mean))
