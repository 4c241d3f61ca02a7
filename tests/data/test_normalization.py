from functools import partial

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import AdapterDefinition
from sheafmesh.data.normalization import fit_input_state
from sheafmesh.data.stage import InputStage, get_state_key
from sheafmesh.migrations.fleets import upgrade_fleet
from sheafmesh.testbed import scenes
from tests.data.support import build_batch, build_config

KEY = get_state_key("sensor")
DEGREES = np.array([33.4197, -111.9286])


class PreprocessingEncoder(torch.nn.Module):
    def __init__(self, function, layer):
        super().__init__()
        self.function, self.layer = function, layer

    def forward(self, readings):
        return self.layer(self.function(readings))


def fit_state(readings, state=None, config=None, is_rescaled=False):
    config = config or build_config(readings.shape[1:])
    is_rounded = config.fleet.format_version == 2
    return fit_input_state(
        config, "sensor", build_batch(readings), state, is_rounded=is_rounded, is_rescaled=is_rescaled
    )


def normalize_readings(readings, config=None):
    config = config or build_config(readings.shape[1:])
    return InputStage(config, "sensor", fit_state(readings, config=config))(torch.from_numpy(readings)).numpy()


def assert_standardized(normalized, standard):
    """`normalized` is `standard` but for the wider scale of coordinates, a factor of 2, and a shift of up to 1."""
    axes = tuple(range(standard.ndim - 1))
    factor = np.nanstd(normalized, axes) / np.nanstd(standard, axes)
    shifts = normalized - factor * standard
    assert ((factor > 0.45) & (factor < 1.1)).all()
    assert np.nanmax(np.abs(shifts)) < 1.1
    assert np.nanstd(shifts, axes).max() < 1e-4


def build_versioned_config(input_shape, format_version):
    config = build_config(input_shape)
    return replace(config, fleet=replace(config.fleet, format_version=format_version))


def draw_normal(*shape):
    return np.random.default_rng(0).standard_normal(shape)


@pytest.mark.parametrize("row_count", [1, 2, 5, 20, 500])
def test_well_scaled_readings_are_unchanged_at_any_sample_count(row_count):
    rng = np.random.default_rng(1)
    for site in scenes.draw_sites(1, "area", rng.random((20, 2)), 0.03, 1, list(map(str, range(20)))):
        for readings in scenes.render_samples(site, scenes.INPUT_SHAPES, (), row_count, rng).inputs.values():
            assert fit_state(readings) is None


@pytest.mark.parametrize(
    ("offset", "scale"),
    [(DEGREES, 1e-6), ([4.1e5, 3.7e6], 30), (-70, 8), (0, 1e-9), ([0.01, 0.02], 1e-5), ([0, 400], [1e-3, 20])],
    ids=["degrees", "utm", "dbm", "watts", "degrees near 0", "mixed units"],
)
def test_units_do_not_matter_and_precision_is_kept(offset, scale):
    standard = draw_normal(500, 2)
    assert_standardized(normalize_readings(offset + scale * standard), standard)


def test_two_images_give_nearly_the_frame_of_many():
    images = np.random.default_rng(0).integers(0, 256, (200, 3, 16, 16), np.uint8)
    np.testing.assert_allclose(fit_state(images[:2])[[0, 2]], fit_state(images)[[0, 2]], rtol=0.05)


def test_outliers_neither_move_the_frame_nor_stay_large():
    standard = draw_normal(500, 2)
    readings = DEGREES + 1e-4 * standard
    readings[:100] = 0  # A receiver without a fix.
    normalized = normalize_readings(readings)

    assert_standardized(normalized[100:], standard[100:])
    assert np.abs(normalized).max() < 25


def test_state_follows_new_samples_but_not_noise():
    readings = DEGREES + 1e-4 * draw_normal(600, 2)
    state = fit_state(readings[:500])

    assert fit_state(readings, state) is state
    assert fit_state(np.concatenate([readings, readings + 1e-3]), state)[2].min() > 3 * state[2].max()
    assert fit_state(np.full((3, 2), np.nan), state) is state


def test_version_2_nodes_of_a_site_share_a_frame_and_keep_it_at_a_rounding_boundary():
    fit_old_state = partial(fit_state, config=build_versioned_config((2,), 2))
    readings = np.array([413_696, 3_698_176]) + 12 * draw_normal(200, 2)
    np.testing.assert_array_equal(fit_old_state(readings[:100]), fit_old_state(readings[100:]))

    readings += 16 - (readings.mean(axis=0) - [413_696, 3_698_176])
    state = fit_old_state(readings - 1)
    assert not np.array_equal(fit_old_state(readings + 1), state)
    assert fit_old_state(readings + 1, state) is state


def draw_boxes(height_range):
    """Return (x, y, width, height) as fractions of the image, with a marker of -1 in rows without a vehicle."""
    boxes = np.random.default_rng(0).uniform((0, 0.2, 0.1, 0.08), (1, 0.3, 0.2, 0.08 + height_range), (500, 4))
    boxes[::20] = -1
    return boxes


@pytest.mark.parametrize("height_range", [0.02, 0.05, 0.3])
@pytest.mark.parametrize("row_count", [10, 40, 500])
def test_sites_whose_features_differ_in_range_all_use_the_identity(height_range, row_count):
    assert fit_state(draw_boxes(height_range)[:row_count], config=build_versioned_config((4,), 3)) is None


