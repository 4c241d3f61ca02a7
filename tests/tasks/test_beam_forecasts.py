"""The beam task with horizons and predicted powers: its labels, its heads, and changes of the site."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, InputError, TaskDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.unlabelled_outputs import find_unlabelled_outputs
from sheafmesh.runtime.ingestion import read_sample_files
from sheafmesh.runtime.samples.batches import convert_samples, find_unusable_rows
from sheafmesh.serving.outcomes import BeamSetReplay
from sheafmesh.tasks import build_horizon_labels, create_task, get_tasks
from sheafmesh.tasks.base import split_target_blocks
from sheafmesh.tasks.beam.forecast import BeamForecastTask
from sheafmesh.tasks.beam.task import BeamTask
from tests.model.support import train_model
from tests.support import CONFIG

NAN = np.nan
BEAM_COUNT = 16
HORIZONS_SECONDS = (0.0, 1.0)
SMALL_TASK = BeamForecastTask(beam_count=3, horizons_seconds=(0.1, 0.5), predicts_powers=True)


def create_drives(row_count, seed=0):
    """Return each vehicle's position and speed in beams, and the powers in dBm at `HORIZONS_SECONDS`."""
    states = np.random.default_rng(seed).uniform((4, -4), (11, 4), (row_count, 2))
    centres = states[:, :1, None] + states[:, 1:, None] * np.array(HORIZONS_SECONDS)[:, None]
    return states, -50 - 2 * centres - 3 * np.abs(np.arange(BEAM_COUNT) - centres).clip(max=5)


def build_forecast_config(**arguments):
    arguments = {"horizons_seconds": list(HORIZONS_SECONDS), "predicts_powers": True, **arguments}
    encoders = {"position": EncoderDefinition(input_shape=(2,), arguments={"hidden_sizes": [16]})}
    fleet = replace(CONFIG.fleet, encoders=encoders, tasks={"beam": TaskDefinition(arguments=arguments)})
    return replace(CONFIG, fleet=fleet, sensors=("position",), tasks=("beam",), beam_count=BEAM_COUNT)


def train_and_score(config, states, labels):
    model = train_model(config, convert_samples(config, {"position": states, "beam": labels}), 2)
    test_states, test_powers = create_drives(300, seed=1)
    task, predictions = get_tasks(config)["beam"], Predictor(config).predict(model, "beam", {"position": test_states})
    return model, task.compute_metrics(predictions, task.convert_labels(test_powers))


def test_task_without_horizons_and_powers_is_the_plain_task():
    assert type(create_task("beam", TaskDefinition(arguments={"horizons_seconds": []}))) is BeamTask
    with pytest.raises(InputError, match="expected ascending"):
        create_task("beam", TaskDefinition(arguments={"horizons_seconds": [0.5, 0.1]}))


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ([[-70, -60, NAN], [NAN] * 3], [0.1, 1, NAN, NAN, NAN, NAN, -60, NAN]),
        ([1e-7, 1e-6, 0, 0.5, 1, 0], [0.1, 1, 0, 0.5, 1, 0, -60, NAN]),
        ([2, -1], [0, 0, 1, NAN, NAN, NAN, NAN, NAN]),
    ],
)
def test_labels_keep_each_sweeps_peak_and_convert_to_themselves(row, expected):
    labels = SMALL_TASK.convert_labels(np.array([row]))
    np.testing.assert_allclose(labels, [expected], rtol=1e-5)
    np.testing.assert_array_equal(SMALL_TASK.convert_labels(labels), labels)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ([[0, 1], [2, 3]], "row 1, horizon 0.5 s: got 3, expected a beam index"),
        ([[[-1, -2, -3], [-9999] * 3]], "row 0, horizon 0.5 s: got -9999"),
        ([[-60, -61, -62]], r"expected powers of shape \(1, 2, 3\) or indices of shape \(1, 2\)"),
        ([[-60] * 8], "label of an export"),
    ],
)
def test_invalid_labels_name_their_row_and_horizon(rows, message):
    with pytest.raises(ValueError, match=message):
        SMALL_TASK.convert_labels(np.array(rows))


