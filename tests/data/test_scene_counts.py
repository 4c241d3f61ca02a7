from dataclasses import replace
from unittest import mock

import numpy as np

from sheafmesh.data import buffer as buffer_module
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.scene_counts import SceneCounter
from tests.model.support import build_config, render_samples

CONFIG = build_config(("position",), ("beam",))


def test_sliding_window_is_recounted_after_a_sixteenth_of_its_rows_or_a_replacement():
    buffer, counter, samples, flags = SampleBuffer(CONFIG), SceneCounter(), render_samples(CONFIG, 200), []
    for start, is_replaced in ((0, True), (10, False), (11, False), (12, False), (12, True)):
        if is_replaced:
            buffer.add_samples(replace(samples, is_replacement=True))
        with mock.patch.object(counter, "count_scenes", wraps=counter.count_scenes) as count_scenes:
            counter.count_slice(buffer.get_rows(), "beam", np.arange(start, start + 180), slice(0, 160, 2))
        flags.append(count_scenes.called)

    assert flags == [True, False, True, False, True]


def test_row_that_evicts_another_counts_once_toward_a_recount(monkeypatch):
    monkeypatch.setattr(buffer_module, "MAX_BUFFERED_ROWS", 160)
    buffer, flags = SampleBuffer(CONFIG), []
    for seed, row_count in enumerate((160, 10, 1)):
        buffer.add_samples(render_samples(CONFIG, row_count, seed=seed))
        with mock.patch.object(buffer_module, "find_scene_clusters", wraps=buffer_module.find_scene_clusters) as find:
            buffer.count_distinct_samples("position")
        flags.append(find.called)

    assert flags == [True, False, True]


def test_small_deletions_lower_the_count_and_add_up_to_a_search_for_scenes():
    rng, buffer, flags = np.random.default_rng(0), SampleBuffer(CONFIG), []
    samples = render_samples(CONFIG, 200)
    samples.inputs["position"][:] = rng.uniform(-1, 1, size=samples.inputs["position"].shape)
    for start in (0, 6, 11, 12):
        buffer.add_samples(replace(samples.select_rows(slice(start, None)), is_replacement=True))
        with mock.patch.object(buffer_module, "find_scene_clusters", wraps=buffer_module.find_scene_clusters) as find:
            assert buffer.count_distinct_samples("position") == 200 - start
        flags.append(find.called)

    assert flags == [True, False, False, True]
