import numpy as np
import pytest

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.types import SampleBatch
from tests.data.support import build_config
from tests.support import BEAM_COUNT


def count_distinct_samples(readings, beams, input_shape=(256,), batch_count=1):
    buffer = SampleBuffer(build_config(input_shape))
    batch = SampleBatch({"sensor": readings}, {"beam": np.eye(BEAM_COUNT, dtype=np.float32)[beams % BEAM_COUNT]})
    for rows in np.array_split(np.arange(len(beams)), batch_count):
        buffer.add_samples(batch.select_rows(rows))
        count = buffer.count_distinct_samples("sensor")
    return count


@pytest.mark.parametrize("has_random_labels", [False, True])
@pytest.mark.parametrize(("scene_count", "noise"), [(2, 1.0), (5, 0.2), (5, 1.5), (12, 0.7)])
def test_noisy_frames_of_a_scene_count_once(scene_count, noise, has_random_labels):
    rng = np.random.default_rng(0)
    scenes = rng.integers(scene_count, size=600)
    frames = rng.standard_normal((scene_count, 256))[scenes] + noise * rng.standard_normal((600, 256))
    beams = rng.integers(BEAM_COUNT, size=600) if has_random_labels else scenes

    assert count_distinct_samples(frames, beams, batch_count=4) <= scene_count + 1


def test_point_clouds_of_a_scene_count_once_in_any_order_and_length():
    rng, scenes = np.random.default_rng(0), np.arange(400) % 4
    points = rng.uniform(-20, 20, (4, 1, 3)) + rng.normal(0, 3, (4, 200, 3))
    clouds = [rng.permutation(points[scene])[: rng.integers(100, 200)] + rng.normal(0, 0.1, 3) for scene in scenes]
    assert count_distinct_samples(build_ragged(clouds), scenes, (-1, 3)) == 4


def test_noisy_frames_of_a_moving_object_are_distinct():
    rng = np.random.default_rng(0)
    columns = rng.uniform(0, 256, 600)
    frames = np.exp(-np.square(np.arange(256) - columns[:, None]) / 50) + rng.normal(0, 0.2, (600, 256))
    assert count_distinct_samples(frames, (columns / 256 * BEAM_COUNT).astype(int)) >= 570


@pytest.mark.parametrize("outlier_count", [0, 1, 150])
def test_large_objects_do_not_turn_the_other_frames_into_repeats(outlier_count):
    frames = np.random.default_rng(0).standard_normal((600, 256))
    frames[:outlier_count] *= 30
    assert count_distinct_samples(frames, (frames[:, 0] > 0).astype(int)) >= 570


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/independent-rows-count-as-scene.md")
def test_independent_frames_with_few_backgrounds_and_one_label_each_are_distinct():
    rng, backgrounds = np.random.default_rng(0), np.arange(262) % 4
    frames = 10 * rng.normal(size=(4, 256))[backgrounds] + rng.normal(size=(262, 8)) @ rng.normal(size=(8, 256)) / 8
    assert count_distinct_samples(frames, backgrounds) > 200
