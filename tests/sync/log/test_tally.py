from functools import reduce

import pytest

from sheafmesh.sync.log.entry import Entry, EntryChecks, EntryFields
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.restore_points import RestorePoint, add_point, decode_points, encode_point_changes
from sheafmesh.sync.log.tally import DigestTally, Tally, VoteTally, advance_checks, is_revert_due
from sheafmesh.sync.progress import Progress


def create_head(holder_count):
    checks = EntryChecks(point_index=20, good_index=16)
    return Entry.create(
        EntryFields(index=21, mean_holder_count=holder_count, checks=checks, progress=Progress(step_count=20))
    )


def create_votes(error_ratios):
    return reduce(VoteTally.merge, (VoteTally.create(20, ratio, 100) for ratio in error_ratios))


@pytest.mark.parametrize(
    ("holder_count", "digests", "expected"),
    [
        (1, [7], None),
        (2, [7, 8], None),
        (2, [7, 7], 7),
        (3, [8, 7, 7], 7),
        (8, [7, 7, 7, 7], None),
        (1000, [8, 7, 7, 7, 7, 7], 7),
    ],
)
def test_digest_needs_a_quorum(holder_count, digests, expected):
    head = create_head(holder_count)
    tally = reduce(DigestTally.merge, (DigestTally.create(head, digest) for digest in digests))
    assert tally.find_majority(head) == expected


@pytest.mark.parametrize(
    ("digests", "expected"),
    [([7], False), ([7, 7], False), ([7, 8, 7], False), ([7, 8], True), ([7, 8, 7, 8], True), ([7, 7, 8, 9, 6], True)],
)
def test_digests_without_a_majority_are_a_dispute(digests, expected):
    head = create_head(len(digests))
    tally = Tally(reduce(DigestTally.merge, (DigestTally.create(head, digest) for digest in digests)))
    assert advance_checks(head, tally, 21).is_disputed is expected


@pytest.mark.parametrize(
    ("holder_count", "error_ratios", "expected"),
    [
        (11, [2.0] * 11, False),
        (12, [2.0] * 8 + [0.9] * 4, True),
        (12, [2.0] * 7 + [0.9] * 5, False),
        (12, [1.01] * 12, False),
        (60, [2.0] * 29, False),
        (12_000, [2.0] * 100, True),
    ],
)
def test_revert_needs_enough_voters_and_two_thirds_harmed(holder_count, error_ratios, expected):
    assert is_revert_due(create_head(holder_count), create_votes(error_ratios)) is expected


@pytest.mark.parametrize(("error_ratios", "expected_index"), [([0.9, 1.01], 20), ([1.01, 1.01], 16), ([2.0, 2.0], 16)])
def test_point_is_approved_if_at_most_half_are_worse(error_ratios, expected_index):
    assert advance_checks(create_head(2), Tally(votes=create_votes(error_ratios)), 21).good_index == expected_index


@pytest.mark.parametrize(("point_index", "expected_index"), [(20, 16), (40, 40)])
def test_old_approved_point_on_which_nobody_can_vote_is_replaced(point_index, expected_index):
    checks = EntryChecks(point_index=point_index, good_index=16)
    head = Entry.create(EntryFields(index=point_index + 1, checks=checks, progress=Progress(step_count=20)))

    assert advance_checks(head, Tally(), 21).good_index == expected_index


def test_large_holder_that_gains_more_than_the_small_ones_forget_prevents_a_revert():
    votes = create_votes([1.3] * 13)
    assert is_revert_due(create_head(14), votes)
    assert not is_revert_due(create_head(14), votes.merge(VoteTally.create(20, 0.5, 400)))


def test_retraining_that_lowers_no_step_count_forgets_the_dropped_points():
    checks = advance_checks(create_head(12), Tally(), 21, is_retraining=True)

    assert (checks.point_index, checks.good_index) == (0, 0)


def test_restarted_schedule_has_no_approved_point():
    assert advance_checks(create_head(12), Tally(votes=create_votes([2.0] * 12)), 1).good_index == 0


def test_stored_points_are_bounded_and_keep_the_approved_one():
    points, records = (), {}
    for index in range(4, 800, 4):
        stored, points = points, add_point(points, RestorePoint((1, 2, index), index, b"weights"), good_index=40)
        records = {key: value for key, value in (records | encode_point_changes("a", points, stored)).items() if value}
    assert decode_points("a", records) == points
    assert len(points) == CHECKS.max_point_count
    assert {40, 796} <= {point.entry_index for point in points}


def test_oldest_point_is_never_thinned():
    points = ()
    for index in range(4, 2000, 4):
        points = add_point(points, RestorePoint((1, 2, index), index, b"weights"), good_index=index - 4)

    assert points[0].entry_index == 4
