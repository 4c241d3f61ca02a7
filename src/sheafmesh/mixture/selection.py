"""The durable choice of what a node serves, and its transition from one commit to the next.

A *slot* holds a model with frozen encoders. `stacking.py` gives the slots their weights, and the current model has the
rest. A *rollout* is open while a slot holds the model that a change of encoders has replaced.

Invariants:
- Models are compared only on rows on which none of them has trained.
- The choice changes only in a commit, which also holds the chosen models.
- The choice says nothing about readiness, which the node decides first.
- A return to an earlier definition withdraws the later encoders: they leave whatever they score.
"""

from collections.abc import Mapping, Sequence
from enum import StrEnum
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from sheafmesh.mixture.pool import Gains, combine_gains, compute_change_key, compute_key, pool_neighbor_gains
from sheafmesh.mixture.stacking import ErrorModel, Gain, add_pooled_gains, compute_weights, limit_pooled_rows
from sheafmesh.model.state import Member, MemberWeights, ModelState
from sheafmesh.model.validation import ALL_SENSORS, split_subset

FADING_EVIDENCE = 2_000  # Labels behind the shared encoders, above which a snapshot's prior fades.
OUTGROWN_EVIDENCE_RATIO = 4  # Of the logs over a model from which they do not descend, above which its prior fades.
# A snapshot guards against memorising the same labels. Its prior halves for each 9% more that the fleet stores.
LABEL_GROWTH_EXPONENT = 16
MIN_REPORTED_ROW_COUNT = 5  # Outside a rollout, a node reports no statistic of fewer held-out rows.
SETTLING_ROUND_COUNT = 10  # A slot leaves once it has been unnecessary for this many consecutive rounds.
MIN_ROLLOUT_ROW_COUNT = 100  # Pooled rows on which new encoders must be as good as the replaced ones.
MIN_ERROR_GAIN = -0.05  # They are as good down to this `Gain.error_gain`,
MIN_GAIN_POINTS = -2.0  # and down to this score.
FINAL_ROW_COUNT = 200.0  # Of a gain that has ended a rollout. It suffices for a neighbour that has few rows.
MAX_ECHO_RATIO = 1.9  # Pooled rows up to this multiple of a node's own may be those own rows, returned by relays.
MAX_HISTORY_LENGTH = 8
REPORT_DECAY = 0.95  # The factor per round on the rows of a reported gain whose slot has left.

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
    ROLLOUT = "rollout"

    @property
    def is_snapshot(self) -> bool:
        return self in (Origin.FIRST_SNAPSHOT, Origin.SECOND_SNAPSHOT)


class Slot(Struct, frozen=True, kw_only=True):
    """Describes the model that was frozen in `round`, with the node's counts and the logs' `evidence` of that time.

    `entry_ids` names the log entry behind each encoder, and is empty unless the node's logs descend from all of them.
    A slot `is_fetched` if it stands in for a model that the node has lost with its disk. Its encoders train alone for
    `due_update_count` further rounds. One from the backup has stepped weights from `restored_label_count` labels.
    """

    round: int
    origin: Origin
    digests: Digests
    evidence: dict[str, int] = {}
    label_count: int = 0
    withdrawn_count: int | None = None
    entry_ids: dict[str, tuple[int, int, int]] = {}
    unlearning_ids: dict[str, int] = {}
    restored_label_count: int = 0
    is_fetched: bool = False
    due_update_count: int = 0
    weights: MemberWeights = {}
    idle_round_count: int = 0
    stored_weight: int = 0  # The sum of the logs' `LogEvidence.stored_weight`, or 0 if it is unknown.

    @property
    def is_shared(self) -> bool:
        """Whether other holders may have frozen the same encoders for the same reason."""
        return bool(self.entry_ids if self.origin.is_snapshot else self.unlearning_ids)

    @property
    def has_weight(self) -> bool:
        return any(any(weights.values()) for weights in self.weights.values())


