import io
import json
import os
from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sheafmesh.config import InputError
from sheafmesh.runtime.client import encode_inference_request
from sheafmesh.runtime.errors import SizeLimitError
from sheafmesh.runtime.http import tensors
from sheafmesh.runtime.samples.batches import MAX_BODY_BYTES, decode_samples, encode_samples
from sheafmesh.serving.advice import describe_tasks
from tests.support import CONFIG, create_samples

FUZZ_SETTINGS = settings(
    derandomize=True, deadline=None, database=None, max_examples=int(os.environ.get("FUZZ_EXAMPLE_COUNT", "200"))
)
DECODER = tensors.RequestDecoder(CONFIG, describe_tasks(CONFIG))
POSITION = {"name": "position", "shape": [1, 2], "datatype": "FP32", "data": [1, 2]}
JSON_VALUES = st.recursive(
    st.none()
    | st.booleans()
    | st.sampled_from([0, 1, 2, 8, -1, 2**64, 10**400, "FP16", "INT8", "BYTES", "radar", "scores", "\ud800"])
    | st.floats()
    | st.text(max_size=4),
    lambda values: (
        st.lists(values, max_size=3)
        | st.dictionaries(st.sampled_from([*POSITION, "binary_data_size", "classification"]), values, max_size=3)
    ),
    max_leaves=6,
)
BYTE_EDITS = st.lists(st.tuples(st.integers(0, 2000), st.integers(0, 2), st.binary(max_size=2)), min_size=1, max_size=3)


def decode_json_request(**header):
    return DECODER.decode_request("beam", json.dumps(header).encode(), None)


def encode_arrays(save=np.savez, **arrays):
    buffer = io.BytesIO()
    arrays = {"id": ["a", "b"], "position": np.zeros((2, 2)), "beam": [0, 1], **arrays}
    save(buffer, **{name: array for name, array in arrays.items() if array is not None})
    return buffer.getvalue()


def apply_edits(body, edits):
    body = bytearray(body)
    for offset, length, replacement in edits:
        body[offset % len(body) : offset % len(body) + length] = replacement
    return bytes(body)


def check_request(request):
    for sensor, array in request.inputs.items():
        assert array.shape == (request.row_count, *CONFIG.fleet.encoders[sensor].input_shape)
        assert array.dtype.kind in "iuf"
        assert not np.isinf(array).any()
    assert tensors.encode_inference_response(request, np.zeros((request.row_count, 4), np.float32), 1, True)[0]


@pytest.mark.parametrize("data", [[1, 2, 3, float("nan")], [[1.0, 2], [3, None]]])
def test_json_data_is_flat_or_nested(data):
    request = decode_json_request(inputs=[{**POSITION, "shape": [2, 2], "data": data}])
    np.testing.assert_array_equal(request.inputs["position"], [[1, 2], [3, np.nan]])


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"name": "sonar"}, "'sonar' is not one of this node's sensors: radar, position"),
        ({"datatype": "BYTES"}, "position: datatype 'BYTES'"),
        ({"shape": [2]}, r"position: shape \[2\], expected a batch axis and then \[2\]"),
        ({"shape": [0, 2], "data": []}, r"shape \[0, 2\]"),
        ({"shape": [-1, 2]}, r"inputs\[0\].shape\[0\] = -1"),
        ({"shape": [10**12, 2]}, "1000000000000 rows exceed the limit"),
        ({"data": [1]}, r"data has shape \[1\]"),
        ({"data": [1, "2"]}, "expected numbers"),
        ({"data": [[1], [2, 3]]}, "expected numbers"),
        ({"data": [1, 1e39]}, r"position: row 0: 1e\+39 is outside the float32 range"),
        ({"data": None}, "exactly one of"),
        ({"data": None, "parameters": {"binary_data_size": 8}}, "the body supplies 0"),
        ({"parameters": {"shared_memory_region": "x"}}, "shared_memory_region"),
    ],
)
def test_bad_tensor_is_named(changes, expected_message):
    with pytest.raises(InputError, match=expected_message):
        decode_json_request(inputs=[{**POSITION, **changes}])


def test_repeated_binary_header_is_parsed_once_and_its_values_are_checked_every_time(monkeypatch):
    decoder = tensors.RequestDecoder(CONFIG, describe_tasks(CONFIG))

    def decode_inputs(inputs):
        body, headers = encode_inference_request(inputs)
        return decoder.decode_request("beam", body, headers[tensors.JSON_LENGTH_HEADER])

    inputs = create_samples(2)[1].inputs
    assert decode_inputs({name: values * np.nan for name, values in inputs.items()}).missing_row_count == 2
    with monkeypatch.context() as patch:
        patch.delattr(tensors, "parse_json")
        request = decode_inputs(inputs)
    np.testing.assert_equal(request.inputs, inputs)
    assert (request.missing_row_count, request.is_complete) == (0, True)
    assert not decode_inputs({**inputs, "position": np.float32([[1, 2], [3, 1e13]])}).is_complete
    assert decode_inputs({name: values * np.nan for name, values in inputs.items()}).missing_row_count == 2
    with pytest.raises(InputError, match="position: row 0: inf"):
        decode_inputs({**inputs, "position": np.full((2, 2), np.inf)})


