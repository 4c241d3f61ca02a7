"""Positions with an offset of one standard deviation, most of which still lie on the road."""

import pytest

from tests.serving.test_outliers import create_drives, find_outliers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/shifted-positions-are-not-flagged.md")
def test_positions_that_are_shifted_by_one_standard_deviation_are_out_of_distribution():
    samples, requests = create_drives(20, 1), create_drives(20, 2)

    assert find_outliers(samples, requests + samples.std(axis=0)).mean() > 0.9