class Selection(Struct, frozen=True, kw_only=True):
    """The choice of one round. The current model is SHARED or LOCAL, by `trained_source`. `slots` are by id.

    The served value `has_current_model` as its base, except in a rollout in which that model has no weight.

    `history` has the encoders that rollouts have replaced, oldest first, with their evidence. `rollback_evidence` is
    set in a rollout back to one of those. `gains` are those that the node reports, and `final_gains` those with which
    it has ended a rollout. `snapshot_age` and `withdrawn_count` are those of `node/slots.py`, and `pending_slots` has
    the round and the `withdrawn_count` of each slot that has yet to return from the backup.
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
    passed_round_count: int = 0
    history: tuple[tuple[Digests, dict[str, int]], ...] = ()
    rollback_evidence: dict[str, int] | None = None
    gains: dict[int, Gain] = {}
    final_gains: dict[int, Gain] = {}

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
            is_earlier = slot.entry_ids if self.trained_source is Source.SHARED else slot.origin.is_snapshot
            sources.add(self.trained_source if is_earlier and not self.is_rollout_open else Source.RETAINED)
        return tuple(source for source in Source if source in sources) or (Source.RETAINED,)

    @property
    def is_frozen(self) -> bool:
        """Whether the node can serve without its logs."""
        return self.pinned_round is not None or not self.has_current_model


class Observation(Struct, frozen=True, kw_only=True):
    """What one round's training has found about the current model, whose encoders are `digests`.

    The frozen models of `errors` are those of `task_slot_ids` for the case's task. `gain_points` is the current model's
    score minus the replaced one's. The current model has a head for each of `current_tasks`, and `has_readings` of
    each sensor that a rollout adds.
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
    gain_points: float = 0.0
    current_tasks: tuple[str, ...] = ()
    has_readings: bool = False
    is_validated: bool = False
    stored_weight: int = 0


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
        gains={key: gain for key, gain in decayed.items() if gain.row_count >= 1} | _list_own_gains(observation),
    )
    if selection.replaced_id is not None:
        selection = _advance_rollout(selection, selection.replaced_id, observation, mesh)
    is_open = selection.is_rollout_open
    has_current = not is_open or (observation.has_readings and not mesh.is_catching_up)
    weights, has_current_model = _stack_slots(selection, previous.slots, observation, mesh, has_current)
    slots = {}
    for key, slot in selection.slots.items():
        is_idle = not is_open and not any(item[ALL_SENSORS] for item in weights[key].values())
        idle_round_count = previous.slots.get(key, slot).idle_round_count + 1 if is_idle else 0
        slots[key] = replace(slot, weights=weights[key], idle_round_count=idle_round_count)
    slots = {key: slot for key, slot in slots.items() if slot.idle_round_count < SETTLING_ROUND_COUNT}
    return replace(selection, slots=slots, has_current_model=has_current_model or not is_open)


def build_mixture(selection: Selection, current: ModelState, frozen: Mapping[int, ModelState]) -> ModelState:
    """Return the model that serves without a pin. It omits each slot that has no weight."""
    members = [Member(frozen[key], slot.weights) for key, slot in selection.slots.items() if slot.has_weight]
    base = current if selection.has_current_model else members.pop().model if members else ModelState({}, {})
    return ModelState(base.encoders, base.private, base.config, tuple(members))


def change_encoders(previous: Selection, digests: Digests, replaced: Slot | None, is_withdrawal: bool) -> Selection:
    """Return `previous` for a node that starts with the new encoders `digests`.

    `replaced` describes the last current model if this change opens a rollout. It gets the highest slot id.
    `is_withdrawal` if the configuration shows a return to an earlier definition, which `history` may lack.
    """
    slots, history = dict(previous.slots), previous.history[-MAX_HISTORY_LENGTH:]
    if replaced:
        slots[max(slots, default=0) + 1] = replaced
        history += ((replaced.digests, replaced.evidence),)
    selection = replace(previous, slots=slots, is_promoted=False, passed_round_count=0, gains={}, final_gains={})
    index = next((index for index, item in enumerate(history) if item[0] == digests), len(history))
    if (replaced_id := selection.replaced_id) is None:
        return replace(selection, slots={}, snapshot_age=0, history=history[:index])
    # The replaced model takes the weight of the last current one.
    others = [slot.weights for key, slot in slots.items() if key != replaced_id]
    weights: MemberWeights = {task: {ALL_SENSORS: 1.0} for task in slots[replaced_id].weights}
    for task, subset in sorted({(name, key) for item in others for name in item for key in item[name]}):
        weights.setdefault(task, {})[subset] = 1 - sum(item.get(task, {}).get(subset, 0) for item in others)
    slots[replaced_id] = replace(slots[replaced_id], weights=weights)
    evidence = history[index][1] if index < len(history) else slots[replaced_id].evidence if is_withdrawal else None
    return replace(selection, has_current_model=False, history=history[:index], rollback_evidence=evidence)


