"""Keeps the model that an open rollout has begun to serve, when a further change replaces its encoders.

That *intermediate* model and the replaced one then each have a slot. The rollout continues against the one with more
weight, and the other slot counts like a lost branch.
"""

from collections.abc import Callable

from msgspec.structs import replace

from sheafmesh.mixture.selection import Digests, Origin, Selection, Slot, change_encoders
from sheafmesh.mixture.stacking import MIN_WEIGHT
from sheafmesh.model.state import MemberWeights
from sheafmesh.model.validation import ALL_SENSORS


def compute_current_weights(selection: Selection) -> MemberWeights:
    """Return the weights that the slots leave to the current model, or none if it has no weight for any task."""
    weights: MemberWeights = {}
    for slot in selection.slots.values() if selection.has_current_model else ():
        for task, subsets in slot.weights.items():
            remaining = weights.setdefault(task, {})
            for subset, weight in subsets.items():
                remaining[subset] = max(remaining.get(subset, 1.0) - weight, 0.0)
    return weights if any(weight > MIN_WEIGHT / 2 for item in weights.values() for weight in item.values()) else {}


def add_intermediate_model(selection: Selection, digests: Digests, slot: Slot) -> Selection:
    """Return `change_encoders` for an open rollout whose current model is frozen as `slot`, with the highest id."""
    assert selection.replaced_id is not None
    slots, weights = dict(selection.slots), compute_current_weights(selection)
    if sum(item.get(ALL_SENSORS, 0.0) for item in weights.values()) > len(weights) / 2:
        slots[selection.replaced_id] = replace(slots[selection.replaced_id], origin=Origin.DISCONTINUITY)
        return change_encoders(replace(selection, slots=slots), digests, slot, False)
    weights = {task: item for task, item in weights.items() if task in slot.weights}
    slots[max(slots) + 1] = replace(slot, origin=Origin.DISCONTINUITY, weights=weights)
    return change_encoders(replace(selection, slots=slots), digests, None, False)


def remove_withdrawn_models(
    selection: Selection, digests: Digests, is_withdrawn: Callable[[Digests], bool]
) -> Selection:
    """Return `selection` without the withdrawn slots, if another one can be the rollout's replaced model."""
    slots = {key: slot for key, slot in selection.slots.items() if not is_withdrawn(slot.digests)}
    candidate_ids = [key for key, slot in slots.items() if not slot.origin.is_snapshot]
    if not candidate_ids or slots.keys() == selection.slots.keys():
        return selection
    if selection.replaced_id not in slots:
        slots[candidate_ids[0]] = replace(slots[candidate_ids[0]], origin=Origin.ROLLOUT)
    return change_encoders(replace(selection, slots=slots), digests, None, False)
