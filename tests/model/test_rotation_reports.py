import pytest

from sheafmesh.model.rotation_reports import FULL_SHARE, MIN_PROBABILITY, MIN_SHARE, RECENT_ROUND_COUNT, RotationReports


def record_rounds(reports, round_count, rows, neighbor_share):
    """Return the weight that `rows` gained."""
    reports.neighbor_share = neighbor_share
    return sum(reports.record_round(rows) for _ in range(round_count))


def test_rise_is_credited_to_the_rows_that_followed_each_recent_round():
    reports = RotationReports()
    record_rounds(reports, 100, range(50), 0.0)
    record_rounds(reports, RECENT_ROUND_COUNT // 4 - 1, range(53), 0.0)

    gain = record_rounds(reports, 1, range(53), (MIN_SHARE + FULL_SHARE) / 2)

    assert gain == pytest.approx(0.375)
    assert reports.build_prior(10) == ({40: pytest.approx(0.375), 43: pytest.approx(0.125)}, 40)


def test_report_does_not_concern_rows_that_arrived_long_before_it():
    reports = RotationReports()
    record_rounds(reports, 100, range(50), 0.0)

    assert record_rounds(reports, 10, range(50), 1.0) == 0
    assert reports.build_prior(0) == ({50: pytest.approx(1.0)}, 50)


@pytest.mark.parametrize("probability", [0.4, 0.7, 1.0])
def test_echo_of_the_own_report_has_no_weight(probability):
    node, neighbors = RotationReports(), [RotationReports() for _ in range(4)]
    node.own_probability = probability
    for _ in range(30):
        for neighbor in neighbors:
            neighbor.neighbor_share = (node.get_share() + 3 * neighbor.get_share()) / 4
        record_rounds(node, 1, range(50), neighbors[0].get_share())

    assert node.neighbor_share > MIN_SHARE
    assert not node.build_prior(0).report_weights


def test_second_rise_counts_again():
    reports = RotationReports()
    record_rounds(reports, 100, range(50), 1.0)
    record_rounds(reports, 200, range(60), 0.0)
    record_rounds(reports, 1, range(60), 1.0)

    assert reports.build_prior(0).report_weights[60] > 0.9


def test_report_after_a_start_concerns_the_newest_rows():
    reports = RotationReports()

    assert record_rounds(reports, 1, range(50), 1.0) > 0.7
    assert min(reports.build_prior(0).report_weights) >= 46


def test_weights_of_dropped_rows_are_deleted():
    reports = RotationReports()
    for first_row in range(1000):
        record_rounds(reports, 1, range(first_row, first_row + 100), first_row % 2)

    assert 0 < len(reports.build_prior(0).report_weights) <= 102


def test_shares_decay_once_no_node_has_a_probable_rotation():
    reports = RotationReports()
    reports.own_probability, reports.neighbor_share = MIN_PROBABILITY, 1.0
    for _ in range(20):
        reports.neighbor_share = reports.get_share()

    assert reports.neighbor_share < 0.001
