"""The durable choice of what a node serves, and its transition from one commit to the next.

A *slot* holds a model with frozen encoders. `stacking.py` gives the slots their weights, and the current model has the
rest. A *rollout* is open while a slot holds the model that a change of encoders has replaced.

Invariants:
- Models are compared only on rows on which none of them has trained.
- Missing evidence ends no rollout and removes no retained model. Each task and subset of sensors counts by itself.
- The choice changes only in a commit, which also holds the chosen models.
- The choice says nothing about readiness, which the node decides first.
- A return to an earlier definition withdraws the later encoders: they leave whatever they score.
"""

import statistics
from collections.abc import Mapping, Sequence
from enum import StrEnum
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from sheafmesh.mixture.acceptance import MIN_ERROR_GAIN, MIN_ROLLOUT_ROW_COUNT, Comparison, is_conclusive, is_favorable
from sheafmesh.mixture.pool import Gains, combine_gains, compute_change_key, compute_key, pool_neighbor_gains
from sheafmesh.mixture.stacking import (
    MIN_WEIGHT,
    ErrorModel,
    Gain,
    add_pooled_gains,
    compute_weights,
    limit_pooled_rows,
)
from sheafmesh.model.state import Member, MemberWeights, ModelState
from sheafmesh.model.validation import ALL_SENSORS, split_subset

FADING_EVIDENCE = 2_000  # Labels behind the shared encoders, above which a snapshot's prior fades.
OUTGROWN_EVIDENCE_RATIO = 4  # Of the logs over a model from which they do not descend, above which its prior fades.
# A snapshot guards against memorising the same labels. Its prior halves for each 9% more that the fleet stores.
LABEL_GROWTH_EXPONENT = 16
MIN_REPORTED_ROW_COUNT = 5  # Outside a rollout, a node reports no statistic of fewer held-out rows.
MIN_BASELINE_ROW_COUNT = 25  # Fewer rows leave SHARED chosen whatever LOCAL scores.
SETTLING_ROUND_COUNT = 10  # A slot leaves once it has been unnecessary for this many consecutive rounds.
MAX_SETTLED_EVIDENCE_RATIO = 1.02  # A log whose evidence grows by less in a round is within 15% of its limit.
FINAL_ROW_COUNT = 200.0  # Of a gain that has ended a rollout. It suffices for a neighbour that has few rows.
MAX_ECHO_RATIO = 1.9  # Pooled rows up to this multiple of a node's own may be those own rows, returned by relays.
MAX_HISTORY_LENGTH = 8
REPORT_DECAY = 0.95  # The factor per round on the rows of a reported gain whose slot has left.
LARGE_LABEL_COUNT = 200  # From this many labels of a task, other nodes' rows cannot stand in for the node's own.
MIN_OWN_ROW_COUNT = 10  # The independent held-out rows that such a node needs in order to detect a loss.
MIN_OVERDUE_GAIN = 0.05  # The fraction of the targets' variance by which an overdue slot must have the lower error.
MAX_MARGIN = 200.0  # In points or percent. A comparison on a single row has an infinite one.

_FEW_ROWS_ACTION = (
    "the rollout has too few independent labelled rows to compare the encoders so far: "
    "set validation_file in node.toml, or run `sheafmesh models promote`"
)
_PARTIAL_LOSS_ACTION = (
    "the new encoders score as well on average, but are worse {}: "
    "restore the earlier definition, or run `sheafmesh models promote`"
)

Digests = dict[str, str]
Case = tuple[str, str]  # A task and a subset of sensors.


class Source(StrEnum):
    """Where a model's encoders come from."""

    SHARED = "shared"
    LOCAL = "local"
    RETAINED = "retained"
    PINNED = "pinned"


class Origin(StrEnum):
    """Why a model was frozen."""

    FIRST_SNAPSHOT = "first_snapshot"
    SECOND_SNAPSHOT = "second_snapshot"
    DISCONTINUITY = "discontinuity"  # A lost fork, or a switch between SHARED and LOCAL.
    ADDED_TASK = "added_task"  # LOCAL begins to train for a further task.
    ROLLOUT = "rollout"

    @property
    def is_snapshot(self) -> bool:
        return self in (Origin.FIRST_SNAPSHOT, Origin.SECOND_SNAPSHOT)


class RowBlock(NamedTuple):
    """The rows after the previous block up to `last_sequence`, with a `checksum` of their labels."""

    last_sequence: int
    row_count: int
    checksum: int


