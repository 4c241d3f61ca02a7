"""The timing of a step: when each node sends its sum, and when the sequencer appends the next entry.

An entry names a *slot*: the time after its append by which most members' sums can be at the sequencer. A node sends
at the slot less its own way up, so the sums of a subtree meet and travel as one. The sequencer appends at the start of
the next round if the slot is before that. Otherwise it waits for a *quorum* of the cohort's weight, so a deep mesh or
a slow job lengthens a step, and does not empty it. journal/quorum-steps.md has the measurements.
"""

from math import ceil
from typing import NamedTuple

from sheafmesh.sync.log.entry import FRACTION_UNITS, EntryFields, StepTiming
from sheafmesh.sync.log.parameters import STEP
from sheafmesh.sync.log.return_times import ReturnTimes


class SendTimes(NamedTuple):
    """A node sends at `first_time`. A sum that leaves it by `last_time` delays no entry.

    Late sums leave every `interval_rounds` from `late_time` on. That grid is the same at all nodes, apart from their
    path delays, so these sums meet too.
    """

    first_time: float
    last_time: float
    late_time: float
    interval_rounds: float

    def get_deadline(self, ready_time: float) -> float:
        """Return when to send a sum that exists from `ready_time` on."""
        if ready_time <= self.first_time:
            return self.first_time
        interval_count = max(0, ceil((ready_time - self.late_time) / self.interval_rounds))
        return self.late_time + interval_count * self.interval_rounds

    def get_survey_deadline(self, ready_time: float) -> float:
        """Return when to send a survey without a sum. A late one waits for its subtree, and joins a later step."""
        if ready_time <= self.first_time:
            return self.first_time
        return self.last_time + max(0, ceil(ready_time - self.last_time))


def compute_return_rounds(path_delay: int) -> float:
    """Return the time that the schedule allows a sum from a node with `path_delay`."""
    return STEP.return_factor * path_delay / FRACTION_UNITS


def compute_send_times(head: EntryFields, path_delay: int) -> SendTimes:
    """Return the times of a node with `path_delay`. Half of a short step's spare time is left for repairs.

    A sampled cohort's paths are long, and nearly each needs a repair. Its spare time is spread over the hops, so that a
    repaired sum still meets the first sum of a relay farther up, and takes none of that relay's budget by itself.
    """
    slot_time, return_rounds = head.append_time + head.timing.slot_rounds, compute_return_rounds(path_delay)
    last_arrival_time = max(slot_time, head.earliest_next_time - STEP.arrival_margin_rounds)
    last_time = last_arrival_time - return_rounds
    if not head.cohort.is_cohort_sampled:
        first_time = (slot_time + last_arrival_time) / 2 - return_rounds
        return SendTimes(first_time, last_time, last_time, STEP.late_sum_interval_rounds)
    spare_rounds = max(0.0, last_arrival_time - STEP.arrival_margin_rounds - slot_time)
    return_fraction = return_rounds / max(head.timing.slot_rounds, STEP.min_slot_rounds)
    first_time = slot_time - return_rounds + spare_rounds * (1 - STEP.spare_time_factor * return_fraction)
    interval_rounds = STEP.sampled_late_sum_interval_rounds if spare_rounds else STEP.late_sum_interval_rounds
    return SendTimes(first_time, last_time, first_time + (last_time - first_time) % interval_rounds, interval_rounds)


def compute_max_return_rounds(head: EntryFields) -> float:
    """Return how long after the append of `head` a sum can arrive, and still count in a step that has its quorum."""
    return max(head.timing.slot_rounds, head.earliest_next_time - head.append_time)


def compute_append_time(head: EntryFields, arrived_weight: int) -> float:
    """Return when the entry after `head` is due, if members with `arrived_weight` have contributed to it.

    The smaller the missing part of the quorum, the shorter the wait for it. So an overestimated cohort costs little.
    """
    quorum_weight = STEP.quorum_fraction * head.timing.cohort_weight
    missing_fraction = max(0.0, 1 - arrived_weight / quorum_weight) if quorum_weight else 0.0
    slot_time = head.append_time + head.timing.slot_rounds
    wait_rounds = missing_fraction**STEP.wait_exponent * (head.timing.max_step_rounds - head.timing.slot_rounds)
    if head.cohort.is_cohort_sampled:
        wait_rounds = max(wait_rounds, STEP.repair_rounds)
    return max(head.earliest_next_time, min(slot_time + wait_rounds, head.latest_next_time))


def estimate_append_time(head: EntryFields) -> float:
    """Return the time by which the entry after `head` has usually been appended."""
    return compute_append_time(head, head.timing.cohort_weight // 2)


def estimate_punctual_fraction(timing: StepTiming, return_times: ReturnTimes) -> float:
    """Return the fraction of the holders' value whose sums can make a step with `timing`.

    Its lower limit bounds the cohort if the holders are faster than they have reported.
    """
    max_return_rounds = max(timing.slot_rounds, STEP.min_sampled_step_rounds)
    return max(STEP.early_slot_quantile, return_times.compute_fraction(max_return_rounds))


def choose_timing(
    parent: StepTiming,
    return_times: ReturnTimes,
    cohort_weight: float,
    time: float,
    max_stale_rounds: int,
    is_cohort_sampled: bool = False,
    is_early: bool = False,
) -> StepTiming:
    """Return the timing of an entry that is appended at `time`. Its sums must not be stale when the step ends.

    In a log that `is_early` in its training, a further step is worth more than the farthest holders of a sample.
    """
    slot_rounds = return_times.compute_quantile(STEP.slot_quantile) + STEP.slot_margin_rounds
    if is_cohort_sampled and is_early:
        min_slot_rounds = return_times.compute_quantile(STEP.early_slot_quantile) + STEP.slot_margin_rounds
        slot_rounds = min(slot_rounds, max(STEP.early_slot_rounds, min_slot_rounds))
    if not return_times.values:
        slot_rounds = parent.slot_rounds if cohort_weight else 0.0
    elif slot_rounds < parent.slot_rounds:  # A slot that is too early costs more than one that is too late.
        slot_rounds = (slot_rounds + parent.slot_rounds) / 2
    limit_rounds = max(1, min(STEP.max_step_rounds, max_stale_rounds - 1))
    slot_rounds = min(max(slot_rounds, STEP.min_slot_rounds), STEP.max_slot_fraction * limit_rounds)
    max_step_rounds = min(STEP.max_step_slot_ratio * max(slot_rounds, is_cohort_sampled), limit_rounds)
    return StepTiming(
        append_phase=min(int(time % 1 * FRACTION_UNITS), FRACTION_UNITS - 1),
        slot=round(slot_rounds * FRACTION_UNITS),
        max_step=round(max_step_rounds * FRACTION_UNITS),
        cohort_weight=round(cohort_weight),
    )
