import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import InputError, TaskDefinition, format_toml, load_node_config
from sheafmesh.model.fusion import BIAS_FEATURE
from sheafmesh.model.heads import (
    calibrate_head,
    fit_ridge,
    fit_task_head,
    predict_without_block,
    predict_without_neighbors,
)
from sheafmesh.model.objective import compute_head_loss, prepare_targets
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.runtime.samples.normalized_powers import convert_beam_labels
from sheafmesh.tasks import create_task, get_tasks
from sheafmesh.tasks.beam.task import TARGET_WIDTH_BEAMS
from tests.support import CONFIG

NAN = float("nan")


def build_task(factory, **arguments):
    return create_task("name", TaskDefinition(factory=factory, arguments=arguments))


def create_features(row_count):
    values = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(0))
    return torch.nn.functional.pad(torch.nn.functional.normalize(values), (0, 1), value=BIAS_FEATURE)


def fit_and_predict(task, features, labels):
    fit = fit_task_head(task, features, labels)
    head = calibrate_head(fit.head, task.calibrate_outputs(fit.held_out_outputs, labels))
    return task.convert_outputs(torch.from_numpy(fit.features @ head.T)).numpy()


@pytest.mark.parametrize("blocked_count", [0, 10])
def test_weak_blockage_head_predicts_blockage_as_often_as_it_is_labelled(blocked_count):
    task, labels = build_task("blockage"), np.zeros((100, 8), np.float32)
    labels[:blocked_count], labels[-5:, 0] = 1, np.nan
    outputs = np.linspace([0.15] * 8, 0, 100, dtype=np.float32)

    offset = task.calibrate_outputs(outputs, labels).offset
    probabilities = task.convert_outputs(torch.from_numpy(outputs + offset + 1e-4)).numpy()

    np.testing.assert_array_equal((probabilities > 0.5).sum(axis=0), blocked_count)


def test_fleet_without_a_tasks_table_has_beam_and_blockage(tmp_path):
    text = format_toml(CONFIG)
    (tmp_path / "node.toml").write_text(text[: text.index("[fleet.tasks")].replace('"beam"', '"Beam"'))

    tasks = get_tasks(load_node_config(tmp_path / "node.toml"))

    assert {name: task.output_size for name, task in tasks.items()} == {"beam": 4, "blockage": 8}


def test_added_task_keeps_the_model_digest():
    fleet = replace(CONFIG.fleet, tasks={**CONFIG.fleet.tasks, "speed": TaskDefinition(factory="regression")})

    assert compute_encoder_digests(fleet) == compute_encoder_digests(CONFIG.fleet)


@pytest.mark.parametrize(
    ("factory", "arguments", "expected_message"),
    [
        (None, {}, "tasks.name.factory = 'name': expected one of beam, blockage, classification, regression"),
        ("absent_module:build", {}, "tasks.name.factory 'absent_module:build' failed: No module named"),
        ("builtins:dict", {}, "returned {}, expected a sheafmesh.tasks.Task"),
        ("regression", {"outputs": 2}, "tasks.name.arguments: 'outputs' is not one of output_size"),
        ("regression", {"output_size": 0}, "output_size = 0"),
        ("beam", {"power_unit": "watt"}, "power_unit = 'watt': expected one of auto, db, linear"),
        ("blockage", {"horizons_seconds": [0.5, 0.1]}, r"horizons_seconds = \[0.5, 0.1\]: expected ascending"),
        ("blockage", {"horizons_seconds": []}, r"horizons_seconds = \[\]"),
        ("classification", {}, "class_count = 0"),
        ("classification", {"classes": ["car", "Car"]}, "'car' occurs 2 times"),
    ],
)
def test_bad_definition_names_the_field_and_the_value(factory, arguments, expected_message):
    with pytest.raises(InputError, match=expected_message):
        build_task(factory, **arguments)


@pytest.mark.parametrize(
    ("power_unit", "row"),
    [
        ("auto", [2e-9, 2e-8, 2e-10, 0]),
        ("auto", [-70, -60, -80, -np.inf]),
        ("auto", [-10, 0, -20, -np.inf]),
        ("dB", [20, 30, 10, -np.inf]),
        ("linear", [2, 20, 0.2, 0]),
    ],
)
def test_beam_powers_in_any_unit_give_the_same_label(power_unit, row):
    task = build_task("beam", beam_count=4, power_unit=power_unit)

    labels = task.convert_labels(np.array([row, [NAN] * 4]))

    np.testing.assert_allclose(labels, [[0.1, 1, 0.01, 0], [NAN] * 4], rtol=1e-5)
    np.testing.assert_array_equal(convert_beam_labels("beam", task, labels, np.ones(2, np.bool_)), labels)