def test_metrics_cover_the_labelled_sweeps_and_measured_beams():
    labels = SMALL_TASK.convert_labels(
        np.array([[[-60, -63, NAN], [-70, -60, -65]], [[NAN] * 3, [-50, -51.5, -np.inf]]])
    )
    scores, powers = np.float32([1, 0, 0] * 2), np.float32([-61, -61, -61] * 2)
    metrics = SMALL_TASK.compute_metrics(np.tile(np.r_[scores, powers], (2, 1)), labels)
    expected = {"score": 200 / 3, "score_0.1s": 100, "score_0.5s": 50, "power_loss_db_0.5s": 5}
    expected |= {"power_error_db_0.1s": 1.5, "power_error_db_0.5s": 63.5 / 6, "pick_power_error_db": 7}
    assert {name: metrics[name] for name in expected} == pytest.approx(expected, abs=1e-3)


@pytest.mark.parametrize("form", ["sweeps", "one horizon in each row", "strongest beams"])
def test_model_predicts_each_horizon_and_its_absolute_powers(form):
    states, powers = create_drives(300)
    if form == "one horizon in each row":
        powers[np.arange(300), np.arange(300) % 2] = NAN
    elif form == "strongest beams":
        powers[10:][powers[10:] < powers[10:].max(axis=2, keepdims=True) - 8] = NAN

    _, metrics = train_and_score(build_forecast_config(), states, powers)

    assert min(metrics["score_0s"], metrics["score_1s"]) > 90
    assert metrics["pick_power_error_db"] < 2.5  # The peaks span 30 dB.


def test_indices_train_the_scores_and_leave_the_powers_unanswered():
    states, powers = create_drives(300)
    indices = np.column_stack([powers[:, 0].argmax(axis=1), np.full(300, -1)])
    model, metrics = train_and_score(build_forecast_config(), states, indices)
    assert metrics["score_0s"] > 90
    assert metrics["score_1s"] > 15  # It has the answers of the labelled horizon.
    assert find_unlabelled_outputs(model.private, "beam") == [False] * 32 + [True] * 32


def test_declared_move_shifts_every_horizon_and_keeps_the_peaks():
    task, (states, powers) = get_tasks(build_forecast_config(is_numbered_by_angle=True))["beam"], create_drives(200)
    periods = np.repeat([0, 1], 100)
    labels = task.convert_labels(np.where(periods[:, None, None], np.roll(powers, 2, axis=2), powers))
    features = np.exp(-np.square(np.arange(BEAM_COUNT) - states[:, :1]) / 2).astype(np.float32)

    aligned = task.estimate_rotations(features, labels, periods, np.zeros(1, np.intp)).align_labels(labels, periods)

    shifts = task.layout.select_sweeps(aligned).argmax(axis=2) - powers.argmax(axis=2)
    np.testing.assert_array_equal(np.median(shifts[:100], axis=0), [2, 2])
    np.testing.assert_array_equal(aligned[:, -2:], labels[:, -2:])


def test_local_expert_shifts_the_scores_and_the_powers_of_every_horizon():
    task, powers = get_tasks(build_forecast_config(is_numbered_by_angle=True))["beam"], create_drives(30)[1]
    labels, moved_labels = task.convert_labels(powers), task.convert_labels(np.roll(powers, 3, axis=2))
    experts, targets = task.create_experts(labels), task.compute_targets(labels)
    moved_targets = task.compute_targets(moved_labels)
    np.testing.assert_allclose(experts.shift_targets(targets, np.full(30, 3)), moved_targets, atol=1e-5)
    assert experts.compute_gains(moved_targets, targets).mean(axis=0).argmax() == 3


