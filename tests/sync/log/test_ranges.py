import math
from unittest.mock import Mock

import pytest

from sheafmesh.sync.engine import Fault
from sheafmesh.sync.log.labels import LabelSummary
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.quarantine import Quarantine
from sheafmesh.sync.log.ranges import compute_sending_scale, find_sum_violation, find_survey_violation
from sheafmesh.sync.log.tally import encode_size


@pytest.mark.parametrize(
    ("size", "weight", "contributor_count", "expected"),
    [(9.0, 32, 1, "size=9"), (math.nan, 32, 1, "size=nan"), (1.0, 65, 2, "weight=65"), (1.0, 1, 2, "weight=1")],
)
def test_sum_out_of_range_is_described(size, weight, contributor_count, expected):
    assert expected in find_sum_violation(size, weight, contributor_count, encode_size(2.0))


@pytest.mark.parametrize("size", [0.0, 1.0, 9.0, 1e9])
def test_sum_that_its_sender_has_scaled_is_in_range(size):
    size_level = encode_size(2.0)
    assert find_sum_violation(size * compute_sending_scale(size, size_level), 64, 2, size_level) is None


def test_survey_with_more_weight_than_its_holders_can_have_is_described():
    assert find_survey_violation(SubtreeStatistics(holder_count=1, labels=LabelSummary(stored_weight=50))) is None
    statistics = SubtreeStatistics(holder_count=1, labels=LabelSummary(stored_weight=5000))
    assert "stored_weight=5000" in find_survey_violation(statistics)


def test_quarantine_needs_repeated_failures_ends_by_itself_and_doubles_after_a_relapse():
    quarantine, rounds = Quarantine("a", "camera", Mock()), CHECKS.min_quarantine_rounds
    for time in (0, 20):
        quarantine.record_failure(Fault.WRONG_SUM, time)
        assert quarantine.get_fault(time) is None
    quarantine.record_failure(Fault.WRONG_SUM, 21)
    assert [quarantine.get_fault(time) for time in (20 + rounds, 21 + rounds)] == [Fault.WRONG_SUM, None]
    quarantine.record_failure(Fault.WRONG_SUM, 50)
    assert quarantine.end_time == 50 + 2 * rounds
