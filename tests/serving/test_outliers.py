"""Rows are out of distribution if their readings are unlike the samples', in any unit and format."""

import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition
from sheafmesh.data.retention import summarize_readings
from sheafmesh.serving.outliers import (
    ReferenceCache,
    find_out_of_distribution_rows,
    fit_reference,
    select_reference_rows,
)
from sheafmesh.storage.ragged import build_ragged, pad_readings
from tests.data.support import build_config
from tests.support import CONFIG


def create_drives(drive_count, seed):
    """Return latitudes and longitudes of 100 frames a drive, each drive with a bias of its own."""
    biases = np.random.default_rng(seed).normal(0, 0.02, (drive_count, 1, 2))
    return (33.4, -111.9) + 5e-4 * (np.linspace((0, 0), (1, 0.5), 100) + biases).reshape(-1, 2)


def create_images(row_count, seed):
    rng = np.random.default_rng(seed)
    images = np.random.default_rng(0).uniform(50, 200, (16, 24)) + rng.normal(0, 3, (row_count, 16, 24))
    for image, column in zip(images, rng.integers(20, size=row_count), strict=True):
        image[6:10, column : column + 4] = 255
    return images.astype(np.uint8)


def create_clouds(row_count, seed):
    rng = np.random.default_rng(seed)
    return build_ragged([rng.normal(rng.uniform(0, 5), 1, (rng.integers(30, 60), 3)) for _ in range(row_count)])


def fit_references(samples):
    sketches = {name: select_reference_rows(rows) for name, rows in summarize_readings(samples).sketches.items()}
    return ReferenceCache(lambda: sketches).get_references()


def find_outliers(samples, requests, input_shape=None):
    references = fit_references({"sensor": samples})
    config = build_config(input_shape or samples.shape[1:])
    return find_out_of_distribution_rows(config, references, {"sensor": pad_readings(requests)})


@pytest.mark.parametrize(
    ("create_readings", "count", "input_shape", "shift_readings"),
    [
        (create_drives, 20, None, lambda positions: positions + np.array([0, 4e-4])),
        (create_images, 2000, None, lambda images: images // 4),
        (create_clouds, 300, (-1, 3), lambda clouds: 10 * pad_readings(clouds)),
    ],
)
def test_shifted_readings_are_outliers_and_new_ones_are_not(create_readings, count, input_shape, shift_readings):
    samples, requests = create_readings(count, 1), create_readings(count, 2)
    assert find_outliers(samples, requests, input_shape).mean() < 0.1
    assert find_outliers(samples, shift_readings(requests), input_shape).mean() > 0.95


@pytest.mark.parametrize("day_count", [400, 4000])
@pytest.mark.parametrize(("night_count", "expected_fraction"), [(1, 1), (8, 1), (60, 1), (130, 0)])
def test_shifted_readings_stay_outliers_until_they_have_enough_labels(day_count, night_count, expected_fraction):
    samples = np.concatenate([create_images(day_count, 1), create_images(night_count, 2) // 16])
    assert find_outliers(samples, create_images(50, 3) // 16).mean() == expected_fraction
    assert find_outliers(samples, create_images(50, 4)).mean() < 0.1


def test_few_distant_samples_do_not_hide_a_shift():
    samples = create_drives(20, 1)
    samples[::200] = 0
    assert find_outliers(samples, create_drives(3, 2) + np.array([0, 4e-4])).mean() > 0.95


def test_distant_second_road_does_not_hide_a_shift():
    samples, requests = np.concatenate([create_drives(10, 1), create_drives(10, 2) + 0.1]), create_drives(3, 3) + 0.1
    assert find_outliers(samples, requests).mean() < 0.1
    assert find_outliers(samples, requests + np.array([0, 4e-4])).mean() > 0.95


def test_discrete_readings_are_known_in_any_precision():
    samples = np.c_[np.arange(100) % 3 * 0.1, np.full(100, 33.4)]
    requests = np.array([[0.1, 33.4], [0.15, 33.4], [0.1, 33.5], [np.nan, np.nan]], np.float32)
    assert find_outliers(samples, requests).tolist() == [False, True, True, True]


def test_too_few_samples_make_every_row_an_outlier():
    assert fit_reference(np.empty((0, 0))) is None
    assert find_outliers(np.ones((7, 2)), np.ones((2, 2))).all()


def test_any_present_sensor_can_make_a_row_an_outlier():
    rng = np.random.default_rng(0)
    samples = {"position": rng.random((200, 2)), "radar": rng.random((200, 2, 3))}
    references = fit_references(samples)
    requests = {sensor: rows[:4].copy() for sensor, rows in samples.items()}
    requests["radar"][1:3], requests["position"][2:] = np.nan, 9
    assert find_out_of_distribution_rows(CONFIG, references, requests).tolist() == [False, False, True, True]


def test_references_are_fitted_only_once_used_and_then_follow_the_samples():
    versions = [{"sensor": np.full((10, 2), float(value))} for value in range(3)]
    cache = ReferenceCache(lambda: versions.pop(0))
    assert not cache.is_used
    assert [cache.get_references()["sensor"].centre[0] for _ in range(2)] == [0, 0]
    assert cache.is_used
    cache.refresh_references()
    assert cache.get_references()["sensor"].centre[0] == 1


def test_serving_modules_import_no_pytorch():
    script = "import sys, sheafmesh.serving.advice, sheafmesh.serving.request_log; print('torch' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"


@pytest.mark.parametrize("shapes", [[(2,), (5, 70)], [(128,)], [(3, 4), (300,), (129,)]])
def test_screen_of_complete_rows_changes_no_result(shapes):
    rng, names = np.random.default_rng(0), [f"sensor{index}" for index in range(len(shapes))]
    encoders = {name: EncoderDefinition(input_shape=shape) for name, shape in zip(names, shapes, strict=True)}
    config = replace(CONFIG, fleet=replace(CONFIG.fleet, encoders=encoders), sensors=tuple(names))
    for offset in (0, 1000):  # The second references must replace the first.
        samples = {name: offset + rng.normal(size=(300, *shape)) for name, shape in zip(names, shapes, strict=True)}
        references, expected_flags = fit_references(samples), []
        for scale in np.geomspace(0.5, 20, 60):
            rows = {name: values[:2].copy() for name, values in samples.items()}
            name = names[len(expected_flags) % len(names)]
            rows[name][1] = offset + scale * rng.normal(size=rows[name][1].shape)
            expected_flags.append(find_out_of_distribution_rows(config, references, rows).tolist())
            assert find_out_of_distribution_rows(config, references, rows, True).tolist() == expected_flags[-1]
        assert {tuple(flags) for flags in expected_flags} == {(False, False), (False, True)}