class Slot(Struct, frozen=True, kw_only=True):
    """Describes the model that was frozen in `round`, with the node's counts and the logs' `evidence` of that time.

    `entry_ids` names the log entry behind each encoder, and is empty unless the node's logs descend from all of them.
    A slot `is_fetched` if it stands in for a model that the node has lost with its disk. Its encoders train alone for
    `due_update_count` further rounds. One from the backup has stepped weights from `restored_label_count` labels.
    `row_blocks` describes the rows that the node had then, and is empty if those are unknown.
    `order_rounds` has, by sensor, the round of the latest revert order that has not undone the model.
    A slot `is_overdue` if it precedes a retraining, and stays only because the node's privacy budget is used.
    It `is_distilled` once its encoders keep only what they computed on the node's own readings.
    It `is_protected` from removal while the logs' steps may still overwrite what the node cannot teach them again.
    """

    round: int
    origin: Origin
    digests: Digests
    evidence: dict[str, int] = {}
    label_count: int = 0
    withdrawn_count: int | None = None
    row_blocks: tuple[RowBlock, ...] = ()
    entry_ids: dict[str, tuple[int, int, int]] = {}
    unlearning_ids: dict[str, int] = {}
    restored_label_count: int = 0
    is_fetched: bool = False
    due_update_count: int = 0
    weights: MemberWeights = {}
    idle_round_count: int = 0
    stored_weight: int = 0  # The sum of the logs' `LogEvidence.stored_weight`, or 0 if it is unknown.
    order_rounds: dict[str, int] = {}
    is_overdue: bool = False
    is_distilled: bool = False
    is_protected: bool = False

    @property
    def is_shared(self) -> bool:
        """Whether other holders may have frozen the same encoders for the same reason."""
        return bool(self.entry_ids if self.origin.is_snapshot else self.unlearning_ids)

    @property
    def has_weight(self) -> bool:
        return any(any(weights.values()) for weights in self.weights.values())

    def is_retained(self, source: Source) -> bool:
        """Return whether the current model, which is from `source`, does not descend from this one."""
        if source is Source.SHARED:
            return not self.entry_ids
        return self.origin in (Origin.DISCONTINUITY, Origin.ROLLOUT)


class Selection(Struct, frozen=True, kw_only=True):
    """The choice of one round. The current model is SHARED or LOCAL, by `trained_source`. `slots` are by id.

    The served value `has_current_model` as its base, except in a rollout in which that model has no weight.

    `history` has the encoders that rollouts have replaced, oldest first, with their evidence. `rollback_evidence` is
    set in a rollout back to one of those. `gains` are those that the node reports, and `final_gains` those with which
    it has ended a rollout. `snapshot_age` and `withdrawn_count` are those of `node/slots.py`, and `pending_slots` has
    the round and the `withdrawn_count` of each slot that has yet to return from the backup.
    The node `awaits_local` while it retrains a LOCAL that it has lost with its disk, and must not serve meanwhile.
    A rollback also gives the `unproven_sensors` new encoders, which it does not force on the node.
    `trial_row_count` and `has_early_trial` are the state of `node/local_trial.py`.
    """

    trained_source: Source = Source.SHARED
    pinned_round: int | None = None
    slots: dict[int, Slot] = {}
    has_current_model: bool = True
    evidence: dict[str, int] = {}
    snapshot_age: int = 0
    withdrawn_count: int = 0
    pending_slots: dict[int, int] = {}
    is_promoted: bool = False
    has_served_in_rollout: bool = False
    passed_round_count: int = 0
    history: tuple[tuple[Digests, dict[str, int]], ...] = ()
    rollback_evidence: dict[str, int] | None = None
    gains: dict[int, Gain] = {}
    final_gains: dict[int, Gain] = {}
    awaits_local: bool = False
    unproven_sensors: tuple[str, ...] = ()
    trial_row_count: int = 0
    has_early_trial: bool = False

    @property
    def replaced_id(self) -> int | None:
        """The slot of the model that the open rollout replaces."""
        return next((key for key, slot in self.slots.items() if slot.origin is Origin.ROLLOUT), None)

    @property
    def is_rollout_open(self) -> bool:
        return self.replaced_id is not None

    @property
    def sources(self) -> tuple[Source, ...]:
        """What serves. A slot counts as SHARED while the logs descend from it. RETAINED is alone only in a rollout."""
        if self.pinned_round is not None:
            return (Source.PINNED,)
        sources = set() if self.is_frozen else {self.trained_source}
        for slot in filter(lambda slot: slot.has_weight, self.slots.values()):
            is_retained = self.is_rollout_open or slot.is_retained(self.trained_source)
            sources.add(Source.RETAINED if is_retained else self.trained_source)
        return tuple(source for source in Source if source in sources) or (Source.RETAINED,)

    @property
    def is_frozen(self) -> bool:
        """Whether the node can serve without its logs."""
        return self.pinned_round is not None or not self.has_current_model


