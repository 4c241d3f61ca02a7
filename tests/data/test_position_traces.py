"""The normalisation of coordinates with lost fixes, and in either layout."""

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from tests.data.test_normalization import build_versioned_config, normalize_readings


def create_positions():
    fractions = np.arange(600)[:, None] % 80 / 80
    return np.random.default_rng(0).normal([33.4, -111.9] + fractions * [5e-4, 2e-4], 1e-6)


def test_lost_fixes_do_not_rescale_the_other_fixes_of_a_trace():
    positions = create_positions()
    positions[50::75] = 0
    traces = sliding_window_view(positions, 20, axis=0).transpose(0, 2, 1).copy()

    assert 0.25 < normalize_readings(traces)[traces.all(axis=(1, 2)), :, 0].std() < 1.1


def test_majority_without_a_fix_does_not_rescale_the_other_positions():
    positions = create_positions()
    positions[:330] = 0

    assert 0.25 < normalize_readings(positions)[330:, 0].std() < 1.1


@pytest.mark.parametrize("is_coordinate", [False, True])
def test_channels_on_the_first_axis_get_their_own_offsets(is_coordinate):
    values = create_positions() if is_coordinate else np.random.default_rng(0).normal([1000, 20], [5, 2], (600, 2))
    traces = sliding_window_view(values, 20, axis=0).copy()

    assert 0.25 < normalize_readings(traces)[:, 0].std() < 1.1


@pytest.mark.parametrize("format_version", [3, 4])
def test_long_drive_far_away_does_not_rescale_the_route(format_version):
    positions = create_positions()
    distant = positions[0] + 0.05 + np.linspace(0, 0.01, 300)[:, None]

    assert (
        normalize_readings(np.concatenate([positions, distant]), build_versioned_config((2,), format_version))[
            :600, 0
        ].std()
        > 0.25
    )
