import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.sheaf.coupling import validate_message
from sheafmesh.sheaf.messages import (
    Projection,
    decode_message,
    decode_stored_projections,
    encode_message,
    encode_projection,
    is_encodable,
)
from tests.sheaf.support import EMBEDDING_SIZE, TASKS, SheafNode

VALID_FIELDS = {"task": "beam", "space": "features", "mass": 10.0, "magnitudes": b"\x00\x3c" * 2, "codes": bytes(48)}


def encode_fields(count=1, **changes):
    return msgspec.msgpack.encode([[list({**VALID_FIELDS, **changes}.values())] * count])


def test_each_row_keeps_eight_bits_of_precision():
    values = np.random.default_rng(0).standard_normal((3, 40)) * [[1e-2], [1], [1e3]]
    (decoded,) = decode_message(encode_message([encode_projection(Projection("a", "labels", 7, values))])).projections
    assert decoded[:3] == ("a", "labels", 7)
    assert (np.abs(decoded.values - values) <= np.abs(values).max(axis=1, keepdims=True) / 200).all()


@pytest.mark.parametrize("values", [np.full((1, 1), np.nan), np.full((1, 1), 1e5), np.ones((1, 901)), np.ones((0, 3))])
def test_unbounded_or_oversized_projection_is_not_encodable(values):
    assert not is_encodable(Projection("beam", "features", 1, values))


@pytest.mark.parametrize("embedding_size", [8, 48, 128, 512, 1024])
@pytest.mark.parametrize("mode", ["procrustes", "frozen", "gradient"])
def test_message_fits_in_one_datagram(mode, embedding_size):
    node = SheafNode(60, mode=mode, tasks=tuple(TASKS), embedding_size=embedding_size, beam_count=64)
    payload = node.run_round(0, ["peer"])["peer"]
    validate_message(payload)
    assert len(payload) <= MAX_PAYLOAD_BYTES


@pytest.mark.parametrize(
    "changes",
    [
        {"count": 2},
        {"space": "map"},
        {"space": "antenna"},
        {"mass": 0.0},
        {"mass": float("nan")},
        {"mass": 1e9},
        {"magnitudes": b""},
        {"magnitudes": bytes(3)},
        {"magnitudes": np.array([1, np.nan], "<f2").tobytes()},
        {"magnitudes": np.array([1, 6e4], "<f2").tobytes()},
        {"codes": b""},
        {"first_row": 0, "total_row_count": 10**6},
        {"codes": bytes(47)},
    ],
)
def test_invalid_field_is_refused(changes):
    validate_message(encode_fields())
    with pytest.raises(ValueError, match="invalid sheaf message"):
        validate_message(encode_fields(**changes))


def test_state_of_an_earlier_version_opens_without_its_antenna_blocks():
    items = [[*{**VALID_FIELDS, "space": space}.values(), 0, 4] for space in ("antenna", "features", "antenna")]
    (projection,) = decode_stored_projections(msgspec.msgpack.encode([0, items]))
    assert (projection.space, projection.values.shape) == ("features", (2, 24))


@settings(max_examples=150, deadline=None, derandomize=True)
@given(
    st.sampled_from(["features", "harmonics", "labels"]),
    st.sampled_from([1, 3, 30]),
    st.sampled_from([1, EMBEDDING_SIZE, 32, EMBEDDING_SIZE + 1]),
    st.sampled_from([0.0, 1.0, -1e4]),
    st.floats(1e-300, 1e4),
    st.binary(min_size=1, max_size=7),
)
def test_any_valid_message_leaves_the_heads_finite(space, row_count, column_count, magnitude, mass, pattern):
    magnitudes, size = np.full(row_count, magnitude, "<f2").tobytes(), row_count * column_count
    fields = {"space": space, "mass": mass, "magnitudes": magnitudes, "codes": (pattern * size)[:size]}
    payload = encode_fields(**fields)
    node = SheafNode(45, shared_antenna_peer_ids=("peer",))
    for round_number in range(2):
        validate_message(node.run_round(round_number, ["peer"], {"peer": payload})["peer"])
    assert np.isfinite(node.heads["beam"]).all()