class Observation(Struct, frozen=True, kw_only=True):
    """What one round's training has found about the current model, whose encoders are `digests`.

    The frozen models of `errors` are those of `task_slot_ids` for the case's task. `comparisons` are those with
    each retained slot, whose sampling error has `direction`. The current model has a head for each of `current_tasks`,
    and `has_readings` of each sensor that a rollout adds. `baseline_gain` is SHARED's over a fully trained LOCAL.
    `label_counts` is by task. A validation file gives the rows of `validated_cases`.
    """

    trained_source: Source = Source.SHARED
    digests: Digests = {}
    evidence: dict[str, int] = {}
    snapshot_age: int = 0
    withdrawn_count: int = 0
    pending_slots: dict[int, int] = {}
    slots: dict[int, Slot] = {}
    task_slot_ids: Mapping[str, Sequence[int]] = {}
    errors: Mapping[Case, ErrorModel] = {}
    comparisons: Mapping[int, Comparison] = {}
    direction: bytes = b""
    current_tasks: tuple[str, ...] = ()
    has_readings: bool = False
    validated_cases: frozenset[Case] = frozenset()
    label_counts: Mapping[str, int] = {}
    stored_weight: int = 0
    expected_evidence: float = 0.0  # The mean that `evidence` will reach, as far as the logs can predict it.
    baseline_gain: Comparison = Comparison()
    awaits_local: bool = False
    trial_row_count: int = 0
    has_early_trial: bool = False


class MeshState(NamedTuple):
    """What the node knows from its peers. `reports` has each neighbour's gains.

    `has_missed_rollout` if the node has not served since it started from an outdated disk, and other holders serve its
    new encoders. `is_replaced_unserved` if they serve those, and none of them still retains a replaced one.
    """

    is_catching_up: bool = False
    is_in_sync: bool = True
    has_missed_rollout: bool = False
    is_replaced_unserved: bool = False
    reports: Sequence[Gains] = ()


class RolloutVerdict(NamedTuple):
    """The result of one round's test of the new encoders. `required_action` is set if no clear loss has failed it."""

    gain: Gain = Gain()
    has_passed: bool = False
    required_action: str | None = None


def select_mixture(previous: Selection, observation: Observation, mesh: MeshState) -> Selection:
    """Return the choice of a round. `previous` is the last one, with the operator's requests applied."""
    decayed = {key: gain._replace(row_count=REPORT_DECAY * gain.row_count) for key, gain in previous.gains.items()}
    selection = replace(
        previous,
        trained_source=observation.trained_source,
        slots=observation.slots,
        evidence=observation.evidence,
        snapshot_age=observation.snapshot_age,
        withdrawn_count=observation.withdrawn_count,
        pending_slots=observation.pending_slots,
        awaits_local=observation.awaits_local,
        trial_row_count=observation.trial_row_count,
        has_early_trial=observation.has_early_trial,
        gains={key: gain for key, gain in decayed.items() if gain.row_count >= 1} | _list_own_gains(observation),
    )
    if selection.replaced_id is not None:
        selection = _advance_rollout(selection, selection.replaced_id, observation, mesh, previous.evidence)
    is_open = selection.is_rollout_open
    had_current = previous.is_rollout_open and previous.has_current_model
    has_current = not is_open or (observation.has_readings and (had_current or not mesh.is_catching_up))
    weights, has_current_model = _stack_slots(selection, previous.slots, observation, mesh, has_current)
    slots = {}
    for key, slot in selection.slots.items():
        has_weight = any(item[ALL_SENSORS] for item in weights[key].values())
        is_idle = not (is_open or slot.is_protected) and (not has_weight or _is_superseded(key, observation))
        idle_round_count = previous.slots.get(key, slot).idle_round_count + 1 if is_idle else 0
        slots[key] = replace(slot, weights=weights[key], idle_round_count=idle_round_count)
    slots = {key: slot for key, slot in slots.items() if slot.idle_round_count < SETTLING_ROUND_COUNT}
    return replace(selection, slots=slots, has_current_model=has_current_model or not is_open)


