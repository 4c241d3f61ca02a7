"""A second road with the first road's beams, or a new origin, which gives the same rows. Both keep training."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.normalization import fit_input_state
from sheafmesh.data.stage import InputStage, list_translations
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.scoring import score_model
from tests.data.test_units import CONFIG, draw_samples, list_training_sequences
from tests.model.compiled import Compilation
from tests.model.test_answer_paths import load_exported_model


def train_batches(*batches, config=CONFIG):
    trainer, private, encoders = Trainer(config, 0), {}, {"sensor": create_initial_weights(config.fleet, "sensor")}
    for batch in batches:
        trainer.add_samples(batch)
        private = (model := trainer.train_round(encoders, private, None).model).private
    return model


def join_batches(*batches):
    readings = np.concatenate([batch.inputs["sensor"] for batch in batches])
    labels = {task: np.concatenate([batch.labels[task] for batch in batches]) for task in batches[0].labels}
    return SampleBatch({"sensor": readings}, labels)


def compute_extent(samples, state, config=CONFIG):
    """Return the range of the encoder's inputs over their standard deviation in the first 600 rows."""
    inputs = InputStage(config, "sensor", state)(torch.from_numpy(samples.inputs["sensor"])).numpy()
    inputs = inputs.reshape(len(inputs), -1, inputs.shape[-1])
    return np.nanmax(np.abs(inputs - np.nanmean(inputs[:600], (0, 1)))) / np.nanstd(inputs[:600], (0, 1)).max()


@pytest.mark.parametrize(("factor", "first_offset", "offset"), [(1, 0, 8), (1, 0, 30), (1e-4, 48, 48.005)])
def test_first_road_keeps_training_beside_a_distant_road_with_the_same_beams(factor, first_offset, offset):
    batches = draw_samples(600, 0, factor, first_offset), draw_samples(200, 1, factor, offset)

    assert len(list_training_sequences(*batches)) == 800


@pytest.mark.parametrize(
    ("first_road", "second_road", "min_second_points"),
    [((1, 0), (1, (10, 0)), 75), ((1, 0), (2, 1e4), 70), ((1e-4, 48), (1e-4, 48.005), 70), ((1, 0), (-1, 30), 58)],
)
def test_both_roads_are_answered(first_road, second_road, min_second_points):
    """A node with the second road alone scores 86. The last case is reversed, so it shares less with the first."""
    model = train_batches(draw_samples(1000, 0, *first_road), draw_samples(150, 1, *second_road))

    assert score_model(CONFIG, model, draw_samples(1000, 2, *first_road)).points > 85
    assert score_model(CONFIG, model, draw_samples(1000, 2, *second_road)).points > min_second_points


@pytest.mark.parametrize("row_counts", [(900, 100), (600, 200, 60), (300, 300, 40, 40), (600, 60, 200, 200)])
def test_rows_of_two_roads_together_are_no_larger_unit(row_counts):
    """The first road's newest rows lie beside its others, as the other lane's do."""
    batches = [draw_samples(count, index, 1, 300 * (index % 2)) for index, count in enumerate(row_counts)]
    batches[0].inputs["sensor"][-70:] += (0, 20)

    assert len(list_training_sequences(*batches)) == sum(row_counts)


def test_first_road_keeps_training_beside_a_far_longer_road():
    assert np.sum(list_training_sequences(draw_samples(600, 0), draw_samples(200, 1, 20, 300)) < 600) > 300


def test_three_roads_in_any_order_get_one_frame():
    samples = join_batches(draw_samples(600, 0), draw_samples(200, 1, 1, 40), draw_samples(200, 2, 1, (-70, 5)))
    order = np.append(np.arange(300), 300 + np.random.default_rng(0).permutation(700))

    assert compute_extent(samples, fit_input_state(CONFIG, "sensor", samples.select_rows(order))) < 12


def test_further_rows_keep_the_translation_and_a_deletion_removes_it():
    batches = [draw_samples(600, 0), draw_samples(200, 1, 1, 30)]
    state = fit_input_state(CONFIG, "sensor", join_batches(*batches))

    assert fit_input_state(CONFIG, "sensor", join_batches(*batches, draw_samples(400, 2, 1, 30)), state) is state
    assert fit_input_state(CONFIG, "sensor", batches[0], state) is None


def test_distant_parts_of_one_road_are_not_translated():
    samples = draw_samples(4000, 0)
    samples.inputs["sensor"][:, 1] = 0.75
    samples = samples.select_rows(np.flatnonzero(np.abs(samples.inputs["sensor"][:, 0]) > 0.8))

    assert fit_input_state(CONFIG, "sensor", samples) is None


