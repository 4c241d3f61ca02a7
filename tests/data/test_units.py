"""A sensor whose unit or origin changes while its earlier readings are still stored."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.data import magnification
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.readings import find_usable_readings
from sheafmesh.data.scenes import find_scenes
from sheafmesh.data.units import remove_readings
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.scoring import score_model
from tests.data.support import build_config

CONFIG = replace(build_config((2,)), beam_count=32)
BLOCKAGE_CONFIG = replace(CONFIG, tasks=("blockage",))
TWO_TASK_CONFIG = replace(CONFIG, tasks=("beam", "blockage"))
SCALE_CHANGES = [(0.02, 0), (1e-6, 0), (1000, 0), (1e-4, 48)]
UNIT_CHANGES = [*SCALE_CHANGES, (1, 30)]
# With a magnification, the earlier rows of these tests keep training. `test_magnification.py` has their cases with it.
WITHOUT_MAGNIFICATION = pytest.mark.parametrize("is_magnified", [False], indirect=True)


@pytest.fixture(autouse=True, params=[True, False], ids=["magnified", "unmagnified"])
def is_magnified(request, monkeypatch):
    """Without a magnification, the positions here stand for a sensor with over `MAX_FEATURE_COUNT` features."""
    if not request.param:
        monkeypatch.setattr(magnification, "MAX_FEATURE_COUNT", 0)


def draw_samples(row_count, seed, factor=1, offset=0):
    positions = np.random.default_rng(seed).uniform((-1, 0.5), (1, 1), (row_count, 2))
    beams = (np.arctan2(positions[:, 1], positions[:, 0]) / np.pi * 32).astype(int)
    return SampleBatch({"sensor": positions * factor + offset}, {"beam": np.eye(32, dtype=np.float32)[beams]})


def draw_road(rng, row_count, factor, half_length_m=50):
    east = rng.uniform(-half_length_m, half_length_m, row_count)
    powers = np.exp(-np.square(np.arange(32) - 16 - east[:, None] / 4) / 8).astype(np.float32)
    positions = factor * rng.normal(np.c_[east, 0 * east], 0.2)
    return SampleBatch({"sensor": positions}, {"beam": powers / powers.max(axis=1, keepdims=True)})


def list_training_sequences(*batches, config=CONFIG):
    buffer = SampleBuffer(config)
    for batch in batches:
        buffer.add_samples(batch)
        buffer.get_rows()
    return buffer.get_rows().sequences


@pytest.mark.parametrize(("factor", "offset"), UNIT_CHANGES)
def test_node_scores_as_well_as_one_that_only_knows_the_new_unit(factor, offset):
    encoders, scores = {"sensor": create_initial_weights(CONFIG.fleet, "sensor")}, []
    for earlier_batches in ([draw_samples(1000, 0)], []):
        trainer, private = Trainer(CONFIG, 0), {}
        for batch in (*earlier_batches, draw_samples(150, 1, factor, offset)):
            trainer.add_samples(batch)
            private = (model := trainer.train_round(encoders, private, None).model).private
        scores.append(score_model(CONFIG, model, draw_samples(1000, 2, factor, offset)).points)

    assert scores[0] > scores[1] - 5 > 65


@WITHOUT_MAGNIFICATION
@pytest.mark.parametrize(("factor", "offset"), SCALE_CHANGES)
def test_readings_train_again_when_their_unit_returns(factor, offset):
    batches = draw_samples(600, 0), draw_samples(200, 1, factor, offset), draw_samples(10, 2)

    assert list_training_sequences(*batches[:2]).min() >= 595
    assert np.isin(np.arange(595), list_training_sequences(*batches)).all()


@pytest.mark.parametrize("central_row_count", [1, 5, 40])
def test_newest_rows_near_the_origin_do_not_restore_the_earlier_unit(central_row_count):
    rng = np.random.default_rng(0)
    batches = draw_road(rng, 600, 1), draw_road(rng, 300, 10), draw_road(rng, central_row_count, 10, half_length_m=2)

    assert np.isin(np.arange(610, 900), list_training_sequences(*batches)).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-new-unit-counts-as-earlier.md")
def test_long_stop_near_the_origin_does_not_restore_the_earlier_unit():
    """In 8 of these 10 sets, at most 2 of the road's 300 rows in the new unit train."""
    for rng in map(np.random.default_rng, range(10)):
        batches = draw_road(rng, 300, 1), draw_road(rng, 300, 10), draw_road(rng, 400, 10, half_length_m=2)

        assert np.isin(np.arange(300, 600), list_training_sequences(*batches)).mean() > 0.5