def build_mixture(selection: Selection, current: ModelState, frozen: Mapping[int, ModelState]) -> ModelState:
    """Return the model that serves without a pin. It omits each slot that has no weight."""
    slots = sorted(selection.slots.items(), key=lambda item: item[1].origin is Origin.ROLLOUT)
    members = [Member(frozen[key], slot.weights) for key, slot in slots if slot.has_weight]
    base = current if selection.has_current_model else members.pop().model if members else ModelState({}, {})
    return ModelState(base.encoders, base.private, base.config, tuple(members))


def change_encoders(
    previous: Selection,
    digests: Digests,
    replaced: Slot | None,
    is_withdrawal: bool,
    unproven_sensors: tuple[str, ...] = (),
) -> Selection:
    """Return `previous` for a node that starts with the new encoders `digests`.

    `replaced` describes the last current model if this change opens a rollout. It gets the highest slot id.
    `is_withdrawal` if the change restores an earlier encoder in place of one of the replaced model.
    It replaces the encoders of `unproven_sensors` without withdrawing them.
    """
    slots, history = dict(previous.slots), previous.history[-MAX_HISTORY_LENGTH:]
    if replaced:
        slots[max(slots, default=0) + 1] = replaced
        history += ((replaced.digests, replaced.evidence),)
    selection = replace(_reset_rollout(previous), slots=slots, gains={}, final_gains={})
    index = next((index for index, item in enumerate(history) if item[0] == digests), len(history))
    if (replaced_id := selection.replaced_id) is None:
        return replace(selection, slots={}, snapshot_age=0, history=history[:index])
    # The replaced model takes the weight of the last current one.
    others = [slot.weights for key, slot in slots.items() if key != replaced_id]
    weights: MemberWeights = {task: {ALL_SENSORS: 1.0} for task in slots[replaced_id].weights}
    for task, subset in sorted({(name, key) for item in others for name in item for key in item[name]}):
        weights.setdefault(task, {})[subset] = 1 - sum(item.get(task, {}).get(subset, 0) for item in others)
    slots[replaced_id] = replace(slots[replaced_id], weights=weights)
    slot = slots[replaced_id]
    evidence = (history[index][1] if index < len(history) else None) or slot.evidence
    if is_withdrawal or slot.digests == digests:
        history = history[:index]
    elif not history or history[-1][0] != slot.digests:  # An undone change has removed it.
        history += ((slot.digests, slot.evidence),)
    return replace(
        selection,
        has_current_model=False,
        history=history,
        rollback_evidence=evidence if is_withdrawal else None,
        unproven_sensors=unproven_sensors if is_withdrawal else (),
    )


def evaluate_rollout(selection: Selection, observation: Observation, mesh: MeshState) -> RolloutVerdict:
    """The pooled rows must exclude a loss. The node's own rows, a task or a replaced sensor alone can veto.

    A task with many labels also needs enough independent rows of its own.
    """
    if (slot_id := selection.replaced_id) is None:
        return RolloutVerdict()
    slot, pairs = selection.slots[slot_id], _list_rollout_gains(slot_id, observation, mesh)
    gain = combine_gains((_add_other_rows(*pair) for case, pair in pairs.items() if not case[1]), do_rows_overlap=True)
    losses = [
        f"for the task {task}" + f" with only {subset}" * bool(subset)
        for (task, subset), (own, pooled) in pairs.items()
        if _has_larger_error(task, own, pooled, observation)
    ] + ["on this node's rows"] * any(_is_vetoed(slot_id, task, observation) for task in observation.task_slot_ids)
    is_decided = bool(observation.validated_cases) or is_conclusive(
        gain, _has_evidence(observation, slot.evidence, 0.9)
    )
    is_abandoned = slot.is_fetched and mesh.is_replaced_unserved
    if not is_abandoned and any(_lacks_own_rows(slot_id, task, observation) for task, _ in pairs):
        return RolloutVerdict(gain, False, _FEW_ROWS_ACTION)
    has_passed = (is_decided and is_favorable(gain)) or is_abandoned
    if has_passed and not losses:
        return RolloutVerdict(gain, observation.has_readings)
    has_rows = is_decided or gain.row_count >= MIN_ROLLOUT_ROW_COUNT
    if has_rows and gain.points < 0:
        return RolloutVerdict(gain)
    return RolloutVerdict(
        gain, False, _PARTIAL_LOSS_ACTION.format(losses[0]) if losses and has_rows else _FEW_ROWS_ACTION
    )


