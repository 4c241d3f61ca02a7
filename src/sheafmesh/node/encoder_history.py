"""The shared encoders of the rounds up to a snapshot, from which a wiped node rebuilds its stepped weights.

The stepped weights are private, so the backup cannot hold them. They follow from these weights and the node's samples.
"""

from collections import deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import safetensors.numpy

from sheafmesh.model.progress import AVERAGED_ROUND_COUNT
from sheafmesh.model.stepped import MAX_PARAMETER_COUNT
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.storage.types import FloatArray

ROUND_COUNT = AVERAGED_ROUND_COUNT + 1
_MAX_CODE = np.iinfo(np.int8).max


class RoundWeights(NamedTuple):
    """By sensor, the weights on which a round has fitted its heads, and those from which its steps have started.

    `group_counts` has the folding to which those steps have kept.
    """

    served: Mapping[str, FloatArray]
    start: Mapping[str, FloatArray]
    group_counts: Mapping[str, int] = {}


class EncoderHistory:
    """The latest `ROUND_COUNT` rounds since `clear_rounds`, or none if the encoders have no stepped weights."""

    def __init__(self) -> None:
        self._rounds: deque[RoundWeights] = deque(maxlen=ROUND_COUNT)

    def add_round(self, weights: RoundWeights) -> None:
        if sum(map(len, weights.served.values())) <= MAX_PARAMETER_COUNT:
            self._rounds.append(weights)

    def clear_rounds(self) -> None:
        self._rounds.clear()

    def encode_rounds(self, encoders: Mapping[str, FloatArray]) -> tuple[bytes, ...]:
        """Return each round's difference from the snapshot's `encoders`, in one byte for each weight."""
        return tuple(_encode_round(weights, encoders) for weights in self._rounds)


def decode_history(history: Sequence[bytes], encoders: Mapping[str, FloatArray]) -> list[RoundWeights]:
    """Return the rounds of a result of `encode_rounds`. Without any, each round has the snapshot's `encoders`."""
    rounds = []
    for arrays in map(safetensors.numpy.load, history):
        pairs = {name: item + arrays[f"scale/{name}"] * arrays[f"codes/{name}"] for name, item in encoders.items()}
        served, start = ({name: pair[index] for name, pair in pairs.items()} for index in range(2))
        group_counts = {name: int(arrays[key][0]) for name in encoders if (key := f"groups/{name}") in arrays}
        rounds.append(RoundWeights(served, start, group_counts))
    return rounds or [RoundWeights(encoders, encoders)] * ROUND_COUNT


def _encode_round(weights: RoundWeights, encoders: Mapping[str, FloatArray]) -> bytes:
    arrays: dict[str, FloatArray] = {}
    for sensor, reference in encoders.items():
        differences = np.array([item[sensor] - reference for item in (weights.served, weights.start)])
        scale = np.abs(differences).max(axis=1, keepdims=True, initial=1e-30) / _MAX_CODE
        arrays |= {f"scale/{sensor}": scale, f"codes/{sensor}": np.rint(differences / scale).astype(np.int8)}
        if group_count := weights.group_counts.get(sensor):
            arrays[f"groups/{sensor}"] = np.array([group_count], np.float32)
    return encode_arrays(arrays)