@pytest.mark.parametrize("label_kind", ["random", "constant", "two_beams"])
@pytest.mark.parametrize(("factor", "offset"), UNIT_CHANGES)
def test_glitch_or_stop_displaces_no_reading(factor, offset, label_kind):
    readings = draw_samples(200, 1, factor, offset).inputs["sensor"]
    beams = {
        "random": np.random.default_rng(2).integers(32, size=200),
        "constant": np.full(200, 7),
        "two_beams": 7 + (readings[:, 0] > offset),
    }[label_kind]
    other = SampleBatch({"sensor": readings}, {"beam": np.eye(32, dtype=np.float32)[beams]})

    assert np.isin(np.arange(590), list_training_sequences(draw_samples(600, 0), other)).all()


@pytest.mark.parametrize(("factor", "offset"), [(0.25, 0), (4, 0), (1, 2)])
def test_shift_that_one_frame_resolves_displaces_no_reading(factor, offset):
    assert len(list_training_sequences(draw_samples(600, 0), draw_samples(200, 1, factor, offset))) == 800


@WITHOUT_MAGNIFICATION
def test_other_sensor_keeps_its_readings_and_its_sample_count():
    encoders = {**CONFIG.fleet.encoders, "other": EncoderDefinition(input_shape=(2,))}
    buffer = SampleBuffer(replace(CONFIG, fleet=replace(CONFIG.fleet, encoders=encoders), sensors=tuple(encoders)))
    for row_count, seed, factor in ((600, 0, 1), (200, 1, 0.01)):
        batch = draw_samples(row_count, seed)
        readings = batch.inputs["sensor"]
        buffer.add_samples(SampleBatch({"sensor": factor * readings, "other": readings}, batch.labels))
        buffer.count_distinct_samples("sensor")

    assert [find_usable_readings(buffer.samples.inputs[sensor]).sum() for sensor in encoders] == [200, 800]
    assert buffer.count_distinct_samples("sensor") <= 200 < buffer.count_distinct_samples("other")


@pytest.mark.parametrize(
    "readings", [np.ones((3, 4, 2), np.uint8), build_ragged([np.ones((4, 2)), *np.ones((2, 3, 2))])]
)
def test_removed_readings_are_missing(readings):
    remaining = remove_readings(readings, np.array([False, True, False]))

    assert find_usable_readings(remaining).tolist() == [True, False, True]


@pytest.mark.parametrize("row_count", [1500, 6000])
def test_road_in_a_smaller_unit_is_no_single_scene(row_count):
    earlier, later = draw_samples(1200, 0, 20), draw_samples(row_count, 1, 1, 12)
    powers = np.exp(-np.square(np.arange(32) - earlier.labels["beam"].argmax(axis=1, keepdims=True)) / 12)
    readings = np.concatenate([earlier.inputs["sensor"], later.inputs["sensor"]])

    scenes = find_scenes(
        np.arange(len(readings), dtype=np.uint64), [readings], np.concatenate([powers, later.labels["beam"]])
    )

    assert len(np.unique(scenes)) == len(readings)


def draw_classes(classes, row_count, seed):
    """Return samples whose readings are about 100 times larger for the classes from 2 on."""
    rng = np.random.default_rng(seed)
    beams = rng.choice(classes, row_count)
    readings = np.array([[1, 1.4], [2, 5], [100, 300], [200, 150]])[beams] * rng.normal(1, 0.1, (row_count, 2))
    return SampleBatch({"sensor": readings}, {"beam": np.eye(32, dtype=np.float32)[beams]})


@pytest.mark.parametrize(
    ("earlier_classes", "later_classes"),
    [([0, 1], [2, 3]), ([2, 3], [0, 1]), ([0, 1], [1, 2, 3]), ([0, 1], [0, 1, 2, 3]), ([0, 1, 2, 3], [0, 1])],
)
def test_other_classes_displace_no_reading(earlier_classes, later_classes):
    batches = (
        draw_classes(earlier_classes, 600, 0),
        draw_classes(later_classes, 60, 1),
        draw_classes(later_classes, 90, 2),
    )

    beams = batches[0].labels["beam"].argmax(axis=1)

    sequences = list_training_sequences(*batches)

    counts = np.bincount(beams[sequences[sequences < 600]], minlength=4)
    assert counts[earlier_classes].min() > 100  # A narrow class may count as a scene, of which 256 rows train.


