"""Scheduled activation: training follows the newest entry, and all holders serve an entry from the same later round.

The sequencer writes a delay into each entry. An entry is *active* from its round plus that delay on. A holder serves
the latest active entry of its chain (`served.py`), so an entry with a short delay also activates those before it.

Invariants:
- The served entry is a function of the chain and of the round. Holders that receive an entry before it is active
  serve bit-identical weights, without any further message.
- A holder never returns to an earlier entry of its branch, whatever its clock does.
- An entry without a delay is active on arrival. That holds for a revert, for the start of a retraining, and for every
  entry that an earlier release has stored.
- Every other entry becomes active in a round that `ACTIVATION.period_rounds` divides. A holder whose jobs take up to
  that long can therefore fit its heads in advance.

docs/design/protocol.md has the rules, and journal/scheduled-activation.md the measurements.
"""

from collections import deque
from collections.abc import Sequence
from math import floor, inf

from msgspec.structs import replace

from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.parameters import ACTIVATION


def schedule_activation(parent: EntryFields, fields: EntryFields, is_snapshot_awaited: bool) -> EntryFields:
    """Return the `fields` of the entry after `parent` with its delay.

    A holder that starts from a snapshot cannot compute the entries before it. If `is_snapshot_awaited`, the delay is
    therefore short, so that the others soon serve that snapshot too.
    """
    young_round_count = _count_young_rounds(parent, fields)
    undelayed_step_count = _count_undelayed_steps(parent, fields)
    max_delay = ACTIVATION.max_delay_rounds - young_round_count
    if is_snapshot_awaited:
        max_delay = min(max_delay, ACTIVATION.max_snapshot_delay_rounds)
    if undelayed_step_count or fields.checks.restored_index:
        max_delay = 0
    latest_round = fields.round + max_delay
    activation_round = latest_round - latest_round % ACTIVATION.period_rounds
    return replace(
        fields,
        activation_delay=max(0, activation_round - fields.round),
        young_round_count=young_round_count,
        undelayed_step_count=undelayed_step_count,
    )


def _count_young_rounds(parent: EntryFields, fields: EntryFields) -> int:
    """A lone holder has nobody to agree with. It may merely be cut off, so its activations never move back."""
    if not parent.index:
        return ACTIVATION.young_round_count
    if max(fields.holder_count, fields.mean_holder_count) < 2:
        return min(parent.young_round_count + 1, ACTIVATION.young_round_count)
    # A slow step counts for its rounds: a mesh that is deep needs the delay most. A longer gap is an outage.
    step_rounds = min(max(1, fields.round - parent.round), ACTIVATION.period_rounds) if fields.factor else 0
    return max(0, parent.young_round_count - step_rounds)


def _count_undelayed_steps(parent: EntryFields, fields: EntryFields) -> int:
    """The served weights must soon lose what deleted labels have taught, and learn the labels of a large join."""
    previous, progress = parent.progress, fields.progress
    if progress.retraining_round != previous.retraining_round:
        return ACTIVATION.retraining_step_count
    remaining_count = max(0, parent.undelayed_step_count - bool(fields.factor))
    max_restart_step = progress.compute_restart_step(ACTIVATION.max_known_fraction)
    is_large_join = progress.step_count < previous.step_count and progress.step_count <= max_restart_step
    if is_large_join and not fields.checks.restored_index:
        return max(remaining_count, ACTIVATION.join_step_count)
    return remaining_count


def get_activation_round(entry: Entry) -> float:
    """Return the first round in which `entry` is active."""
    return entry.fields.round + entry.fields.activation_delay if entry.fields.activation_delay else -inf


def select_active_entry(entries: Sequence[Entry], round_number: float) -> Entry:
    """Return the last of `entries` that is active in that round, or else the first one."""
    return next((entry for entry in reversed(entries) if get_activation_round(entry) <= round_number), entries[0])


def find_common_entry(entries: Sequence[Entry], head: Entry) -> Entry | None:
    """Return the last of a holder's `entries` that is known to be on the branch of `head`."""
    for entry in reversed(entries):
        precedes_term = entry.term_id == head.fields.previous_term_id and entry.index < head.fields.term_start_index
        if precedes_term or entry.is_in_term_of(head):
            return entry
    return None


class JobForecast:
    """Chooses the round whose active entries a job fits its heads to."""

    def __init__(self) -> None:
        self._durations = deque([0.0], maxlen=2)

    def record_job(self, duration_rounds: float) -> None:
        """Take the duration of a finished job."""
        self._durations.append(duration_rounds)

    def choose_serving_round(self, start_time: float) -> int:
        """Return the job's own round, or a later one if the next job would miss an activation.

        One long job, such as the first one or one that spans a pause, does not predict another.
        """
        duration_rounds, start_round = min(self._durations), floor(start_time)
        end_time = start_time + duration_rounds
        if duration_rounds > ACTIVATION.period_rounds + ACTIVATION.commit_rounds:  # No wait could make it timely.
            return floor(end_time)
        next_commit_time = max(end_time, start_round + 1) + duration_rounds + ACTIVATION.commit_rounds
        return floor(next_commit_time) - 1
