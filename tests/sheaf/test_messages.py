import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.sheaf.coupling import validate_message
from sheafmesh.sheaf.messages import Projection, count_rows, decode_message, encode_message
from tests.sheaf.support import SheafNode

VALID_FIELDS = {
    "task": "beam",
    "output_count": 32,
    "label_count": 10,
    "row_count": 2,
    "magnitude": 1.0,
    "codes": bytes(50),
    "sector_edge": 20,
    "is_relayed": False,
}
ROUND_HEADER_BYTES = 4


def encode_fields(**changes):
    return msgspec.msgpack.encode([list({**VALID_FIELDS, **changes}.values())])


def test_round_trip_error_is_within_half_a_quantization_step():
    values = np.random.default_rng(0).standard_normal((6, 49))
    decoded = decode_message(encode_message([Projection("beam", 32, 17, values, is_relayed=True)]))["beam"]
    assert (decoded.output_count, decoded.label_count, decoded.is_relayed) == (32, 17, True)
    assert np.abs(decoded.values - values).max() <= np.abs(values).max() / 254


@pytest.mark.parametrize(
    "changes",
    [
        {"magnitude": float("nan")},
        {"magnitude": float("inf")},
        {"magnitude": 1e9},
        {"task": "unknown"},
        {"label_count": 0},
        {"sector_edge": -1},
        {"row_count": 0},
        {"row_count": 3},
        {"row_count": 10},
        {"codes": b""},
        {"codes": bytes(1000)},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_invalid_field_is_refused(changes):
    validate_message(encode_fields())
    with pytest.raises(ValueError, match="invalid sheaf message"):
        validate_message(encode_fields(**changes))


def test_repeated_task_is_refused():
    with pytest.raises(ValueError, match="task='beam' occurs twice"):
        validate_message(msgspec.msgpack.encode([list(VALID_FIELDS.values())] * 2))


@pytest.mark.parametrize("feature_count", [9, 49, 129, 250, 800])
def test_largest_message_fits_in_one_datagram(feature_count):
    projections = [
        Projection(task, output_count, 2**31, np.ones((row_count, feature_count)))
        for task, output_count in (("beam", 1024), ("blockage", 8))
        if (row_count := count_rows(task, output_count, feature_count))
    ]
    assert len(encode_message(projections)) + ROUND_HEADER_BYTES <= MAX_PAYLOAD_BYTES


@settings(max_examples=150, derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 40), st.integers(0, 255)), min_size=1, max_size=3))
def test_corrupted_message_is_refused_or_leaves_head_finite(edits):
    payload = bytearray(SheafNode(label_count=20).run_round(0, {"peer": b"secret"})["peer"])
    for offset, value in edits:
        payload[offset] = value
    try:
        validate_message(bytes(payload))
    except ValueError:
        return
    receiver = SheafNode(label_count=10)
    receiver.run_round(1, {"peer": b"secret"}, {"peer": bytes(payload)})
    assert np.isfinite(receiver.heads["beam"]).all()
