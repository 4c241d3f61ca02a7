"""A far shorter or longer second road, or another unit, which gives the same rows. Both keep training."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.magnification import find_magnified_rows
from sheafmesh.data.normalization import fit_input_state
from sheafmesh.data.sketches import compute_similarity_sketches
from sheafmesh.data.stage import InputStage, list_translations
from sheafmesh.serving.outliers import fit_reference, select_reference_rows
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.scoring import score_model
from tests.data.test_second_road import join_batches, train_batches
from tests.data.test_units import (
    BLOCKAGE_CONFIG,
    CONFIG,
    SCALE_CHANGES,
    TWO_TASK_CONFIG,
    draw_blockages,
    draw_first_blockages,
    draw_metres_and_degrees,
    draw_powers_and_indices,
    draw_samples,
    draw_wide_beams,
    list_training_sequences,
)


def build_sensor_config(input_shape):
    return replace(CONFIG, fleet=replace(CONFIG.fleet, encoders={"sensor": EncoderDefinition(input_shape=input_shape)}))


def assert_resolved(roads, later_batches=(), config=CONFIG, feature_index=0):
    """Assert that most rows of each of `roads` train, and that a new input stage gives each a range of about 1."""
    buffer = SampleBuffer(config)
    for batch in (*roads, *later_batches):
        buffer.add_samples(batch)
    rows = buffer.get_rows()
    stage = InputStage(config, "sensor", fit_input_state(config, "sensor", rows.samples, rows=np.unique(rows.scenes)))
    assert np.sum(rows.sequences < sum(map(len, roads))) > 0.95 * sum(map(len, roads))
    for road in roads:
        assert 0.1 < stage(torch.from_numpy(road.inputs["sensor"]))[..., feature_index].std() < 4


@pytest.mark.parametrize("second_road", [*SCALE_CHANGES, (20, 300), (10, 0), (0.1, (3, 0))])
def test_both_roads_are_answered(second_road):
    model = train_batches(draw_samples(1000, 0), draw_samples(150, 1, *second_road))

    assert score_model(CONFIG, model, draw_samples(1000, 2)).points > 85
    assert score_model(CONFIG, model, draw_samples(1000, 2, *second_road)).points > 75


@pytest.mark.parametrize("block_size", [1, 25, 300])
@pytest.mark.parametrize("factor", [1e-3, 0.1, 20])
def test_roads_with_alternating_traffic_are_resolved(factor, block_size):
    roads = draw_samples(600, 0), draw_samples(600, 1, factor)
    samples = join_batches(*roads).select_rows(np.argsort(np.arange(1200) % 600 // block_size, kind="stable"))

    stage = InputStage(CONFIG, "sensor", fit_input_state(CONFIG, "sensor", samples))

    assert len(list_training_sequences(samples)) == 1200
    assert min(stage(torch.from_numpy(road.inputs["sensor"]))[:, 0].std() for road in roads) > 0.1


@pytest.mark.parametrize("third_road", [(1e3, 0), (1e-4, 0), (1, 30)])
def test_three_roads_are_resolved(third_road):
    assert_resolved([draw_samples(600, 0), draw_samples(200, 1, 0.02), draw_samples(200, 2, *third_road)])


def test_longer_road_with_further_beams_displaces_no_reading():
    first = draw_samples(1200, 0)

    assert_resolved([first.select_rows(np.flatnonzero(first.inputs["sensor"][:, 0] > 0)), draw_samples(400, 1, 50)])


@pytest.mark.parametrize("factor", [0.02, 50])
def test_coordinates_that_follow_other_features_are_magnified(factor):
    rng, roads = np.random.default_rng(0), [draw_samples(600, 0, 100), draw_samples(200, 1, 100 * factor)]
    for road in roads:
        road.inputs["sensor"] = np.column_stack([rng.normal(0, 0.1, (len(road), 2)), road.inputs["sensor"]])

    assert_resolved(roads, config=build_sensor_config((4,)), feature_index=2)


@pytest.mark.parametrize("input_shape", [(20, 2), (-1, 2)])
def test_traces_are_magnified(input_shape):
    rng, roads = np.random.default_rng(0), [draw_samples(600, 0), draw_samples(300, 1)]
    for road, factor in zip(roads, (1, 0.01), strict=True):
        road.inputs["sensor"] = factor * rng.normal(road.inputs["sensor"][:, None], 0.01, (len(road), 20, 2))

    assert_resolved(roads, config=build_sensor_config(input_shape))


@pytest.mark.parametrize("factor", [1e-3, 1e3])
def test_magnification_outlasts_a_parked_vehicle(factor):
    positions = factor * np.random.default_rng(0).normal((0.3, 0.7), 0.002, (4500, 2))
    parked = SampleBatch({"sensor": positions}, {"beam": np.eye(32, dtype=np.float32)[[11] * 4500]})

    assert_resolved([draw_samples(1000, 0), draw_samples(200, 1, factor)], [parked])


@pytest.mark.parametrize("factor", [1e-3, 1e3])
def test_magnification_outlasts_a_time_without_blockages(factor):
    rng = np.random.default_rng(0)
    site, clear_area = rng.uniform((-50, 10), (50, 30), (1200, 2)), rng.uniform((-50, 10), (-25, 30), (3000, 2))

    roads = draw_blockages(site[:1000]), draw_blockages(site[1000:], factor)

    assert_resolved(roads, [draw_blockages(clear_area, factor)], BLOCKAGE_CONFIG)


def test_unit_of_another_task_does_not_prevent_a_magnification():
    tasks = {**CONFIG.fleet.tasks, "rate": TaskDefinition(factory="regression")}
    rng, roads = np.random.default_rng(0), [draw_samples(600, 0), draw_samples(100, 1, 1e-3)]
    for road in roads:
        road.labels["rate"] = rng.normal(5e6, 1e6, (len(road), 1))

    assert_resolved(roads, config=replace(CONFIG, fleet=replace(CONFIG.fleet, tasks=tasks), tasks=("beam", "rate")))


@pytest.mark.parametrize(
    ("draw_roads", "config"),
    [(draw_powers_and_indices, CONFIG), (draw_wide_beams, CONFIG), (draw_first_blockages, TWO_TASK_CONFIG)],
    ids=["powers_and_indices", "wide_beams", "first_blockages"],
)
def test_new_unit_is_resolved_with_uninformative_or_changed_labels(draw_roads, config):
    assert_resolved(draw_roads(), config=config)


@pytest.mark.parametrize("is_reversed", [False, True])
def test_metres_and_degrees_are_both_answered_with_two_classes(is_reversed):
    roads = draw_metres_and_degrees(is_reversed)

    model = train_batches(*(road.select_rows(slice(-200)) for road in roads), config=BLOCKAGE_CONFIG)

    for road in roads:
        assert score_model(BLOCKAGE_CONFIG, model, road.select_rows(slice(-200, None))).points > 85


@pytest.mark.parametrize("factor", [0.02, 50])
def test_further_rows_keep_the_magnification_and_a_deletion_removes_it(factor):
    batches = [draw_samples(600, 0), draw_samples(200, 1, factor)]
    state = fit_input_state(CONFIG, "sensor", join_batches(*batches))

    assert fit_input_state(CONFIG, "sensor", join_batches(*batches, draw_samples(400, 2, factor)), state) is state
    assert fit_input_state(CONFIG, "sensor", batches[0], state) is None


def test_stop_beside_the_road_is_not_magnified():
    stop = draw_samples(100, 1, 0.01, (0.3, 0.2))
    stop.labels["beam"][:] = np.eye(32)[11 + (stop.inputs["sensor"][:, 0] > 0.3)]

    assert not list_translations(fit_input_state(CONFIG, "sensor", join_batches(draw_samples(600, 0), stop)))


@pytest.mark.parametrize("factor", [0.1, 10])
def test_all_readings_train_even_if_the_new_labels_contradict_theirs(factor):
    """The road passes through the origin, so the same position has another beam in each unit."""
    batches = draw_samples(600, 0), draw_samples(300, 1)
    for batch, scale in zip(batches, (1, factor), strict=True):
        batch.inputs["sensor"][:] = scale * (batch.inputs["sensor"] - (0, 0.75))

    assert len(list_training_sequences(*batches)) == 900


@pytest.mark.parametrize("factor", [1e-3, 1e3])
def test_each_road_has_its_own_distance_for_outliers(factor):
    samples = join_batches(draw_samples(1000, 0), draw_samples(60, 1, factor))
    translations = list_translations(fit_input_state(CONFIG, "sensor", samples))
    sketches = compute_similarity_sketches(samples.inputs["sensor"])

    reference = fit_reference(select_reference_rows(sketches, True, find_magnified_rows(sketches, translations)))

    for scale in (1, factor):
        for offset, expected_fraction in ((0, 0), (2, 1)):
            requests = compute_similarity_sketches(draw_samples(200, 2, scale, (0, offset * scale)).inputs["sensor"])
            assert reference.find_outliers(requests).mean() == pytest.approx(expected_fraction, abs=0.1)
