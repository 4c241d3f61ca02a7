"""The gains that neighbours report, and their encoding."""

import pytest

from sheafmesh.mixture.pool import (
    HOP_DISCOUNT,
    MAX_REPORTED_GAIN_COUNT,
    combine_gains,
    create_direction,
    decode_gain,
    encode_gain,
    pool_gains,
)
from sheafmesh.mixture.stacking import Gain


def test_gain_crosses_a_relay_with_fewer_rows():
    assert pool_gains({}, [pool_gains({}, [{7: Gain(500, points=20)}])]) == {7: Gain(320, points=20)}


def test_rows_that_return_through_neighbours_count_a_bounded_number_of_times():
    report = {}
    for _ in range(100):
        report = pool_gains({7: Gain(10)}, [pool_gains({}, [report])] * 5)

    assert report[7].row_count == pytest.approx(10 / (1 - HOP_DISCOUNT**2))


def test_margin_shrinks_with_other_nodes_but_not_with_an_echo():
    gains = [Gain(30, margin=8, error_margin=0.25, direction=create_direction(f"node-{index}")) for index in range(16)]
    gains = [decode_gain(encode_gain(gain)) for gain in gains]

    assert combine_gains(gains[:1] * 16)[4:6] == pytest.approx((8, 0.25))
    assert combine_gains(gains)[4:6] == pytest.approx((8 / 4, 0.25 / 4), rel=0.4)


def test_gain_vanishes_once_no_node_reports_its_own():
    report = {7: Gain(500)}
    for _ in range(30):
        report = pool_gains({}, [report])

    assert report == {}


def test_report_has_a_bounded_number_of_gains_and_all_of_the_own_ones():
    report = pool_gains({1000: Gain(1)}, [{key: Gain(100 + key) for key in range(100)}])

    assert (len(report), 1000 in report, 99 in report) == (MAX_REPORTED_GAIN_COUNT, True, True)


def test_encoding_keeps_three_digits_and_limits_large_values():
    assert decode_gain(encode_gain(Gain(1e9, -0.123, 4.56, 7.89)))[:4] == pytest.approx(
        (65504, -0.123, 4.56, 7.89), 1e-3
    )


@pytest.mark.parametrize(
    "payload", [b"", b"\xff" * 8, encode_gain(Gain(row_count=-1)), encode_gain(Gain(curvature=-1)), bytes(7)]
)
def test_invalid_gain_is_refused(payload):
    with pytest.raises(ValueError, match="a gain has the invalid"):
        decode_gain(payload)