@pytest.mark.parametrize("beam_offset", [16, 8])
def test_second_road_with_other_beams_displaces_no_reading(beam_offset):
    first, second = draw_samples(600, 0), draw_samples(200, 1, 1, 30)
    for batch, offset in ((first, 0), (second, beam_offset)):
        batch.labels["beam"][:] = np.eye(32)[batch.labels["beam"].argmax(axis=1) // 2 + offset]

    assert len(list_training_sequences(first, second)) == 800


def test_second_road_in_degrees_with_the_same_beams_displaces_no_reading():
    batches = draw_samples(600, 0, 1e-4, 48), draw_samples(200, 1, 1e-4, 48.002)

    assert len(list_training_sequences(*batches)) == 800


def test_dark_8_bit_frames_displace_no_reading():
    batches = draw_samples(600, 0, 120, 125), draw_samples(200, 1, 10, 12)
    batches = [SampleBatch({"sensor": item.inputs["sensor"].astype(np.uint8)}, item.labels) for item in batches]

    assert np.mean(list_training_sequences(*batches) < 600) > 0.7


def draw_powers_and_indices():
    earlier = draw_samples(600, 0)
    earlier.labels["beam"][:] = np.exp(-np.square(np.arange(32) - earlier.labels["beam"].argmax(axis=1)[:, None]) / 12)
    return earlier, draw_samples(200, 1, 0.02)


@WITHOUT_MAGNIFICATION
def test_new_unit_is_adopted_if_the_labels_change_from_powers_to_indices():
    assert list_training_sequences(*draw_powers_and_indices()).min() >= 595


@WITHOUT_MAGNIFICATION
@pytest.mark.parametrize("rate_factor", [1e-6, 1, 1e6])
def test_unit_of_another_task_does_not_prevent_a_new_unit(rate_factor):
    tasks = {**CONFIG.fleet.tasks, "rate": TaskDefinition(factory="regression")}
    config = replace(CONFIG, fleet=replace(CONFIG.fleet, tasks=tasks), tasks=("beam", "rate"))
    rng, batches = np.random.default_rng(0), [draw_samples(600, 0), draw_samples(100, 1, 1e-3)]
    for batch in batches:
        batch.labels["rate"] = rate_factor * rng.normal(5, 1, (len(batch), 1))

    assert list_training_sequences(*batches, config=config).min() >= 595


@WITHOUT_MAGNIFICATION
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-alternating-units.md")
def test_sensor_that_alternates_between_two_units_trains_on_the_newest():
    row_counts = (300, 300, 300, 300)
    batches = [draw_samples(count, index, 1000 if index % 2 else 1) for index, count in enumerate(row_counts)]
    is_current = np.repeat(np.arange(len(batches)) % 2 != len(batches) % 2, row_counts)

    is_training = np.isin(np.arange(len(is_current)), list_training_sequences(*batches))

    assert np.mean(is_training == is_current) > 0.97


def draw_wide_beams():
    batches = []
    for row_count, factor in ((600, 1), (150, 100)):
        positions = np.random.default_rng(row_count).uniform((-1, -0.1), (1, 0.1), (row_count, 2))
        powers = np.exp(-np.square(np.arange(32) - 16 - 8 * positions[:, :1]) / 100)
        batches.append(SampleBatch({"sensor": factor * positions}, {"beam": powers / powers.max(axis=1)[:, None]}))
    return batches


@WITHOUT_MAGNIFICATION
def test_larger_unit_is_adopted_if_the_ends_of_the_earlier_road_explain_wide_beams():
    assert list_training_sequences(*draw_wide_beams()).min() >= 590


def test_mask_of_0_and_1_replaces_one_of_0_and_255():
    def draw_masks(row_count, seed, value):
        beams = np.random.default_rng(seed).integers(16, size=row_count)
        masks = value * (np.abs(np.arange(16) - beams[:, None]) < 2)
        return SampleBatch({"sensor": masks.astype(np.uint8)}, {"beam": np.eye(32, dtype=np.float32)[beams]})

    config = replace(CONFIG, fleet=replace(CONFIG.fleet, encoders={"sensor": EncoderDefinition(input_shape=(16,))}))

    assert list_training_sequences(draw_masks(600, 0, 255), draw_masks(200, 1, 1), config=config).min() >= 595


def draw_first_blockages():
    batches = draw_samples(600, 0), draw_samples(200, 1, 30)
    for batch in batches:
        batch.labels["blockage"] = np.float32(batch.inputs["sensor"][:, :1] > 1).repeat(8, axis=1)
    return batches


@WITHOUT_MAGNIFICATION
def test_task_whose_earlier_labels_are_constant_does_not_prevent_a_new_unit():
    assert list_training_sequences(*draw_first_blockages(), config=TWO_TASK_CONFIG).min() >= 595


@pytest.mark.parametrize(("factor", "offset"), [(0.05, 0), (1, 30)])
def test_condition_that_recurs_keeps_training_after_it_has_ended(factor, offset):
    batches = [draw_samples(300, index, *((factor, offset) if index % 2 else (1, 0))) for index in range(7)]

    assert np.sum(list_training_sequences(*batches) // 300 % 2 == 1) >= 300


def draw_blockages(positions, factor=1, intervals=((-20, 10), (30, 60))):
    is_blocked = np.any([(low < positions[:, :1]) & (positions[:, :1] < high) for low, high in intervals], axis=0)
    return SampleBatch({"sensor": factor * positions}, {"blockage": np.float32(is_blocked).repeat(8, axis=1)})


@pytest.mark.parametrize("is_area_first", [False, True])
@pytest.mark.parametrize(
    ("site_intervals", "area_intervals"),
    [([(-20, 10), (30, 60)],) * 2, ([(-60, 10)],) * 2, ([(-30, -10), (30, 60)], [(9, 11)])],
)
def test_small_area_at_the_edge_of_an_obstacle_is_no_smaller_unit(site_intervals, area_intervals, is_area_first):
    for seed in range(5):
        rng = np.random.default_rng(seed)
        site = draw_blockages(rng.uniform((-50, 10), (50, 30), (1000, 2)), 1, site_intervals)
        area = draw_blockages(rng.uniform((8, 18), (12, 22), (400, 2)), 1, area_intervals)

        sequences = list_training_sequences(*[site, area][:: 1 - 2 * is_area_first], config=BLOCKAGE_CONFIG)

        assert np.bincount((sequences < (400 if is_area_first else 1000)).astype(int), minlength=2).min() > 200


@WITHOUT_MAGNIFICATION
@pytest.mark.parametrize("factor", [1e-3, 1e3])
def test_new_unit_stays_while_no_blockage_occurs(factor):
    rng = np.random.default_rng(0)
    site, clear_area = rng.uniform((-50, 10), (50, 30), (1200, 2)), rng.uniform((-50, 10), (-25, 30), (3000, 2))
    batches = draw_blockages(site[:1000]), draw_blockages(site[1000:], factor), draw_blockages(clear_area, factor)

    for count in (2, 3):
        assert list_training_sequences(*batches[:count], config=BLOCKAGE_CONFIG).min() >= 990


@WITHOUT_MAGNIFICATION
@pytest.mark.parametrize("parked_count", [1500, 4500])
@pytest.mark.parametrize("factor", [1e-3, 1e3])
def test_new_unit_stays_while_a_vehicle_parks_unless_that_has_the_earlier_unit(factor, parked_count):
    batches, rng = (draw_samples(1000, 0), draw_samples(200, 1, factor)), np.random.default_rng(0)
    positions, labels = (
        rng.normal((0.3, 0.7), 0.002, (parked_count, 2)),
        np.eye(32, dtype=np.float32)[[11] * parked_count],
    )

    assert list_training_sequences(*batches, SampleBatch({"sensor": factor * positions}, {"beam": labels})).min() >= 990
    assert np.sum(list_training_sequences(*batches, SampleBatch({"sensor": positions}, {"beam": labels})) < 1000) > 200


def draw_metres_and_degrees(is_reversed):
    """The latitude comes first, so the axes are swapped too."""
    positions = np.random.default_rng(0).uniform((-50, 10), (50, 30), (1400, 2))
    earlier, later = draw_blockages(positions[:1000]), draw_blockages(positions[1000:])
    readings = (earlier if is_reversed else later).inputs["sensor"]
    readings[:] = readings[:, ::-1] / (111_000, 92_700) + (33.42, -111.93)
    return earlier, later


@WITHOUT_MAGNIFICATION
@pytest.mark.parametrize("is_reversed", [False, True])
def test_change_between_metres_and_degrees_is_adopted_with_two_classes(is_reversed):
    assert list_training_sequences(*draw_metres_and_degrees(is_reversed), config=BLOCKAGE_CONFIG).min() >= 990