@pytest.mark.parametrize("input_shape", [(20, 2), (-1, 2), (1000, 2)])
def test_traces_of_a_second_road_are_translated(input_shape):
    config = replace(
        CONFIG, fleet=replace(CONFIG.fleet, encoders={"sensor": EncoderDefinition(input_shape=input_shape)})
    )
    samples = join_batches(draw_samples(600, 0), draw_samples(300, 1, 1, 30))
    traces = np.random.default_rng(0).normal(samples.inputs["sensor"][:, None], 0.01, (900, abs(input_shape[0]), 2))
    samples = SampleBatch({"sensor": traces}, samples.labels)

    assert compute_extent(samples, fit_input_state(config, "sensor", samples), config) < 7


def test_task_whose_earlier_labels_are_constant_does_not_prevent_a_translation():
    samples = join_batches(draw_samples(600, 0), draw_samples(200, 1, 1, 30))
    samples.labels["blockage"] = np.float32(samples.inputs["sensor"][:, :1] > 30).repeat(8, axis=1)

    assert compute_extent(samples, fit_input_state(replace(CONFIG, tasks=("beam", "blockage")), "sensor", samples)) < 7


@pytest.mark.parametrize("factor", [1, 0.05])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_program_and_export_translate_like_the_module(dtype, factor, tmp_path):
    model = train_batches(draw_samples(300, 0), draw_samples(150, 1, factor, 30))
    inputs = {"sensor": np.array([[0.3, 0.7], [30.3, 30.7], [12, 12], [29.1, 30.6], [30.02, 30.03]], dtype)}

    expected = Predictor(CONFIG).predict(model, "beam", inputs)

    program = Compilation(CONFIG).get_program(model, "beam", inputs)
    np.testing.assert_allclose(program.run_steps(inputs)[0], expected, atol=1e-3)
    np.testing.assert_allclose(load_exported_model(CONFIG, model, tmp_path)(inputs["sensor"]), expected, atol=1e-3)


def test_new_origin_translates_all_areas_of_a_site_together():
    samples = draw_samples(6000, 0)
    samples.inputs["sensor"][:, 1] = 0.75 + samples.inputs["sensor"][:, 1] / 10
    samples = samples.select_rows(np.flatnonzero(np.abs(samples.inputs["sensor"][:, 0]) > 0.7))
    positions = samples.inputs["sensor"]
    samples.labels["beam"][:] = np.eye(32)[(16 + 15 * positions[:, 0]).astype(int)]
    positions[1000:] += (4e5, 4e6)

    state = fit_input_state(CONFIG, "sensor", samples)

    inputs = InputStage(CONFIG, "sensor", state)(torch.from_numpy(positions)).numpy()
    assert np.ptp(inputs[1000:], axis=0).max() == pytest.approx(np.ptp(inputs[:1000], axis=0).max(), rel=0.5)
    assert compute_extent(samples, state) < 7
    assert fit_input_state(CONFIG, "sensor", samples, state) is state


@pytest.mark.parametrize("offset", [(4e5, 4e6), (4e5, 0), (20, 0)])
def test_coordinates_that_follow_other_features_are_translated(offset):
    config = replace(CONFIG, fleet=replace(CONFIG.fleet, encoders={"sensor": EncoderDefinition(input_shape=(4,))}))
    samples = join_batches(draw_samples(600, 0), draw_samples(300, 1, 1, offset))
    readings = np.column_stack([np.random.default_rng(0).normal(0, 0.01, (900, 2)), samples.inputs["sensor"]])
    samples = SampleBatch({"sensor": readings}, samples.labels)

    state = fit_input_state(config, "sensor", samples)

    inputs = InputStage(config, "sensor", state)(torch.from_numpy(readings)).numpy()
    assert min(inputs[:600, 2].std(), inputs[600:, 2].std()) > 0.1
    assert fit_input_state(config, "sensor", samples, state) is state


@pytest.mark.parametrize("altitude_slope", [0, 1])
def test_altitude_that_differs_between_drives_is_not_translated(altitude_slope):
    config = replace(CONFIG, fleet=replace(CONFIG.fleet, encoders={"sensor": EncoderDefinition(input_shape=(3,))}))
    samples = draw_samples(900, 0)
    positions = samples.inputs["sensor"]
    altitudes = np.random.default_rng(0).normal(30 * (np.arange(900) >= 600) + altitude_slope * positions[:, 0], 0.1)
    samples = SampleBatch({"sensor": np.column_stack([positions, altitudes])}, samples.labels)

    assert not list_translations(fit_input_state(config, "sensor", samples))