def _has_larger_error(task: str, own: Gain, pooled: Gain, observation: Observation) -> bool:
    """Return whether the squared error shows a relevant loss. With many labels, no pooled gain offsets an own loss."""
    pooled, label_count = limit_pooled_rows(pooled), observation.label_counts.get(task, 0)
    if label_count >= LARGE_LABEL_COUNT and pooled.error_gain >= own.error_gain:
        pooled = Gain(pooled.row_count * LARGE_LABEL_COUNT / label_count)
    return combine_gains([own, pooled]).error_gain < MIN_ERROR_GAIN


def _may_lose_alone(sensor: str, pairs: Mapping[Case, tuple[Gain, Gain]], observation: Observation) -> bool:
    """Return whether requests with only `sensor` have a larger error in a task, or too few rows to show that."""
    sensor_pairs = {task: pair for (task, subset), pair in pairs.items() if subset == sensor}
    return not sensor_pairs or any(
        _has_larger_error(task, *pair, observation)
        or ((task, sensor) not in observation.validated_cases and _add_other_rows(*pair).row_count < MIN_OWN_ROW_COUNT)
        for task, pair in sensor_pairs.items()
    )


def _is_vetoed(slot_id: int, task: str, observation: Observation) -> bool:
    """Return whether the own rows show a probable loss against that slot, in `task` or in the mean over all tasks."""
    comparison = observation.comparisons.get(slot_id, Comparison())
    return comparison.is_probably_negative or comparison.get_task(task).is_probably_negative


def _lacks_own_rows(slot_id: int, task: str, observation: Observation) -> bool:
    """Return whether the node has many labels of `task`, but too few independent rows to compare with that slot."""
    case = task, ALL_SENSORS
    if observation.label_counts.get(task, 0) < LARGE_LABEL_COUNT or case in observation.validated_cases:
        return False
    is_compared = observation.comparisons.get(slot_id, Comparison()).row_count > 0
    return not is_compared or observation.errors[case].row_count < MIN_OWN_ROW_COUNT


def _list_rollout_gains(slot_id: int, observation: Observation, mesh: MeshState) -> dict[Case, tuple[Gain, Gain]]:
    """Return the own and the neighbours' gain over the replaced model, with all sensors and each changed one alone."""
    slot, gains = observation.slots[slot_id], {}
    subsets = [ALL_SENSORS, *_list_changed_sensors(slot, observation.digests)]
    for (task, subset), errors in observation.errors.items():
        if subset in subsets and slot_id in observation.task_slot_ids[task]:
            # A lost branch beside the replaced model may be the better of the two.
            slots = enumerate(map(observation.slots.__getitem__, observation.task_slot_ids[task]))
            own_gains = [errors.get_gain(index) for index, item in slots if not item.origin.is_snapshot]
            own = _add_comparison(min(own_gains, key=lambda gain: gain.error_gain), slot_id, observation)
            gains[task, subset] = own, _pool_gain(slot_id, (task, subset), observation, mesh)
    return gains


def _add_comparison(gain: Gain, slot_id: int, observation: Observation, task: str | None = None) -> Gain:
    """Return `gain` with the points and the margins of the comparison with that slot, in `task` or else in all."""
    item = observation.comparisons.get(slot_id, Comparison())
    item = item.get_task(task) if task and item.get_task(task).row_count else item
    margins = min(item.margin, MAX_MARGIN), min(item.error_margin, MAX_MARGIN) / 100
    return Gain(*gain[:3], item.points, *margins, observation.direction)


def _add_other_rows(own: Gain, pooled: Gain) -> Gain:
    """Return the mean of both. Pooled rows that may be an echo of the `own` ones do not count."""
    has_other_rows = pooled.row_count > MAX_ECHO_RATIO * own.row_count
    return combine_gains([own, pooled])._replace(row_count=own.row_count + has_other_rows * pooled.row_count)


def _has_evidence(observation: Observation, evidence: Mapping[str, int], fraction: float) -> bool:
    return all(count >= fraction * evidence.get(sensor, 0) for sensor, count in observation.evidence.items())


def _is_superseded(slot_id: int, observation: Observation) -> bool:
    """Return whether the own rows show a gain over a retained slot, and no task or subset of sensors has a loss.

    An earlier LOCAL was chosen on those rows, which flatters it. It is superseded if they reject the fully trained one,
    unless it is significantly better itself.
    """
    is_local = observation.trained_source is Source.SHARED and not observation.slots[slot_id].unlearning_ids
    baseline, comparison = observation.baseline_gain, observation.comparisons.get(slot_id, Comparison())
    if is_local and baseline.row_count >= MIN_BASELINE_ROW_COUNT and baseline.is_as_good and comparison.row_count:
        return not any(item.is_negative for item in comparison.list_tasks())
    return comparison.is_superior and all(
        errors.get_gain(observation.task_slot_ids[task].index(slot_id)).error_gain >= (MIN_ERROR_GAIN if subset else 0)
        for (task, subset), errors in observation.errors.items()
        if slot_id in observation.task_slot_ids[task]
    )


