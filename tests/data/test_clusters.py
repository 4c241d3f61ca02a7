import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.clusters import estimate_scene_count, find_scene_clusters
from sheafmesh.data.scene_counts import SceneCounter
from sheafmesh.data.scene_weights import find_surplus_readings
from sheafmesh.data.sketches import compute_similarity_sketches, pool_readings
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config

FRAME_SHAPE = (45, 80, 3)
DAY_ROW_COUNT = 150
SHIFTED_ROW_COUNT = 80


@pytest.mark.parametrize("seed", range(3))
def test_small_object_among_lost_returns_counts_as_distinct_scenes(seed):
    """Each of 20 arrangements of trucks has 40 range images, with a car at another azimuth in each."""
    rng = np.random.default_rng(seed)
    azimuths = rng.uniform(0, 96, (800, 1))
    ranges = np.tile(rng.normal(80, 15, (20, 8, 96)), (40, 1, 1))
    ranges[:, 5:] -= 20 * (np.abs(np.arange(96) - azimuths) < 4)[:, None]
    ranges[rng.random(ranges.shape) < 0.01] = 255
    powers = np.exp(-np.square(3 * np.arange(32) - azimuths) / 100)
    sketches = compute_similarity_sketches(ranges)

    assert estimate_scene_count(sketches, find_scene_clusters(sketches, powers)) > 600


def render_street(columns, rng):
    """Return frames of one background under varying lighting, with a car of 3 x 5 pixels at each of `columns`."""
    frames = np.tile(np.random.default_rng(0).uniform(60, 160, FRAME_SHAPE), (len(columns), 1, 1, 1))
    frames[:, 30:33] += 70 * (3 - np.abs(np.arange(FRAME_SHAPE[1]) - columns)).clip(0, 1)[:, None, :, None]
    return rng.normal(frames * rng.uniform(0.97, 1.03, (len(columns), 1, 1, 1)), 2)


def create_buffer(frames, columns):
    buffer = SampleBuffer(build_config(("camera",), ("beam",), camera=EncoderDefinition(input_shape=FRAME_SHAPE)))
    powers = np.exp(-np.square(2.5 * np.arange(32) - columns) / 50)
    buffer.add_samples(SampleBatch({"camera": frames.astype(np.float32)}, {"beam": powers.astype(np.float32)}))
    return buffer


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("gain", "offset"), [(0.2, 0), (0.25, 160), (-0.25, 80)], ids=["night", "fog", "infrared"])
def test_low_contrast_frames_of_a_moving_car_count_as_distinct_and_train(gain, offset, seed):
    rng = np.random.default_rng(seed)
    columns = rng.uniform(0, FRAME_SHAPE[1], (DAY_ROW_COUNT + SHIFTED_ROW_COUNT, 1))
    frames = render_street(columns, rng)
    frames[DAY_ROW_COUNT:] = rng.normal(gain * frames[DAY_ROW_COUNT:] + offset, 4)
    buffer = create_buffer(frames, columns)

    assert buffer.count_distinct_samples("camera") >= 0.95 * len(frames)
    assert SceneCounter().count_scenes(buffer.get_rows(), np.arange(len(frames))) >= 0.95 * len(frames)
    assert not find_surplus_readings(buffer, "camera")[DAY_ROW_COUNT:].any()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("has_ordered_labels", [False, True])
def test_night_frames_of_a_parked_car_are_one_scene_although_their_labels_vary(has_ordered_labels, seed):
    rng = np.random.default_rng(seed)
    columns = rng.uniform(0, FRAME_SHAPE[1], (DAY_ROW_COUNT + SHIFTED_ROW_COUNT, 1))
    if has_ordered_labels:
        columns[DAY_ROW_COUNT:].sort(axis=0)
    frames = render_street(columns, rng)
    frames[DAY_ROW_COUNT:] = rng.normal(0.2 * render_street(np.full((SHIFTED_ROW_COUNT, 1), 20), rng), 4)
    buffer = create_buffer(frames, columns)

    assert buffer.count_distinct_samples("camera") <= DAY_ROW_COUNT + 1
    assert find_surplus_readings(buffer, "camera")[DAY_ROW_COUNT:].mean() > 0.9


def test_cells_sum_the_values_of_the_selected_rows_with_a_gap_as_its_column_mean():
    readings = np.random.default_rng(0).normal(size=(3, *FRAME_SHAPE))
    readings[2, 0, 0] = np.nan
    cells = pool_readings(readings, np.array([2, 0]))

    assert cells.shape == (2, 12 * 10 * 3)
    readings[2, 0, 0] = readings[2, 1:, 0].mean(axis=0)
    np.testing.assert_allclose(cells.sum(axis=1), readings[[2, 0]].sum(axis=(1, 2, 3)))