def draw_road(row_count, seed, start, vector, noise=1.0, beam_range=(4, 28)):
    rng = np.random.default_rng(seed)
    offsets = rng.random((row_count, 1))
    beams = beam_range[0] + np.ptp(beam_range) * offsets
    powers = np.exp(-np.square(np.arange(32) - beams) / 8).astype(np.float32)
    noises = rng.normal(0, noise, (row_count, 1)) * np.flip(vector) * (-1, 1) / np.hypot(*vector)
    return SampleBatch({"sensor": start + offsets * vector + noises}, {"beam": powers})


LONG_ROAD = ((0, 0), (2000, 0), 3.0)
ROAD_LAYOUTS = {
    "five roads": [((1000 * index, 20), (50, 0)) for index in range(5)],
    "six roads": [((1000 * index, 20), (50, 0)) for index in range(6)],
    "twelve roads": [((200 * index, 20), (50, 0)) for index in range(12)],
    "side road": [LONG_ROAD, ((1000, 40), (100, 0))],
    "side road first": [((1000, 40), (100, 0)), LONG_ROAD],
    "junction": [LONG_ROAD, ((1000, 10), (0, 100))],
    "continuation": [LONG_ROAD, ((2000, 0), (100, 0))],
}


@pytest.mark.parametrize("layout", ROAD_LAYOUTS)
def test_all_roads_in_one_unit_keep_training(layout):
    row_count = 400 if len(ROAD_LAYOUTS[layout]) == 2 else 150
    batches = [draw_road(row_count, seed, *road) for seed, road in enumerate(ROAD_LAYOUTS[layout])]

    assert len(list_training_sequences(*batches)) == row_count * len(batches)


@pytest.mark.parametrize(
    "roads",
    [ROAD_LAYOUTS["twelve roads"], [((0, 20), (100, 0)), ((20_000, 20), (100, 0), 1.0, (4, 16))]],
    ids=["twelve roads", "remote road with other beams"],
)
def test_each_distant_road_is_answered(roads):
    model = train_batches(join_batches(*(draw_road(150, seed, *road) for seed, road in enumerate(roads))))

    assert min(score_model(CONFIG, model, draw_road(300, 99, *road)).points for road in roads) > 75


# Each road has a row count, a start, a vector, and a range of best beams.
UNEQUAL_LAYOUTS = {
    "short last road": [
        (150, (6309, 202), (-24, 101), (12, 24)),
        (150, (-4217, -2845), (11, 118), (4, 28)),
        (40, (4913, 2041), (-25, -28), (8, 20)),
        (400, (941, 1823), (-20, -17), (4, 28)),
    ],
    "long last road": [
        (400, (-11120, 3592), (-14, -76), (3, 15)),
        (150, (-10186, -12897), (-11, 16), (4, 28)),
        (40, (21530, 24336), (10, 2), (5, 17)),
        (400, (-18762, -1923), (-112, 90), (4, 28)),
    ],
    "two short roads": [
        (400, (-332, 358), (4, 21), (13, 25)),
        (150, (-406, 292), (-35, 2), (4, 28)),
        (400, (519, 94), (47, 189), (8, 20)),
    ],
    "short road among long ones": [
        (400, (433, 376), (10, -60), (12, 24)),
        (400, (-515, 345), (-10, 4), (9, 21)),
        (40, (-209, 251), (-42, 96), (4, 28)),
        (40, (430, 217), (104, -8), (16, 28)),
    ],
}


@pytest.mark.parametrize("layout", UNEQUAL_LAYOUTS)
def test_each_road_of_unequal_length_and_beams_is_answered(layout):
    row_counts, roads = [], []
    for row_count, start, vector, beam_range in UNEQUAL_LAYOUTS[layout]:
        row_counts.append(row_count)
        roads.append((start, vector, np.hypot(*vector) / 200, beam_range))
    batches = [draw_road(row_counts[seed], seed, *road) for seed, road in enumerate(roads)]

    assert len(list_training_sequences(*batches)) == sum(row_counts)
    model = train_batches(*batches)
    for row_count, road in zip(row_counts, roads, strict=True):
        assert score_model(CONFIG, model, draw_road(300, 99, *road)).points > (60 if row_count >= 150 else 30)
