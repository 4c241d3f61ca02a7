"""A sensor whose unit or origin changes while its earlier readings are still stored."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config.site_changes import SiteChange
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.data.scenes import find_scenes
from sheafmesh.data.unit_conversion import convert_readings, decode_factor, encode_factor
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


def draw_samples(row_count, seed, factor=1, offset=0):
    positions = np.random.default_rng(seed).uniform((-1, 0.5), (1, 1), (row_count, 2))
    beams = (np.arctan2(positions[:, 1], positions[:, 0]) / np.pi * 32).astype(int)
    return SampleBatch({"sensor": positions * factor + offset}, {"beam": np.eye(32, dtype=np.float32)[beams]})


def list_training_sequences(*batches, config=CONFIG):
    buffer = SampleBuffer(config)
    for batch in batches:
        buffer.add_samples(batch)
        buffer.get_rows()
    return buffer.get_rows().sequences


def draw_powers_and_indices():
    earlier = draw_samples(600, 0)
    earlier.labels["beam"][:] = np.exp(-np.square(np.arange(32) - earlier.labels["beam"].argmax(axis=1)[:, None]) / 12)
    return earlier, draw_samples(200, 1, 0.02)


def draw_wide_beams():
    batches = []
    for row_count, factor in ((600, 1), (150, 100)):
        positions = np.random.default_rng(row_count).uniform((-1, -0.1), (1, 0.1), (row_count, 2))
        powers = np.exp(-np.square(np.arange(32) - 16 - 8 * positions[:, :1]) / 100)
        batches.append(SampleBatch({"sensor": factor * positions}, {"beam": powers / powers.max(axis=1)[:, None]}))
    return batches


def draw_first_blockages():
    batches = draw_samples(600, 0), draw_samples(200, 1, 30)
    for batch in batches:
        batch.labels["blockage"] = np.float32(batch.inputs["sensor"][:, :1] > 1).repeat(8, axis=1)
    return batches


def draw_blockages(positions, factor=1, intervals=((-20, 10), (30, 60))):
    is_blocked = np.any([(low < positions[:, :1]) & (positions[:, :1] < high) for low, high in intervals], axis=0)
    return SampleBatch({"sensor": factor * positions}, {"blockage": np.float32(is_blocked).repeat(8, axis=1)})


def draw_metres_and_degrees(is_reversed):
    """The latitude comes first, so the axes are swapped too."""
    positions = np.random.default_rng(0).uniform((-50, 10), (50, 30), (1400, 2))
    earlier, later = draw_blockages(positions[:1000]), draw_blockages(positions[1000:])
    readings = (earlier if is_reversed else later).inputs["sensor"]
    readings[:] = readings[:, ::-1] / (111_000, 92_700) + (33.42, -111.93)
    return earlier, later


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


@pytest.mark.parametrize("row_count", [1500, 6000])
def test_road_in_a_smaller_unit_is_no_single_scene(row_count):
    earlier, later = draw_samples(1200, 0, 20), draw_samples(row_count, 1, 1, 12)
    powers = np.exp(-np.square(np.arange(32) - earlier.labels["beam"].argmax(axis=1, keepdims=True)) / 12)
    readings = np.concatenate([earlier.inputs["sensor"], later.inputs["sensor"]])

    scenes = find_scenes(
        np.arange(len(readings), dtype=np.uint64), [readings], np.concatenate([powers, later.labels["beam"]])
    )

    assert len(np.unique(scenes)) == len(readings)


def draw_masks():
    beams = np.random.default_rng(0).integers(16, size=608)
    masks = np.where(np.arange(608) < 600, 255, 1)[:, None] * (np.abs(np.arange(16) - beams[:, None]) < 2)
    batch = SampleBatch({"sensor": masks.astype(np.uint8)}, {"beam": np.eye(32, dtype=np.float32)[beams]})
    return batch.select_rows(slice(600)), batch.select_rows(slice(600, None))


def draw_two_classes():
    positions = np.random.default_rng(0).uniform((-50, 10), (50, 30), (1064, 2))
    return draw_blockages(positions[:1000]), draw_blockages(positions[1000:], 1e3)


def draw_degrees_and_radians():
    later = draw_samples(16, 1, 1e-4, 48)
    return draw_samples(600, 0, 1e-4, 48), SampleBatch({"sensor": np.radians(later.inputs["sensor"])}, later.labels)


def load_rows(batches, config, is_declared):
    buffer, change = SampleBuffer(config), SiteChange(id="unit", kind="unit", time=0, sensor="sensor")
    buffer.set_site_changes([LocatedChange(change, len(batches[0]))] * is_declared)
    for batch in batches:
        buffer.add_samples(batch)
    return buffer.get_rows()


MASK_CONFIG = replace(build_config((16,)), beam_count=32)
# Each has its batches, its node, the true factor, and the tolerance of the estimate.
FACTOR_CASES = {
    "powers and indices": (draw_powers_and_indices, CONFIG, 0.02, 0.05),
    "wide beams": (draw_wide_beams, CONFIG, 100, 0.03),
    "8-bit masks": (draw_masks, MASK_CONFIG, 1 / 255, 0.01),
    "two classes": (draw_two_classes, BLOCKAGE_CONFIG, 1e3, 0.1),
    "a task with constant labels": (draw_first_blockages, TWO_TASK_CONFIG, 30, 0.05),
    "world coordinates": (draw_degrees_and_radians, CONFIG, np.pi / 180, 2e-7),
}


@pytest.mark.parametrize("name", FACTOR_CASES)
def test_declared_factor_is_estimated_and_no_reading_changes_without_a_declaration(name):
    draw_batches, config, factor, tolerance = FACTOR_CASES[name]
    stored = np.concatenate([batch.inputs["sensor"] for batch in draw_batches()])

    declared, undeclared = (load_rows(draw_batches(), config, flag) for flag in (True, False))

    assert declared.unit_conversions["sensor"].current_factor == pytest.approx(factor, rel=tolerance)
    np.testing.assert_array_equal(declared.sequences, undeclared.sequences)
    np.testing.assert_array_equal(undeclared.samples.inputs["sensor"], stored[undeclared.sequences])
    np.testing.assert_array_equal(declared.buffered.samples.inputs["sensor"], stored)


def test_stored_factor_keeps_the_precision_of_world_coordinates():
    assert decode_factor({"unit/gps": encode_factor(np.pi / 180)}, "gps") == pytest.approx(np.pi / 180, rel=1e-13)


def test_readings_of_variable_length_are_converted_by_row():
    converted = convert_readings(build_ragged([np.ones((4, 2), np.uint8), np.ones((3, 2))]), np.array([1.0, 4.0]))

    assert [(row.shape, float(row.max())) for row in converted] == [((4, 2), 1), ((3, 2), 0.25)]