def pool_rollout_gains(slot_id: int, observation: Observation, mesh: MeshState) -> dict[Case, Gain]:
    """Return the current model's gain over the replaced one, with all sensors and with each replaced sensor alone."""
    slot, gains = observation.slots[slot_id], {}
    subsets = [ALL_SENSORS, *_list_changed_sensors(slot, observation.digests)]
    for (task, subset), errors in observation.errors.items():
        if subset in subsets and slot_id in observation.task_slot_ids[task]:
            # A lost branch beside the replaced model may be the better of the two.
            slots = enumerate(map(observation.slots.__getitem__, observation.task_slot_ids[task]))
            own_gains = [errors.get_gain(index) for index, item in slots if not item.origin.is_snapshot]
            own = min(own_gains, key=lambda gain: gain.error_gain)
            pooled = _pool_gain(slot, (task, subset), observation, mesh)
            gain = combine_gains([own._replace(points=observation.gain_points), limit_pooled_rows(pooled)])
            has_other_rows = pooled.row_count > MAX_ECHO_RATIO * own.row_count
            gains[task, subset] = gain._replace(row_count=own.row_count + has_other_rows * pooled.row_count)
    return gains


def _advance_rollout(selection: Selection, slot_id: int, observation: Observation, mesh: MeshState) -> Selection:
    """Return `selection` with the round counted, and without the slots of other encoders if the rollout ends."""
    slot, gains = selection.slots[slot_id], pool_rollout_gains(slot_id, observation, mesh)
    row_count = max((gain.row_count for gain in gains.values()), default=0)
    has_rows = row_count >= (1 if observation.is_validated else MIN_ROLLOUT_ROW_COUNT)
    has_passed = observation.has_readings and (has_rows or (slot.is_fetched and mesh.is_replaced_unserved))
    has_passed &= all(gain.error_gain >= MIN_ERROR_GAIN and gain.points >= MIN_GAIN_POINTS for gain in gains.values())
    passed_round_count = selection.passed_round_count + 1 if has_passed else 0
    is_proved = mesh.is_in_sync and passed_round_count >= (1 if mesh.has_missed_rollout else SETTLING_ROUND_COUNT)
    # The logs of a restored definition may be lost, or on holders that the node cannot reach.
    evidence = slot.evidence if slot.digests == observation.digests else selection.rollback_evidence
    is_restored = evidence is not None and all(
        2 * count >= evidence.get(sensor, 0) for sensor, count in observation.evidence.items()
    )
    if mesh.is_catching_up or not (observation.current_tasks and (selection.is_promoted or is_proved or is_restored)):
        return replace(selection, passed_round_count=passed_round_count)
    final_gains = {
        _list_keys(slot, case, observation.digests)[0]: gain._replace(row_count=FINAL_ROW_COUNT)
        for case, gain in gains.items()
        if is_proved and has_rows and slot.digests != observation.digests
    }
    slots = {key: item for key, item in selection.slots.items() if item.digests == observation.digests}
    slots.pop(slot_id, None)
    return replace(
        selection, slots=slots, is_promoted=False, passed_round_count=0, rollback_evidence=None, final_gains=final_gains
    )