@pytest.mark.parametrize(
    ("task", "array", "expected_message"),
    [
        (build_task("beam", beam_count=2, power_unit="linear"), [[1, 1], [-70, -60]], "row 1: got -70"),
        (build_task("beam", beam_count=2), [[1, np.inf]], "row 0: got inf"),
        (build_task("blockage", horizons_seconds=[1]), [0, 2], "row 1: got 2, expected 0, 1 or NaN"),
        (build_task("classification", classes=["car", "bus"]), ["car", "van"], "row 1: got 'van', expected one of car"),
        (build_task("classification", class_count=2), [0, 2], "row 1: got 2, expected a class index from 0 to 1"),
        (build_task("classification", class_count=2), [[1, 1]], "row 0: got 2, expected class probabilities"),
        (build_task("regression"), [0, 1e39], "row 1: got 1e.39"),
        (build_task("regression", output_size=2), [0, 1], r"shape \(2,\), expected \(2, 2\)"),
    ],
)
def test_bad_label_is_named(task, array, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        task.convert_labels(np.array(array))


def test_class_labels_are_names_indices_or_probabilities():
    task, expected = build_task("classification", classes=["car", "bus"]), [[0, 1], [1, 0], [NAN, NAN]]

    for array in (["Bus", " car", ""], [1, 0, -1], [1, 0, NAN], expected):
        np.testing.assert_array_equal(task.convert_labels(np.array(array)), expected)


@pytest.mark.parametrize("lobe_width", [4, 8, 16])
def test_beam_targets_have_one_width_whatever_the_codebook(lobe_width):
    task = build_task("beam", beam_count=64)
    distances = np.arange(64) - np.random.default_rng(0).integers(16, 48, (50, 1))
    labels = task.convert_labels(0.3 + np.exp(-np.square(distances / lobe_width)))

    targets = task.compute_targets(labels)

    np.testing.assert_array_equal(targets.argmax(axis=1), labels.argmax(axis=1))
    assert targets.sum(axis=1).mean() == pytest.approx(TARGET_WIDTH_BEAMS, rel=0.1)


def test_beam_metrics():
    labels = np.array([[1, 0.9, 0, 0], [1, 0.1, 0.1, 0.1], [0, 0, 1, 0]], np.float32)
    predictions = np.array([[1, 2, 0, 0], [0, 3, 2, 1], [0, 0, 1, 0]], np.float32)

    metrics = build_task("beam", beam_count=4).compute_metrics(predictions, labels)

    expected = {"score": 200 / 3, "top_1": 100 / 3, "top_3": 200 / 3, "power_loss_db": (0.4576 + 10) / 2}
    assert metrics == pytest.approx(expected | {"power_label_fraction": 2 / 3}, rel=1e-4)


def test_blockage_metrics_omit_missing_labels_and_an_undefined_f1():
    task = build_task("blockage", horizons_seconds=[0.1, 0.6, 2])
    labels = task.convert_labels(np.array([[0, 1, NAN], [0, 1, NAN], [0, -1, NAN]]))

    metrics = task.compute_metrics(np.array([[0, 0.9, 1], [0, 0.1, 1], [0, 0.9, 1]]), labels)

    assert metrics == pytest.approx({"score": 200 / 3, "accuracy_0.1s": 100, "accuracy_0.6s": 50, "f1_0.6s": 200 / 3})


def test_each_output_is_fitted_on_the_rows_that_have_it():
    task, features = build_task("regression", output_size=2), create_features(60)
    labels = np.random.default_rng(0).normal(size=(60, 2)).astype(np.float32) + features[:, :2].numpy()
    labels[:25, 0] = labels[50:, 1] = NAN
    single_task, columns = build_task("regression"), ((0, slice(25, None)), (1, slice(50)))

    predictions = fit_and_predict(task, features, labels)

    for column, rows in columns:
        expected = fit_and_predict(single_task, features[rows], labels[rows, column, None])
        np.testing.assert_allclose(predictions[rows, column], expected[:, 0], atol=1e-4)
    losses, gradients = zip(
        *(
            compute_head_loss(
                features.numpy(), prepare_targets(single_task, labels[:, [column]], features.shape[1] - 1), 0.3
            )
            for column, _ in columns
        ),
        strict=True,
    )
    loss, gradient = compute_head_loss(features.numpy(), prepare_targets(task, labels, features.shape[1] - 1), 0.3)
    assert loss == pytest.approx(sum(losses), rel=1e-4)
    np.testing.assert_allclose(gradient, sum(gradients), rtol=1e-3, atol=1e-3, equal_nan=False)


def test_regression_does_not_depend_on_the_unit():
    task, features = build_task("regression", output_size=3), create_features(200)
    labels = task.convert_labels(features[:, :3].numpy() * [1e-9, 1e6, 0] + [0, 5e7, 42])

    predictions = fit_and_predict(task, features, labels)

    assert task.compute_metrics(predictions, labels)["score"] > 99.9
    np.testing.assert_allclose(predictions[:, 2], 42, rtol=1e-6)


def test_class_probabilities_follow_the_evidence():
    task, features = build_task("classification", class_count=3), create_features(600)
    separable, random = features[:, :3].argmax(dim=1).numpy(), np.random.default_rng(0).integers(3, size=600)

    confident, uncertain = (fit_and_predict(task, features, task.convert_labels(y)) for y in (separable, random))

    assert confident.max(axis=1).mean() > 0.9
    assert uncertain.max(axis=1).mean() < 0.4


@pytest.mark.parametrize("start", [30, 45])
def test_block_prediction_equals_a_fit_without_the_block(start):
    task, features = build_task("beam", beam_count=4), create_features(50)
    labels = task.convert_labels(np.random.default_rng(0).integers(4, size=50))
    fit = fit_task_head(task, features, labels)

    expected = fit.features[start:] @ fit_task_head(task, features[:start], labels[:start]).head.T

    np.testing.assert_allclose(predict_without_block(fit, slice(start, 50)), expected, atol=1e-4)


@pytest.mark.parametrize("neighbor_count", [0, 3])
def test_prediction_without_neighbors_equals_a_fit_without_the_nearest_rows(neighbor_count):
    task, features, rows = build_task("beam", beam_count=4), create_features(50), np.array([7, 30])
    fit = fit_task_head(task, features, task.convert_labels(np.random.default_rng(0).integers(4, size=50)))

    for row, outputs in zip(rows, predict_without_neighbors(fit, rows, neighbor_count), strict=True):
        kept = np.square(fit.features - fit.features[row]).sum(axis=1).argsort()[neighbor_count + 1 :]
        head = fit_ridge(torch.from_numpy(fit.features[kept]), torch.from_numpy(fit.targets[kept]), fit.ridge).head
        np.testing.assert_allclose(outputs, head @ fit.features[row], atol=1e-4)