def test_bad_json_length_is_named():
    with pytest.raises(InputError, match=r"^Inference-Header-Content-Length = 'ten': "):
        DECODER.decode_request("beam", b"{}", "ten")


@pytest.mark.parametrize("depth", [100, 500, 100_000])
def test_deep_nesting_is_refused(depth):
    body = json.dumps({"inputs": [POSITION]}).replace("[1, 2]}", "[" * depth + "]" * depth + "}")
    with pytest.raises(InputError):
        DECODER.decode_request("beam", body.encode(), None)


@FUZZ_SETTINGS
@given(
    st.dictionaries(st.sampled_from([*POSITION, "parameters"]), JSON_VALUES, max_size=2),
    st.dictionaries(st.sampled_from(["id", "outputs", "parameters", "inputs"]), JSON_VALUES, max_size=1),
)
def test_any_json_is_a_valid_request_or_an_input_error(tensor_changes, header_changes):
    with suppress(InputError):
        check_request(decode_json_request(**{"inputs": [{**POSITION, **tensor_changes}], **header_changes}))


@FUZZ_SETTINGS
@given(BYTE_EDITS, st.none() | st.text(max_size=3) | st.integers(-5, 400).map(str))
def test_any_binary_body_is_a_valid_request_or_an_input_error(edits, json_length):
    body, headers = encode_inference_request(create_samples(5)[1].inputs)
    json_length = json_length or headers[tensors.JSON_LENGTH_HEADER]
    with suppress(InputError):
        check_request(DECODER.decode_request("beam", apply_edits(body, edits), json_length))


@FUZZ_SETTINGS
@given(BYTE_EDITS)
def test_any_sample_body_is_a_valid_batch_or_an_input_error(edits):
    with suppress(InputError):
        sample_ids, batch = decode_samples(CONFIG, apply_edits(encode_samples(*create_samples(2)), edits))
        assert len(sample_ids) == len(batch) == 2


@pytest.mark.parametrize(
    ("labels", "expected"),
    [
        ([3, -1], [[0, 0, 0, 1], [np.nan] * 4]),
        ([[1.0], [np.nan]], [[0, 1, 0, 0], [np.nan] * 4]),
        ([[1e-9, 4e-9, 2e-9, 0], [np.nan, 1, 1, 1]], [[0.25, 1, 0.5, 0], [np.nan, 1, 1, 1]]),
    ],
)
def test_beam_labels_are_indices_or_powers(labels, expected):
    np.testing.assert_allclose(decode_samples(CONFIG, encode_arrays(beam=labels))[1].labels["beam"], expected)


@pytest.mark.parametrize(
    ("arrays", "expected_message"),
    [
        ({"beam": [0, 4]}, "beam: row 1: got 4, expected a beam index from 0 to 3"),
        ({"beam": [0.5, 1]}, "beam: row 0: got 0.5"),
        ({"beam": np.array([[1.0] * 4, [-70.0, 3, 2, 1]])}, "beam: row 1: got -70, .*power_unit"),
        ({"beam": [[1, 1, 1, 1], [0, 0, 0, 0]]}, "beam: row 1: got 0, expected a positive power"),
        ({"beam": np.ones((2, 5))}, r"beam: shape \(2, 5\)"),
        ({"beam": None}, "at least one label array"),
        ({"blockage": [[0] * 8, [2] * 8]}, "blockage: row 1: got 2"),
        ({"blockage": [0, 1]}, r"blockage: shape \(2,\), expected \(2, 8\)"),
        ({"position": [[0, 0], [0, np.inf]]}, "position: row 1: inf"),
        ({"position": np.zeros((3, 2))}, "expected 2 rows"),
        ({"position": [["1", "2"], ["3", "4"]]}, "position: expected numbers"),
        ({"position": np.array([None, {}])}, "Object arrays cannot be loaded"),
        ({"lidar": [1, 2]}, "'lidar' is not one of this node's"),
        ({"radar:values": np.ones((4, 3)), "radar:lengths": [2, 1]}, "radar:values of shape"),
        ({"radar:values": np.ones((4, 3)), "radar:lengths": [5, -1]}, "radar:values of shape"),
        ({"radar:values": np.ones((3, 3)), "radar:lengths": [2, 1]}, r"radar: row 1: shape \(1, 3\)"),
        ({"id:previous": ["a", "b"]}, "'id:previous' is not one of this node's"),
        ({"id": None}, "'id' is required"),
        ({"id": ["a", ""]}, "id: row 1"),
        ({"id": [b"a", b"\xff"]}, "id: not valid text"),
    ],
)
def test_bad_sample_is_named(arrays, expected_message):
    with pytest.raises(InputError, match=expected_message):
        decode_samples(CONFIG, encode_arrays(**arrays))


def test_archive_is_refused_before_it_expands_past_the_limit():
    body = encode_arrays(np.savez_compressed, radar=np.zeros(MAX_BODY_BYTES, np.uint8))
    with pytest.raises(SizeLimitError):
        decode_samples(CONFIG, body)


def test_missing_rows_are_refused_before_they_are_padded_past_the_limit():
    arrays = {"radar:values": np.ones((10_000, 3)), "radar:lengths": [10_000, *[0] * 999]}
    with pytest.raises(SizeLimitError, match="radar: 1000 rows expand"):
        decode_samples(CONFIG, encode_arrays(**arrays))