def _stack_slots(
    selection: Selection, stored: Mapping[int, Slot], observation: Observation, mesh: MeshState, has_current: bool
) -> tuple[dict[int, MemberWeights], bool]:
    """Return the weights of each slot, and whether the current model has any.

    In a rollout, the current model has the prior 0, and no weight while it is worse than the replaced one. Without any
    rows to compare them on, a slot keeps its `stored` weight until its prior fades below that.
    """
    weights: dict[int, MemberWeights] = {key: {} for key in selection.slots}
    has_current_model, stacked_tasks, is_open = False, set(), selection.is_rollout_open
    for (task, subset), errors in observation.errors.items():
        slot_ids = observation.task_slot_ids[task]
        if not (indices := [index for index, key in enumerate(slot_ids) if key in weights]):
            continue
        slots = [selection.slots[slot_ids[index]] for index in indices]
        own = ErrorModel(errors.row_count, errors.slopes[indices], errors.curvatures[indices][:, indices])
        gains = [_pool_gain(slot, (task, subset), observation, mesh) for slot in slots]
        prior = np.array([not is_open, *(_compute_prior(slot, observation) for slot in slots)], np.float64)
        prior /= prior.sum()
        if not (own.row_count or is_open or any(gain.row_count for gain in gains)):
            limits = [stored.get(slot_ids[index], selection.slots[slot_ids[index]]).weights for index in indices]
            prior[1:] = np.minimum(prior[1:], [item.get(task, {}).get(subset, 1) for item in limits])
            prior[0] = 1 - prior[1:].sum()
        total = add_pooled_gains(own, gains)
        replaced = [index for index, slot in enumerate(slots) if is_open and not slot.origin.is_snapshot]
        is_worse = any(total.get_gain(index).error_gain < 0 for index in replaced)
        may_serve = has_current and task in observation.current_tasks and not is_worse
        current, *frozen = compute_weights(total, prior, may_serve)
        has_current_model |= bool(current)
        stacked_tasks.add(task)
        for index, weight in zip(indices, frozen, strict=True):
            weights[slot_ids[index]].setdefault(task, {})[subset] = float(weight)
    has_unstacked_task = not stacked_tasks or not stacked_tasks.issuperset(observation.current_tasks)
    return weights, has_current_model or (has_current and has_unstacked_task)


def _compute_prior(slot: Slot, observation: Observation) -> float:
    """Return the prior of `slot`, where that of the current model is 1. It fades as the logs learn from more labels."""
    if slot.origin is Origin.ROLLOUT:
        return 1.0
    evidence, own_evidence = (float(np.mean([*item.evidence.values()] or [0])) for item in (observation, slot))
    limit = OUTGROWN_EVIDENCE_RATIO * max(own_evidence, 1 if slot.is_shared else slot.label_count)
    if slot.origin.is_snapshot:
        limit = FADING_EVIDENCE if slot.is_shared else min(limit, FADING_EVIDENCE)
    prior = min(limit / max(evidence, 1), 1) ** 2
    if slot.origin.is_snapshot and slot.is_shared and 0 < slot.stored_weight < observation.stored_weight:
        prior *= (slot.stored_weight / observation.stored_weight) ** LABEL_GROWTH_EXPONENT
    return prior


def _list_changed_sensors(slot: Slot, digests: Digests) -> list[str]:
    return [sensor for sensor, digest in digests.items() if slot.digests.get(sensor) != digest]


def _list_keys(slot: Slot, case: Case, digests: Digests) -> list[int]:
    """Return the keys under which other nodes report a comparison like this one.

    Within one definition, that is a slot of the same origin on any holder of the sensors. Across definitions, it is
    the same change for the same task: first of these sensors together, and then of each replaced one alone.
    """
    task, sensors = case[0], split_subset(case[1]) or list(digests)
    if slot.digests == digests:
        return [compute_key(slot.origin, digests[sensor]) for sensor in sensors]
    replaced = [[name] for name in _list_changed_sensors(slot, digests) if name in sensors and name in slot.digests]
    return list(dict.fromkeys(compute_change_key(task, slot.digests, digests, item) for item in (sensors, *replaced)))


def _is_comparable(slot: Slot, observation: Observation) -> bool:
    """A comparison with a LOCAL model is the node's own: it is neither reported nor pooled."""
    return slot.is_shared and observation.trained_source is Source.SHARED


def _pool_gain(slot: Slot, case: Case, observation: Observation, mesh: MeshState) -> Gain:
    """A validation file overrides the neighbours. The worst replaced sensor supplements a change with few rows."""
    reports = () if observation.is_validated else mesh.reports
    keys = _list_keys(slot, case, observation.digests)
    if slot.digests == observation.digests:
        return pool_neighbor_gains(keys, reports if _is_comparable(slot, observation) else ())
    gain, *sensor_gains = (pool_neighbor_gains([key], reports) for key in keys)
    if gain.row_count >= MIN_ROLLOUT_ROW_COUNT or not sensor_gains:
        return gain
    row_count, *_, points = np.min(sensor_gains, axis=0).tolist()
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
                keys = _list_keys(slot, (task, subset), observation.digests)[:1]
                gain = gain._replace(points=observation.gain_points)
            gains |= {key: combine_gains([gains.get(key, Gain()), gain]) for key in keys if gain.row_count}
    return gains
