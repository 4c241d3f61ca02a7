import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.sheaf.coupling import validate_message
from sheafmesh.sheaf.messages import Projection, compute_max_rank, decode_message, encode_message, is_encodable
from tests.sheaf.support import SheafNode

VALID_FIELDS = {
    "task": "beam",
    "output_count": 32,
    "label_count": 10,
    "row_count": 12,
    "rank": 2,
    "magnitude": 1.0,
    "codes": bytes(70),
    "edge_beam": 20,
    "relay_count": 0,
}
ROUND_HEADER_BYTES = 4


def encode_fields(**changes):
    return msgspec.msgpack.encode([[list({**VALID_FIELDS, **changes}.values())], 0])


@pytest.mark.parametrize("rank", [1, 6, 12])
def test_round_trip_gives_best_approximation_of_rank_6_within_quantization_error(rank):
    rng = np.random.default_rng(0)
    values = rng.standard_normal((12, rank)) @ rng.standard_normal((rank, 49))
    decoded = decode_message(encode_message([Projection("beam", 32, 17, values, 20, relay_count=1)])).projections[
        "beam"
    ]
    assert (decoded.output_count, decoded.label_count, decoded.edge_beam, decoded.relay_count) == (32, 17, 20, 1)
    left, singular_values, right = np.linalg.svd(values, full_matrices=False)
    expected = (left * singular_values)[:, :6] @ right[:6]
    assert np.linalg.norm(decoded.values - expected) < 0.02 * np.linalg.norm(values)
    assert np.linalg.matrix_rank(decoded.values) <= 6


@pytest.mark.parametrize(
    "changes",
    [
        {"magnitude": float("nan")},
        {"magnitude": float("inf")},
        {"magnitude": 1e9},
        {"task": "unknown"},
        {"label_count": 0},
        {"edge_beam": -1},
        {"edge_beam": 32},
        {"row_count": 0},
        {"row_count": 33},
        {"row_count": 35, "output_count": 64},
        {"rank": 0},
        {"rank": 3},
        {"rank": 7, "codes": bytes(7 * 35)},
        {"relay_count": 3},
        {"codes": b""},
        {"codes": bytes(1000)},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_invalid_field_is_refused(changes):
    validate_message(encode_fields())
    with pytest.raises(ValueError, match="invalid sheaf message"):
        validate_message(encode_fields(**changes))


@pytest.mark.parametrize("rotation_code", [-1, 128])
def test_invalid_rotation_share_is_refused(rotation_code):
    with pytest.raises(ValueError, match="invalid sheaf message"):
        validate_message(msgspec.msgpack.encode([[], rotation_code]))


def test_repeated_task_is_refused():
    with pytest.raises(ValueError, match="task='beam' occurs twice"):
        validate_message(msgspec.msgpack.encode([[list(VALID_FIELDS.values())] * 2, 0]))


@pytest.mark.parametrize("feature_count", [9, 49, 129, 249, 700])
def test_largest_message_fits_in_one_datagram(feature_count):
    projections = [
        Projection(task, output_count, 2**31, np.ones((row_count, feature_count)), output_count - 1)
        for task, output_count, row_count in (("beam", 256, 96), ("blockage", 8, 1))
    ]
    payload = encode_message([projection for projection in projections if is_encodable(projection)])
    assert len(decode_message(payload).projections) == (1 if feature_count == 700 else 2)
    assert len(payload) + ROUND_HEADER_BYTES <= MAX_PAYLOAD_BYTES


@pytest.mark.parametrize("beam_count", [5, 8, 15, 32, 64, 256])
def test_rank_is_at_most_a_quarter_of_the_outputs(beam_count):
    assert 0 < compute_max_rank("beam", beam_count, (beam_count, 49)) <= beam_count / 4


@settings(max_examples=150, derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 40), st.integers(0, 255)), min_size=1, max_size=3))
def test_corrupted_message_is_refused_or_leaves_head_finite(edits):
    payload = bytearray(SheafNode(label_count=50).run_round(0, {"peer": b"secret"})["peer"])
    for offset, value in edits:
        payload[offset] = value
    try:
        validate_message(bytes(payload))
    except ValueError:
        return
    receiver = SheafNode(label_count=10)
    receiver.run_round(1, {"peer": b"secret"}, {"peer": bytes(payload)})
    assert np.isfinite(receiver.heads["beam"]).all()