def _reset_rollout(selection: Selection) -> Selection:
    return replace(
        selection,
        is_promoted=False,
        has_served_in_rollout=False,
        passed_round_count=0,
        rollback_evidence=None,
        unproven_sensors=(),
    )


def _advance_rollout(
    selection: Selection, slot_id: int, observation: Observation, mesh: MeshState, previous_evidence: Mapping[str, int]
) -> Selection:
    """Return `selection` with the round counted, and without the slots of other encoders if the rollout ends."""
    slot, verdict = selection.slots[slot_id], evaluate_rollout(selection, observation, mesh)
    pairs = _list_rollout_gains(slot_id, observation, mesh)
    may_lose = any(_may_lose_alone(sensor, pairs, observation) for sensor in selection.unproven_sensors)
    # A node that lacks the restored log's evidence has the withdrawn one's, which a weaker encoder may never approach.
    is_settled = selection.rollback_evidence == slot.evidence and all(
        0 < count <= MAX_SETTLED_EVIDENCE_RATIO * previous_evidence.get(sensor, 0)
        for sensor, count in observation.evidence.items()
        if count < 0.5 * slot.evidence.get(sensor, 0)
    )
    passed_round_count = selection.passed_round_count + 1 if verdict.has_passed or (is_settled and not may_lose) else 0
    has_served = selection.has_served_in_rollout or not (mesh.is_catching_up or mesh.has_missed_rollout)
    is_proved = mesh.is_in_sync and passed_round_count >= (SETTLING_ROUND_COUNT if has_served else 1)
    # The logs of a restored definition may be lost, or on holders that the node cannot reach.
    evidence = slot.evidence if slot.digests == observation.digests else selection.rollback_evidence
    is_restored = evidence is not None and _has_evidence(observation, evidence, 0.5) and not may_lose
    if mesh.is_catching_up or not (observation.current_tasks and (selection.is_promoted or is_proved or is_restored)):
        return replace(selection, passed_round_count=passed_round_count, has_served_in_rollout=has_served)
    final_gains = {
        key: combine_gains(pair)._replace(row_count=FINAL_ROW_COUNT)
        for case, pair in pairs.items()
        if is_proved and is_favorable(verdict.gain) and slot.digests != observation.digests
        if case in observation.validated_cases or is_conclusive(verdict.gain)
        for key in _list_reported_keys(slot, case, observation.digests)
    }
    slots = {key: item for key, item in selection.slots.items() if item.digests == observation.digests}
    slots.pop(slot_id, None)
    history = selection.history
    if slot.is_fetched and evidence is None and not mesh.is_replaced_unserved:  # No `change_encoders` has recorded it.
        history += ((slot.digests, slot.evidence),)
    return replace(_reset_rollout(selection), slots=slots, history=history, final_gains=final_gains)


