"""A beam task with horizons and predicted powers, through each interface of a real node."""

import io
import json
from contextlib import closing

import numpy as np
import pytest
import torch
import tritonclient.grpc as triton

from sheafmesh.model.export import export_model
from sheafmesh.model.onnx_export import verification
from sheafmesh.model.onnx_export.writer import export_onnx_model
from sheafmesh.runtime.client import SampleSelection
from sheafmesh.runtime.evaluation import load_durable_model
from sheafmesh.tasks import get_tasks
from tests.runtime.support import find_free_address, wait_until
from tests.runtime.test_feedback import get_error
from tests.runtime.test_supervisor import SupervisedNode
from tests.tasks.test_beam_forecasts import BEAM_COUNT, build_forecast_config, create_drives

CONFIG = build_forecast_config(power_unit="db")
STATES, POWERS = create_drives(300, seed=1)
INPUTS = {"position": STATES.astype(np.float32)}


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    fields = {name: getattr(CONFIG, name) for name in ("fleet", "sensors", "tasks", "beam_count")}
    with SupervisedNode(tmp_path_factory.mktemp("node"), grpc_address=find_free_address(), **fields) as node:
        node.client.ingest(dict(zip(("position", "beam"), create_drives(300), strict=True)))
        node.wait_until_ready()
        node.wait_for_programs()
        node.client.pin_model()
        yield node


def test_every_interface_has_the_same_scores_and_powers(node, tmp_path):
    advice = node.client.advise_beams("beam", INPUTS, sweep_size=3, includes_powers=True)
    assert [item.shape for item in advice[1:]] == [POWERS.shape, POWERS.shape, (300, 2, 3), (300,), POWERS.shape]
    assert (advice.scores.argmax(axis=2) == POWERS.argmax(axis=2)).mean() > 0.85
    metrics = node.client.evaluate({**INPUTS, "beam": POWERS})["beam"]
    assert metrics["power_error_db"] == pytest.approx(np.abs(advice.powers_db - POWERS).mean(), abs=0.01)
    assert metrics["power_error_db"] < 1.5

    answers = [[node.client.predict("beam", INPUTS, output=output)[1] for output in (None, "powers_db")]]
    with closing(triton.InferenceServerClient(node.config.grpc_address)) as client:
        inputs = [triton.InferInput("position", STATES.shape, "FP32").set_data_from_numpy(INPUTS["position"])]
        result = client.infer("beam", inputs, outputs=list(map(triton.InferRequestedOutput, ("powers_db", "scores"))))
        answers.append([result.as_numpy("scores"), result.as_numpy("powers_db")])
        classes = client.infer("beam", inputs, outputs=[triton.InferRequestedOutput("scores", 1)]).as_numpy("scores")
        assert classes[0, 1, 0].endswith(b":%d" % advice.scores[0, 1].argmax())
        assert list(client.get_model_metadata("beam").outputs[0].shape) == [-1, 2, BEAM_COUNT]
    model = load_durable_model(node.config)[1]
    export_model(node.config, model, tmp_path / "model.pt2")
    outputs = torch.export.load(tmp_path / "model.pt2").module()({"position": torch.from_numpy(STATES)})
    answers.append([outputs["beam"], outputs["beam:powers_db"]])
    export_onnx_model(node.config, model, tmp_path / "model.onnx")
    session = verification.onnxruntime.InferenceSession(tmp_path / "model.onnx")
    answers.append(session.run(["beam", "beam:powers_db"], {"position": STATES}))
    for answer in answers:
        np.testing.assert_allclose(np.array(answer), [advice.scores, advice.powers_db], atol=0.02)


def test_single_rows_have_the_answers_of_a_batch(node):
    expected = node.client.advise_beams("beam", INPUTS, includes_powers=True)
    for row in range(4):  # The later requests repeat the first one's format.
        inputs = {"position": INPUTS["position"][[row]]}
        advice = node.client.advise_beams("beam", inputs, f"single-{row}", includes_powers=True)
        np.testing.assert_allclose(advice.powers_db, expected.powers_db[[row]], atol=0.02)
        np.testing.assert_allclose(node.client.predict("beam", inputs)[1], expected.scores[[row]], atol=1e-3)
    tensor = {"name": "position", "shape": [1, 2], "datatype": "FP64", "data": STATES[0].tolist()}
    (output,) = json.loads(node.send_request("POST", "/v2/models/beam/infer", json.dumps({"inputs": [tensor]}))[1])[
        "outputs"
    ]
    np.testing.assert_allclose(np.reshape(output["data"], output["shape"]), expected.scores[:1], atol=1e-3)


def test_feedback_takes_any_form_at_each_horizon_and_survives_an_export(node):
    node.client.predict("beam", {"position": STATES[:4]}, "forms")
    rows = [[3, {4: -61, 5: -71}], None, [None, POWERS[2, 1]], [{7: -80}, None]]
    sample_ids = node.client.send_feedback("forms", {"beam": rows}, includes_best_beam=True)["sample_ids"]
    selection = SampleSelection(ids=sample_ids)
    labels = np.array([item["labels"]["beam"] for item in node.client.list_samples(selection)], np.float32)
    sweeps = get_tasks(CONFIG)["beam"].layout.select_sweeps(labels)
    np.testing.assert_allclose(labels[:, -2:], [[np.nan, -61], [np.nan, POWERS[2, 1].max()], [-80, np.nan]])
    np.testing.assert_array_equal(sweeps[[0, 2], 0], np.eye(BEAM_COUNT)[[3, 7]])
    np.testing.assert_allclose(sweeps[0, 1, 3:6], [np.nan, 1, 0.1])

    (page,) = node.client.iterate_export_pages(selection)
    assert node.client.ingest(dict(np.load(io.BytesIO(page))))["duplicate_count"] == 3
    node.client.delete_samples(selection)


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (3, "row 0: got 3, expected a list with one item for each of the horizons [0.0, 1.0]"),
        ([1, 16], "row 0, horizon 1 s: got 16"),
        ([{16: -60}, None], "row 0, horizon 0 s: got the key '16'"),
        ([1, [-60, -61]], "row 0, horizon 1 s: got 2 powers, expected 16"),
        ([None, None], "expected a label for at least one row"),
    ],
)
def test_invalid_feedback_names_its_horizon(node, row, message):
    node.client.predict("beam", {"position": STATES[:1]}, "invalid")
    status, text = get_error(node.client.send_feedback, "invalid", {"beam": [row]})
    assert (status, message in text) == (400, True), text


def test_each_horizon_has_its_own_beam_sets_and_counts_in_the_results(node):
    powers = POWERS.copy()
    powers[:, 1] = np.random.default_rng(0).permuted(powers[:, 1], axis=1)
    for start in range(0, 300, 10):
        advice = node.client.advise_beams("beam", {"position": STATES[start : start + 10]}, f"sets-{start}")
        node.client.send_feedback(f"sets-{start}", {"beam": powers[start : start + 10]})
    near_size, far_size = advice.beam_set.sum(axis=2).mean(axis=0)
    assert near_size < 4 < 10 < far_size

    def get_power_loss():
        node.client.predict("beam", {"position": STATES[:1]}, request_id := f"loss-{next(request_numbers)}")
        node.client.send_feedback(request_id, {"beam": powers[:1]})
        return node.client.get_status()["results"]["served"].get("power_loss_db")

    request_numbers = iter(range(10**6))
    assert wait_until(get_power_loss)["mean"] > 2  # The random horizon loses about 12 dB.