def test_tiny_feature_leaves_the_others_unchanged():
    readings = draw_normal(500, 3) * [1, 0.2, 1e-5]
    normalized = normalize_readings(readings, build_versioned_config((3,), 3))

    np.testing.assert_allclose(normalized[:, :2], readings[:, :2], rtol=1e-6)
    assert normalized[:, 2].std() == pytest.approx(1, abs=0.05)


def test_version_2_fleet_keeps_the_frame_that_its_encoder_was_trained_in():
    boxes, config = draw_boxes(0.05), build_versioned_config((4,), 2)
    state = fit_state(boxes, config=config)

    assert state[2].max() < 0.5 and state[0, 0] == pytest.approx(0.5, abs=0.1)
    assert fit_state(boxes[:400], state, config=config) is state


@pytest.mark.parametrize(
    ("origin", "unit"),
    [(DEGREES, 1e-5), ([-0.02, 51.5], 1e-5), ([4.1e5, 3.7e6], 1), ([*DEGREES, 80], [1e-5, 1e-5, 1])],
    ids=["degrees", "near the prime meridian", "utm", "with altitude"],
)
def test_gps_error_across_one_straight_drive_is_a_small_change(origin, unit):
    metres = 0.05 * draw_normal(65, len(origin))
    metres[:, 0] = np.linspace(-35, 35, 65)
    config = build_versioned_config((len(origin),), 3)
    state, metres[:, 1] = fit_state(origin + unit * metres, config=config), 3
    normalized = InputStage(config, "sensor", state)(torch.from_numpy(origin + unit * metres))

    assert normalized[:, 0].std() > 0.4 and normalized[:, 1].abs().max() < 0.1


def test_point_clouds_are_normalised_without_their_padding():
    standard = draw_normal(50, 30, 3)
    standard[::2, 10:] = np.nan
    normalized = normalize_readings([4.1e5, 3.7e6, 350] + 20 * standard, build_config((-1, 3)))
    assert_standardized(normalized, standard)


def test_weights_trained_on_raw_values_get_them_unless_the_fleet_asks():
    readings, config = -70 + 8 * draw_normal(50, 2), build_config((2,))
    assert (
        fit_state(readings, config=replace(config, fleet=upgrade_fleet(replace(config.fleet, format_version=1), {})))
        is None
    )
    assert fit_state(readings, config=build_config((2,), pretrained_weights="file")) is None
    assert fit_state(readings, config=build_config((2,), pretrained_weights="file", normalization="auto")) is not None


def test_default_adapter_permutes_resamples_and_scales():
    adapter = AdapterDefinition(input_shape=(4, 4, 3), arguments={"axes": [2, 0, 1], "scale": 0.5})
    config = replace(build_config((3, 2, 2)), adapters={"sensor": adapter})
    images = np.random.default_rng(0).integers(0, 256, (5, 4, 4, 3), np.uint8)

    expected = 0.5 * images.reshape(5, 2, 2, 2, 2, 3).mean(axis=(2, 4)).transpose(0, 3, 1, 2)
    np.testing.assert_allclose(InputStage(config, "sensor")(torch.from_numpy(images)), expected)
    assert normalize_readings(images, config).std() == pytest.approx(1, abs=0.05)


def test_unusable_adapter_is_named():
    config = replace(build_config((3, 2, 2)), adapters={"sensor": AdapterDefinition(input_shape=(4, 4))})
    with pytest.raises(ValueError, match=r"adapters.sensor.factory .* failed for input_shape \[4, 4\]"):
        InputStage(config, "sensor")


def test_second_lane_is_no_outlier_and_coordinates_share_their_scale():
    metres = draw_normal(200, 2) * [10, 0.05]
    metres[:40, 1] += 3
    normalized = normalize_readings(np.array([413_700, 3_698_200]) + metres)
    assert_standardized(normalized, (metres - metres.mean(axis=0)) / metres[:, 0].std())
    assert np.ptp(normalized.std(axis=0) / metres.std(axis=0)) < 1e-6


def build_failing_adapter(input_shape, encoder_input_shape):
    def check_readings(readings):
        assert (readings <= 0).all()
        return readings

    return PreprocessingEncoder(check_readings, nn.Identity())


def test_sample_on_which_the_adapter_fails_is_left_out():
    adapter = AdapterDefinition(input_shape=(2,), factory=f"{__name__}:build_failing_adapter")
    readings = -70 + 8 * draw_normal(50, 2)
    state = fit_state(np.vstack([readings, [1, 1]]), config=replace(build_config((2,)), adapters={"sensor": adapter}))
    np.testing.assert_array_equal(state, fit_state(readings))


def test_sparse_grid_gets_unit_rms_for_a_new_cnn_and_keeps_its_frame():
    readings = (np.random.default_rng(0).random((40, 20, 30)) < 0.04).astype(np.float32)
    config, state = build_config((20, 30)), fit_state(readings, is_rescaled=True)
    normalized = InputStage(config, "sensor", state)(torch.from_numpy(readings)).numpy()

    assert np.sqrt(np.mean(normalized**2)) == pytest.approx(1, abs=0.01)
    assert not normalized[readings == 0].any()
    assert fit_state(readings, state, is_rescaled=True) is state
    assert fit_state(readings, config=build_versioned_config((20, 30), 2), is_rescaled=True) is None
