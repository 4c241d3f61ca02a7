"""Stores the members of an ensemble in the `ModelState.private` of its current model.

A member is a whole earlier model of the same definition. A task's outputs are a weighted mean, in which the current
model has the weight that the members leave. node/ensemble_trainer.py chooses them.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray

MEMBER_KEY_PREFIX = "member/"  # Followed by index/encoders/sensor or index/private/key.
WEIGHT_KEY_PREFIX = "member_weight/"  # In a member's `private`, followed by a task.


def add_members(model: ModelState, members: Sequence[ModelState], weights: Mapping[str, float]) -> ModelState:
    """Return the ensemble in which each of `members` has `weights`, by task."""
    arrays = {WEIGHT_KEY_PREFIX + task: np.array([weight], np.float32) for task, weight in weights.items()}
    added = {
        f"{MEMBER_KEY_PREFIX}{index}/{field}/{key}": array
        for index, member in enumerate(members)
        for field, values in (("encoders", member.encoders), ("private", {**member.private, **arrays}))
        for key, array in values.items()
    }
    return replace(model, private={**model.private, **added}) if added else model


def list_members(private: Mapping[str, FloatArray]) -> list[ModelState]:
    """Return the members that `add_members` has stored, with their weights."""
    fields: defaultdict[int, dict[str, dict[str, FloatArray]]] = defaultdict(lambda: {"encoders": {}, "private": {}})
    for key, array in private.items():
        if key.startswith(MEMBER_KEY_PREFIX):
            _, index, field, name = key.split("/", 3)
            fields[int(index)][field][name] = array
    return [ModelState(fields[index]["encoders"], fields[index]["private"]) for index in sorted(fields)]


def remove_member_prefix(key: str) -> str:
    """Return the key that an array has in its own model."""
    return key.split("/", 3)[3] if key.startswith(MEMBER_KEY_PREFIX) else key
