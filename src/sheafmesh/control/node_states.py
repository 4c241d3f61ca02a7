"""A few bytes about each of the worst nodes, which in a small fleet are all. A map of the fleet is drawn from them.

    state    rank of the most severe problem (1) | score (1) | gain in points (1) | the node's tag (4)

So states sort from the worst to the best.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple

from sheafmesh.mesh.wire import compute_sender_tag

MAX_STATE_COUNT = 256
# Of more nodes than that. Their parts cross the bridges, and the states would be half of their bytes.
PARTIAL_STATE_COUNT = 64
_STATE = struct.Struct("!BBb4s")
_NO_SCORE, _NO_GAIN = 255, 127


class NodeState(NamedTuple):
    """`tag` is the result of `compute_sender_tag` for the node's id."""

    tag: bytes
    rank: int
    score: int | None
    gain: int | None


def encode_state(node_id: str, rank: int, score: float | None, gain: float | None) -> bytes:
    """Return the states of one node. `score` and `gain` are in points."""
    score_byte = _NO_SCORE if score is None else min(max(round(score), 0), 100)
    gain_byte = _NO_GAIN if gain is None else min(max(round(gain), -100), 100)
    return _STATE.pack(rank, score_byte, gain_byte, compute_sender_tag(node_id))


def select_worst_states(states: bytes, count: int) -> bytes:
    """Return the first `count` of the concatenated `states` in sorted order."""
    return b"".join(sorted(_split_states(states))[:count])


def intersect_states(left: bytes, right: bytes) -> bytes:
    """Return the states that are in both, in sorted order."""
    return b"".join(sorted(set(_split_states(left)) & set(_split_states(right))))


def _split_states(states: bytes) -> list[bytes]:
    return [states[start : start + _STATE.size] for start in range(0, len(states) - _STATE.size + 1, _STATE.size)]


def decode_states(states: bytes) -> Iterator[NodeState]:
    """`states` is a result of `select_worst_states`."""
    for rank, score, gain, tag in _STATE.iter_unpack(states):
        yield NodeState(tag, rank, None if score == _NO_SCORE else score, None if gain == _NO_GAIN else gain)