def _stack_slots(
    selection: Selection, stored: Mapping[int, Slot], observation: Observation, mesh: MeshState, has_current: bool
) -> tuple[dict[int, MemberWeights], bool]:
    """Return the weights of each slot, and whether the current model has any.

    In a rollout, the current model has the prior 0, and no weight until its error is lower by a standard error.
    It keeps one until its error is higher by as much, since each crossing of a single threshold would change the score.
    Without any rows to compare them on, a slot keeps its `stored` weight until its prior fades below that.
    """
    weights: dict[int, MemberWeights] = {key: {} for key in selection.slots}
    has_current_model, stacked_tasks, is_open = False, set(), selection.is_rollout_open
    for (task, subset), errors in observation.errors.items():
        slot_ids = observation.task_slot_ids[task]
        indices = [
            index
            for index, key in enumerate(slot_ids)
            if key in weights
            if is_open or not selection.slots[key].is_overdue or _prevents_loss(key, (task, subset), observation, mesh)
        ]
        for key in weights.keys() & slot_ids:
            weights[key].setdefault(task, {})[subset] = 0.0
        if not indices:
            continue
        slots = [selection.slots[slot_ids[index]] for index in indices]
        own = errors._replace(slopes=errors.slopes[indices], curvatures=errors.curvatures[indices][:, indices])
        gains = [_pool_gain(slot_ids[index], (task, subset), observation, mesh) for index in indices]
        prior = np.array([not is_open, *(_compute_prior(slot, observation) for slot in slots)], np.float64)
        prior /= prior.sum()
        stored_slots = [stored.get(slot_ids[index], selection.slots[slot_ids[index]]) for index in indices]
        stored_weights = [slot.weights.get(task, {}).get(subset, 1) for slot in stored_slots]
        if not (own.row_count or is_open or any(gain.row_count for gain in gains)):
            prior[1:] = np.minimum(prior[1:], stored_weights)
            prior[0] = 1 - prior[1:].sum()
        total = add_pooled_gains(own, gains)
        had_weight = stored.keys() == weights.keys() and sum(stored_weights) < 1 - MIN_WEIGHT / 2
        is_unproved = is_open and not all(
            slot.origin.is_snapshot
            or _may_have_weight(slot_ids[index], task, errors.get_gain(index), pooled, observation, had_weight)
            for index, slot, pooled in zip(indices, slots, gains, strict=True)
        )
        may_serve = has_current and task in observation.current_tasks and not is_unproved
        current, *frozen = compute_weights(total, prior, may_serve)
        has_current_model |= bool(current)
        stacked_tasks.add(task)
        for index, weight in zip(indices, frozen, strict=True):
            weights[slot_ids[index]][task][subset] = float(weight)
    has_unstacked_task = not stacked_tasks or not stacked_tasks.issuperset(observation.current_tasks)
    return weights, has_current_model or (has_current and has_unstacked_task)


def _prevents_loss(slot_id: int, case: Case, observation: Observation, mesh: MeshState) -> bool:
    """Return whether the own and the pooled rows show that the current model has a relevant loss against that slot.

    An overdue slot needs that, since it answers from deleted labels wherever the node has no rows. Once it is
    distilled, any loss suffices.
    """
    errors = observation.errors[case]
    own = errors.get_gain(observation.task_slot_ids[case[0]].index(slot_id))
    gains = own, limit_pooled_rows(_pool_gain(slot_id, case, observation, mesh))
    # Each gain becomes a fraction of the current model's error, so that no ratio of two tiny errors counts as large.
    total_loss = sum(gain.row_count * -gain.error_gain / max(1 - gain.error_gain, 1) for gain in gains)
    current_error = errors.unexplained_fraction * max(1 - own.error_gain, 1)
    min_gain = 0.0 if observation.slots[slot_id].is_distilled else MIN_OVERDUE_GAIN
    return total_loss * current_error > min_gain * sum(gain.row_count for gain in gains)


def _may_have_weight(
    slot_id: int, task: str, own: Gain, pooled: Gain, observation: Observation, had_weight: bool
) -> bool:
    gain = combine_gains([_add_comparison(own, slot_id, observation, task), limit_pooled_rows(pooled)])
    is_vetoed = _is_vetoed(slot_id, task, observation) or _has_larger_error(task, own, pooled, observation)
    threshold = max(-gain.error_margin / 2, MIN_ERROR_GAIN) if had_weight else gain.error_margin / 2
    return gain.error_gain > threshold and not is_vetoed


def _compute_prior(slot: Slot, observation: Observation) -> float:
    """Return the prior of `slot`, where that of the current model is 1. It fades as the logs learn from more labels."""
    if slot.origin is Origin.ROLLOUT:
        return 1.0
    if not slot.origin.is_snapshot:
        return min(OUTGROWN_EVIDENCE_RATIO / _compute_evidence_growth(slot, observation), 1) ** 2
    evidence, own_evidence = (float(np.mean([*item.evidence.values()] or [0])) for item in (observation, slot))
    limit = min(OUTGROWN_EVIDENCE_RATIO * max(own_evidence, slot.label_count, 1), FADING_EVIDENCE)
    if slot.is_shared:
        limit, evidence = FADING_EVIDENCE, max(evidence, observation.expected_evidence)
    prior = min(limit / max(evidence, 1), 1) ** 2
    if slot.is_shared and 0 < slot.stored_weight < observation.stored_weight:
        prior *= (slot.stored_weight / observation.stored_weight) ** LABEL_GROWTH_EXPONENT
    return prior


