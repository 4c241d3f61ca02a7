"""Single values of a reading may be missing, through every interface."""

import io
import json
from contextlib import closing

import numpy as np
import pytest
import tritonclient.grpc as triton
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition
from sheafmesh.runtime.ingestion import read_sample_files
from sheafmesh.runtime.samples.download import _decode_page
from sheafmesh.storage.types import SampleSelection
from tests.runtime.support import NodeProcess, build_config, find_free_address
from tests.support import CONFIG

FLEET = replace(CONFIG.fleet, encoders={"set_b": EncoderDefinition(input_shape=(4,))})


def draw_reports(row_count, seed):
    """Return powers in dBm of which only the strongest two are reported, and the best beams."""
    powers = np.random.default_rng(seed).normal(-70, 5, (row_count, 4)).round(1)
    return np.where(powers >= np.sort(powers)[:, [-2]], powers, np.nan), powers.argmax(axis=1)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    fields = {"fleet": FLEET, "sensors": ("set_b",), "tasks": ("beam",), "grpc_address": find_free_address()}
    with NodeProcess(build_config(tmp_path_factory.mktemp("node"), **fields)) as node:
        readings, beams = draw_reports(200, seed=0)
        node.receipt = node.client.ingest({"id": np.arange(200), "set_b": readings, "beam": beams})
        node.wait_until_ready()
        node.client.pin_model()
        yield node


def test_node_that_never_gets_a_complete_reading_answers_alike_over_each_protocol(node):
    readings, beams = draw_reports(100, seed=1)
    readings[0] = np.nan
    expected = node.client.predict("beam", {"set_b": readings})[1]
    data = np.where(np.isnan(readings), None, readings).ravel().tolist()
    body = {"inputs": [{"name": "set_b", "shape": [100, 4], "datatype": "FP64", "data": data}]}

    response = json.loads(node.send_request("POST", "/v2/models/beam/infer", json.dumps(body))[1])
    with closing(triton.InferenceServerClient(node.config.grpc_address)) as client:
        result = client.infer("beam", [triton.InferInput("set_b", [100, 4], "FP64").set_data_from_numpy(readings)])

    assert node.receipt["unusable_count"] == 0 and np.mean(expected.argmax(axis=1) == beams) > 0.8
    np.testing.assert_allclose(np.reshape(response["outputs"][0]["data"], (100, 4)), expected, atol=1e-3)
    np.testing.assert_allclose(result.as_numpy("scores"), expected, atol=1e-3)
    assert response["parameters"]["prior_row_count"] == 1


def test_samples_are_exported_with_their_gaps_and_are_stored_once(node):
    readings, beams = draw_reports(200, seed=0)

    (page,) = node.client.iterate_export_pages(SampleSelection())
    receipt = node.client.ingest(
        {"id": np.arange(200), "set_b": np.where(np.isnan(readings), -np.nan, readings), "beam": beams}
    )

    np.testing.assert_array_equal(_decode_page(node.config, io.BytesIO(page), ())[1].inputs["set_b"], readings)
    assert (receipt["added_count"], receipt["duplicate_count"]) == (0, 200)


def test_empty_cell_of_a_csv_file_is_one_missing_value(tmp_path, caplog):
    (path := tmp_path / "samples.csv").write_text("position_0,position_1,beam\n1.5,,0\n,,1\n2,3,2\n")

    (file,) = read_sample_files(CONFIG, [path])

    np.testing.assert_array_equal(file.batch.inputs["position"], [[1.5, np.nan], [np.nan, np.nan], [2, 3]])
    assert not caplog.messages


def test_points_that_are_discarded_with_a_nan_get_a_note(tmp_path, caplog):
    fleet = replace(CONFIG.fleet, encoders={"lidar": EncoderDefinition(input_shape=(-1, 2))})
    arrays = {"lidar": np.ones((5, 1, 2)), "beam": np.eye(5, 4) + 1, "blockage": np.ones((5, 8))}
    for array in arrays.values():
        array[0] = array[2:4, ..., 0] = np.nan
    np.savez(path := tmp_path / "samples.npz", **arrays)

    (file,) = read_sample_files(replace(CONFIG, fleet=fleet, sensors=("lidar",)), [path])

    assert caplog.messages == [
        f"note: {path}: lidar counts as missing in 2 rows, from row 2, because a part of it is NaN or empty"
    ]
    np.testing.assert_array_equal(np.isnan(file.batch.labels["beam"]), np.isnan(arrays["beam"]))
