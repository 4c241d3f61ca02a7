"""The scale of coordinates beside a distant drive or a fixed terminal, and that of their altitude."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.data.normalization import compute_input_statistics, fit_input_state
from sheafmesh.data.stage import Frame, get_state_key
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from tests.data.test_normalization import normalize_readings
from tests.model.support import build_config, train_model

ORIGIN = np.array([33.4, -111.9])


def create_drives(row_count, seed):
    """Return positions in degrees of drives of 80 rows along 60 m, and the best of 16 unordered beams."""
    fractions = np.arange(row_count) % 80 / 80
    positions = np.random.default_rng(seed).normal(ORIGIN + fractions[:, None] * [5e-4, 2e-4], 1e-6)
    return positions, (16 * fractions).astype(int) * 7 % 16


def measure_accuracy(readings, beams, test_readings, test_beams):
    definition = EncoderDefinition(input_shape=readings.shape[1:])
    config = build_config(("position",), ("beam",), beam_count=16, position=definition)
    model = train_model(config, SampleBatch({"position": readings}, {"beam": np.eye(16, dtype=np.float32)[beams]}), 5)
    return np.mean(Predictor(config).predict(model, "beam", {"position": test_readings}).argmax(axis=1) == test_beams)


@pytest.mark.parametrize(("first_degrees", "row_count"), [(0.05, 300), (0.001, 300), (0.001, 1500)])
def test_long_drive_leaves_the_accuracy_at_the_site(first_degrees, row_count):
    positions, beams = create_drives(640, 0)
    distant_positions = ORIGIN + np.linspace(first_degrees, 0.06, row_count)[:, None]
    beams = np.append(beams, np.random.default_rng(0).integers(16, size=row_count))

    assert measure_accuracy(np.vstack([positions, distant_positions]), beams, *create_drives(160, 1)) > 0.8


def test_fixed_terminal_leaves_the_accuracy_on_the_road():
    positions, beams = np.random.default_rng(0).normal(ORIGIN - 4e-4, 5e-6, (1920, 2)), np.zeros(1920, int)
    positions[::3], beams[::3] = create_drives(640, 0)

    assert measure_accuracy(positions, beams, *create_drives(160, 1)) > 0.8


def test_drifting_altitude_leaves_the_accuracy_on_later_drives():
    positions, beams = create_drives(2000, 0)
    readings = np.column_stack([positions, np.linspace(350, 356, 2000)])

    assert measure_accuracy(readings[:640], beams[:640], readings[1500:], beams[1500:]) > 0.8


def test_drifting_third_value_that_decides_the_labels_is_learned():
    values = np.linspace(0, 0.0999, 640)
    readings, beams = np.column_stack([create_drives(640, 0)[0], values]), (40 * values).astype(int)

    assert measure_accuracy(readings[::2], beams[::2], readings[1::2], beams[1::2]) > 0.9


@pytest.mark.parametrize("axes", [(0, 3, 2, 1), (0, 1, 2, 3)])
def test_trace_with_an_axis_of_size_one_has_an_offset_for_each_coordinate(axes):
    traces = create_drives(640, 0)[0][:, None, :, None].repeat(24, axis=1).transpose(axes).copy()

    assert 0.25 < normalize_readings(traces)[:, :, 0].std() < 1.1


def test_altitude_that_decides_among_many_beams_is_kept():
    positions, heights = create_drives(1280, 0)[0], np.repeat(np.linspace(20, 100, 16), 80)
    beams = (0.6 * (heights - 20) + np.arange(1280) % 80 / 6).astype(int) * 27 % 64
    config = build_config(("position",), ("beam",), beam_count=64, position=EncoderDefinition(input_shape=(3,)))
    inputs = {"position": np.column_stack([positions, 520 + heights])}

    model = train_model(config, SampleBatch(inputs, {"beam": np.eye(64, dtype=np.float32)[beams]}), 2)

    assert np.mean(Predictor(config).predict(model, "beam", inputs).argmax(axis=1) == beams) > 0.3


def test_altitude_that_decides_only_a_rare_task_is_kept():
    (positions, beams), rng = create_drives(6000, 0), np.random.default_rng(0)
    heights = rng.normal(np.repeat([10, 30, 20, 40], 1500), 1.5)
    blockages = np.where(np.arange(6000) % 61 == 0, heights < 25, np.nan)
    config = build_config(("position",), beam_count=16, position=EncoderDefinition(input_shape=(3,)))
    labels = {"beam": np.eye(16, dtype=np.float32)[beams], "blockage": np.float32(blockages)[:, None].repeat(8, 1)}

    state = fit_input_state(config, "position", SampleBatch({"position": np.c_[positions, 520 + heights]}, labels))

    assert Frame.decode_state(state).scale[2] < np.ptp(heights)


def test_statistics_cover_both_of_two_interleaved_users():
    config = build_config(("position",), position=EncoderDefinition(input_shape=(256, 4)))
    readings = np.random.default_rng(0).normal(np.arange(1024)[:, None, None] % 2 * 100, 1, (1024, 256, 4))

    statistics = compute_input_statistics(config, "position", readings, np.arange(1024))

    assert statistics.mean.mean() == pytest.approx(50, abs=20)


def test_altitude_that_decides_only_one_of_two_tasks_is_kept():
    positions, heights = create_drives(1280, 0)[0], np.linspace(20, 100, 1280)
    config = build_config(("position",), position=EncoderDefinition(input_shape=(3,)))
    tasks = {
        "wide": TaskDefinition(factory="regression", arguments={"output_size": 30}),
        "height": TaskDefinition(factory="regression"),
    }
    config = replace(config, fleet=replace(config.fleet, tasks=tasks), tasks=tuple(tasks))
    inputs = {"position": np.column_stack([positions, 520 + heights])}
    labels = {"wide": np.float32(np.arange(1280) % 80)[:, None].repeat(30, 1), "height": np.float32(heights)[:, None]}

    model = train_model(config, SampleBatch(inputs, labels), 1)

    scales = Frame.decode_state(model.private[get_state_key("position")]).scale
    assert scales[2] < np.ptp(heights)


def test_rare_task_chooses_the_scale_of_its_site_beside_a_long_drive():
    rng, config = np.random.default_rng(0), build_config(("position",), ("beam",), beam_count=16)
    fleet = replace(
        config.fleet,
        encoders={"position": EncoderDefinition(input_shape=(2,))},
        tasks={**config.fleet.tasks, "rate": TaskDefinition(factory="regression")},
    )
    positions, beams = create_drives(4000, 0)
    readings = np.vstack([positions, ORIGIN + np.linspace(0.001, 0.06, 2000)[:, None]])
    labels = {"beam": np.full((6000, 16), np.nan, np.float32), "rate": np.float32(rng.normal(size=(6000, 1)))}
    rows = rng.choice(4000, 120, replace=False)
    labels["beam"][rows] = np.eye(16)[beams[rows]]

    state = fit_input_state(
        replace(config, fleet=fleet, tasks=tuple(labels)), "position", SampleBatch({"position": readings}, labels)
    )

    assert Frame.decode_state(state).scale.max() < 1e-3