def _compute_evidence_growth(slot: Slot, observation: Observation) -> float:
    """Return the geometric mean of each log's evidence over that behind the slot's encoder.

    A ratio of sums would hide that one encoder was nearly untrained, as in a LOCAL that waited for a late log.
    """
    ratios = [
        max(evidence, 1) / max(slot.evidence.get(sensor, 0), slot.label_count, 1)
        for sensor, evidence in observation.evidence.items()
    ]
    return statistics.geometric_mean(ratios or [1])


def _list_changed_sensors(slot: Slot, digests: Digests) -> list[str]:
    return [sensor for sensor, digest in digests.items() if slot.digests.get(sensor) != digest]


def _list_keys(slot: Slot, case: Case, digests: Digests) -> list[int]:
    """Return the keys under which other nodes report a comparison like this one.

    Within one definition, that is a slot of the same origin on any holder of the sensors. Across definitions, it is
    the same change for the same task: first of these sensors together, and then of each changed one alone.
    """
    task, sensors = case[0], split_subset(case[1]) or list(digests)
    if slot.digests == digests:
        return [compute_key(slot.origin, digests[sensor]) for sensor in sensors]
    changed = [[name] for name in _list_changed_sensors(slot, digests) if name in sensors]
    return list(dict.fromkeys(compute_change_key(task, slot.digests, digests, item) for item in (sensors, *changed)))


def _list_reported_keys(slot: Slot, case: Case, digests: Digests) -> list[int]:
    """A gain is that of one sensor if the rollout only adds that. Other sensors could hide a replaced one's loss."""
    keys, changed = _list_keys(slot, case, digests), _list_changed_sensors(slot, digests)
    return keys if len(changed) == 1 and {*slot.digests} == digests.keys() - changed else keys[:1]


def _is_comparable(slot: Slot, observation: Observation) -> bool:
    """A comparison with a LOCAL model is the node's own: it is neither reported nor pooled."""
    return slot.is_shared and observation.trained_source is Source.SHARED


def _pool_gain(slot_id: int, case: Case, observation: Observation, mesh: MeshState) -> Gain:
    """A validation file overrides the neighbours. The worst changed sensor supplements an inconclusive change.

    The gain from an added sensor depends on the node's other sensors, so it only confirms a favourable one.
    A node with many labels gives up no retained model on the neighbours' rows alone.
    """
    slot = observation.slots[slot_id]
    is_unverifiable = not slot.origin.is_snapshot and _lacks_own_rows(slot_id, case[0], observation)
    reports = () if is_unverifiable or case in observation.validated_cases else mesh.reports
    keys = _list_keys(slot, case, observation.digests)
    if slot.digests == observation.digests:
        return pool_neighbor_gains(keys, reports if _is_comparable(slot, observation) else ())
    gain, *sensor_gains = (pool_neighbor_gains([key], reports) for key in keys)
    is_decided = is_conclusive(gain) if is_favorable(gain) else gain.row_count >= MIN_ROLLOUT_ROW_COUNT
    if is_decided or not sensor_gains:
        return gain
    if not slot.digests.keys() >= set(split_subset(case[1]) or observation.digests):
        index = observation.task_slot_ids[case[0]].index(slot_id)
        own = _add_comparison(observation.errors[case].get_gain(index), slot_id, observation)
        if not is_favorable(combine_gains([own, gain])):
            return gain
    row_count, points = min(item.row_count for item in sensor_gains), min(item.points for item in sensor_gains)
    worst = min(sensor_gains, key=lambda item: item.error_gain)._replace(row_count=row_count, points=points)
    return combine_gains([gain, worst], do_rows_overlap=True)


def _list_own_gains(observation: Observation) -> dict[int, Gain]:
    """Return what the node's own rows add to the pool. A fetched model may be weaker than the other holders'."""
    gains: dict[int, Gain] = {}
    for (task, subset), errors in observation.errors.items():
        for index, slot_id in enumerate(observation.task_slot_ids[task]):
            slot, gain, keys = observation.slots[slot_id], errors.get_gain(index), []
            changed = _list_changed_sensors(slot, observation.digests)
            if not changed:
                is_reported = _is_comparable(slot, observation) and gain.row_count >= MIN_REPORTED_ROW_COUNT
                keys = _list_keys(slot, (task, subset), observation.digests) if is_reported and not subset else []
            elif slot.origin is Origin.ROLLOUT and not slot.is_fetched and subset in (ALL_SENSORS, *changed):
                keys = _list_reported_keys(slot, (task, subset), observation.digests)
                gain = _add_comparison(gain, slot_id, observation)
            gains |= {key: combine_gains([gains.get(key, Gain()), gain]) for key in keys if gain.row_count}
    return gains