def test_replay_calibrates_each_horizon_by_itself():
    task, rng = get_tasks(build_forecast_config())["beam"], np.random.default_rng(0)
    labels = task.convert_labels(create_drives(600)[1])
    predictions = np.hstack([labels[:, :BEAM_COUNT], rng.random((600, 3 * BEAM_COUNT), np.float32)])
    figures = {
        name: item[200:].reshape(-1, 2)
        for name, item in BeamSetReplay(task.layout).replay_rows(predictions, labels).items()
    }
    assert figures["beam_set_size"].mean(axis=0) == pytest.approx([1, 15], abs=1)
    assert figures["coverage"].mean(axis=0) == pytest.approx([100, 95], abs=2)


def test_row_is_unusable_only_if_no_horizon_names_a_best_beam():
    config, (states, powers) = build_forecast_config(), create_drives(2)
    powers[0, 0] = powers[1] = -90
    assert find_unusable_rows(config, convert_samples(config, {"position": states, "beam": powers})).tolist() == [0, 1]


def test_export_of_a_plain_task_in_decibels_gives_labels_without_peaks():
    config = build_forecast_config(horizons_seconds=[], power_unit="db")
    rows = np.stack([np.linspace(0, 1, BEAM_COUNT), np.linspace(0, 20, BEAM_COUNT)])
    arrays = {"position": np.ones((2, 2)), "beam": rows, "beam:is_normalized": np.array([True, False])}
    labels = convert_samples(config, arrays).labels["beam"]
    np.testing.assert_allclose(labels[:, [0, -1]], [[0, NAN], [0.01, 20]], rtol=1e-5)


@pytest.mark.parametrize("has_powers", [False, True])
def test_csv_columns_name_their_horizon(tmp_path, has_powers):
    config, powers = build_forecast_config(), create_drives(1)[1]
    columns = {"beam_1s": 7, "beam_0s": 5}
    if has_powers:
        columns = {f"beam_{horizon}_{beam}": powers[0, horizon, beam] for beam in range(16) for horizon in range(2)}
    (path := tmp_path / "rows.csv").write_text(
        f"position_0,position_1,{','.join(columns)}\n1,2,{','.join(map(str, columns.values()))}\n"
    )
    expected = get_tasks(config)["beam"].convert_labels(powers if has_powers else np.array([[5, 7]]))
    np.testing.assert_array_equal(read_sample_files(config, [path])[0].batch.labels["beam"], expected)


@pytest.mark.parametrize(("missing_columns", "block_count"), [([], 1), (range(6), 1), ([2, 3], 3), ([5], 6)])
def test_targets_are_split_only_where_their_rows_differ(missing_columns, block_count):
    targets = np.arange(12, dtype=np.float32).reshape(2, 6)
    targets[1, list(missing_columns)] = NAN
    blocks = split_target_blocks(targets)
    assert len(blocks) == block_count
    np.testing.assert_array_equal(np.hstack(list(blocks)), targets)


@pytest.mark.parametrize("start_seconds", [0, 1.8e9])
def test_horizon_labels_stay_within_a_track_and_skip_its_gaps(start_seconds):
    times = start_seconds + np.array([0.2, 0, 0.11, 0.5, 0, 0.1, 0.3])
    labels = build_horizon_labels(times, np.arange(7), [0, 0.1, 0.3], list("aaaabba"))
    expected = [[0, 6, 3], [1, 2, 6], [2, 0, NAN], [3, NAN, NAN], [4, 5, NAN], [5, NAN, NAN], [6, NAN, NAN]]
    np.testing.assert_array_equal(labels, expected)


def test_horizon_shorter_than_a_frame_has_no_label():
    assert np.isnan(build_horizon_labels([0, 1, 2], np.ones((3, 4)), [0.1])).all()


@pytest.mark.parametrize(
    ("times", "message"),
    [([0, 0, 1], "pass track_ids"), ([0, NAN, 1], "row 1: got nan"), ([0, 1], "one item for each")],
)
def test_invalid_times_are_refused(times, message):
    with pytest.raises(ValueError, match=message):
        build_horizon_labels(times, [1, 2, 3], [0.1])
