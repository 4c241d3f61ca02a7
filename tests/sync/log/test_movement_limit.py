"""The sequencer's limit on unconfirmed movement, with scripted surveys. test_agreement_under_loss.py trains."""

import math
import random
from functools import reduce
from itertools import pairwise

import msgspec
import pytest
from msgspec.structs import replace

from sheafmesh.sync.log.entry import GENESIS, Entry, EntryChecks, EntryFields
from sheafmesh.sync.log.messages import MovementReport, SubtreeStatistics
from sheafmesh.sync.log.movement import MovementLimiter, count_unlimited_entries, create_report
from sheafmesh.sync.log.parameters import CATCH_UP, MOVEMENT
from sheafmesh.sync.log.ranges import find_survey_violation
from sheafmesh.sync.plan import compute_step_plan, is_converged, limit_averaging_rate
from sheafmesh.sync.progress import FRESHNESS_UNITS, UNITS, Progress

THRESHOLD = 0.05
GAP = 2.0
TIMEOUT = MOVEMENT.holder_timeout_entry_count
STREAM_PROGRESS = Progress(100, 20 * UNITS, scaled_mean_weight=40 * UNITS, scaled_freshness=FRESHNESS_UNITS // 2)
STATIC_PROGRESS = replace(STREAM_PROGRESS, step_count=20, scaled_freshness=0)


class ScriptedFleet:
    """A log whose unlimited entries would each move the outputs by 0.4. `totals` has the movement up to each entry."""

    def __init__(self, holder_count):
        self.limiter, self.head = MovementLimiter(THRESHOLD), Entry.create(EntryFields(index=20, snapshot_index=20))
        self.served = {f"n-{index}": self.head for index in range(holder_count)}
        self.totals = {self.head.index: 0.0}
        self.old_holder_count = 0
        self.append_entries(3)

    def take_survey(self, silent_ids=(), stalled_ids=(), needs_snapshot=False):
        """Holders in `stalled_ids` report, but do not apply the head."""
        present_ids = [node_id for node_id in self.served if node_id not in silent_ids]
        self.served |= {node_id: self.head for node_id in present_ids if node_id not in stalled_ids}
        reports = (create_report(node_id, self.head, self.served[node_id], GAP) for node_id in present_ids)
        survey = SubtreeStatistics(len(present_ids) + self.old_holder_count, needs_snapshot=needs_snapshot)
        survey = replace(survey, movement=reduce(MovementReport.merge, reports))
        self.limiter.record_survey(self.head, survey)
        return survey

    def defer_snapshot(self, **arguments):
        self.take_survey(**arguments)
        return self.limiter.defer_snapshot(self.head)

    def append_entries(self, count, silent_ids=(), stalled_ids=(), progress=STREAM_PROGRESS, **fields):
        """Return the movement of the new entries."""
        start_total = self.totals[self.head.index]
        for _ in range(count):
            fields["holder_count"] = self.take_survey(silent_ids, stalled_ids).holder_count
            step = {
                "index": self.head.index + 1,
                "progress": progress,
                "factor": b"step",
                "silence_counts": None,
                "withheld_rate": 0.0,
            }
            entry = Entry.create(replace(self.head.fields, **step | fields))
            self.head = Entry.decode(self.limiter.limit_entry(entry, 1.0, lambda: b"zero").data)
            rate = compute_step_plan(self.head.fields.progress).averaging_rate if self.head.fields.factor else 0.0
            self.totals[self.head.index] = self.totals[self.head.index - 1] + GAP * rate
        return self.totals[self.head.index] - start_total

    def get_distance(self, node_id):
        return self.totals[self.head.index] - self.totals[self.served[node_id].index]


def test_each_entry_moves_less_than_the_threshold_while_all_holders_confirm():
    fleet = ScriptedFleet(3)
    assert all(THRESHOLD / 2 < fleet.append_entries(1) < THRESHOLD for _ in range(10))


def test_lone_holder_is_not_limited():
    assert ScriptedFleet(1).append_entries(1) == pytest.approx(GAP * compute_step_plan(STREAM_PROGRESS).averaging_rate)


@pytest.mark.parametrize(("holder_count", "silent_count"), [(2, 1), (12, 1), (16, 1), (31, 1), (100, 30), (1000, 300)])
def test_silent_holders_stay_within_the_threshold_until_the_timeout(holder_count, silent_count):
    fleet, silent_ids = ScriptedFleet(holder_count), {f"n-{index}" for index in range(silent_count)}
    fleet.append_entries(TIMEOUT - 1, silent_ids)
    assert fleet.get_distance("n-0") < THRESHOLD
    assert fleet.append_entries(10, silent_ids, mean_holder_count=holder_count) > 5 * THRESHOLD


def test_average_of_a_young_log_makes_up_for_its_wait_for_a_dead_holder():
    steps = [replace(STREAM_PROGRESS, step_count=count, scaled_freshness=0) for count in range(16, 116)]
    movements = [
        sum(fleet.append_entries(1, silent_ids, progress=progress) for progress in steps)
        for fleet, silent_ids in ((ScriptedFleet(4), ()), (ScriptedFleet(4), {"n-0"}))
    ]
    assert movements[1] > 0.9 * movements[0]


def create_waiting_fleet():
    """Return a fleet without fresh labels whose average has waited 20 entries for n-0."""
    fleet = ScriptedFleet(4)
    fleet.append_entries(20, {"n-0"}, progress=STATIC_PROGRESS)
    return fleet


def test_withheld_movement_follows_within_the_threshold_without_steps_and_under_new_sequencers():
    fleet, movements = create_waiting_fleet(), []
    for _ in range(20):
        fleet.limiter = MovementLimiter(THRESHOLD)
        movements += [fleet.append_entries(1, progress=STATIC_PROGRESS, factor=b"") for _ in range(5)]
    assert max(movements) < THRESHOLD
    assert sum(movements) > 20 * THRESHOLD
    assert (fleet.head.fields.factor, fleet.head.fields.withheld_rate) == (b"", 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-limit-delays-label-streams.md")
def test_average_makes_up_for_all_of_its_wait_in_a_label_stream():
    fleet = ScriptedFleet(4)
    movements = [fleet.append_entries(1, {"n-0"}) for _ in range(20)]
    movements += [fleet.append_entries(1, progress=STATIC_PROGRESS, factor=b"") for _ in range(200)]
    assert math.prod(1 - movement / GAP for movement in movements) < 0.1


def test_last_holder_applies_the_withheld_movement_at_once():
    fleet = ScriptedFleet(2)
    assert fleet.append_entries(TIMEOUT + 1, {"n-0"}, progress=STATIC_PROGRESS, factor=b"") > 2 * THRESHOLD
    assert not fleet.head.fields.withheld_rate


def test_periodic_snapshot_waits_for_the_withheld_movement():
    fleet = create_waiting_fleet()
    fleet.append_entries(1, progress=STATIC_PROGRESS, factor=b"")
    assert fleet.defer_snapshot()
    assert fleet.append_entries(1, progress=STATIC_PROGRESS, factor=b"") > THRESHOLD / 2


def test_schedule_repeats_the_steps_that_a_snapshot_discards():
    fleet = create_waiting_fleet()
    fleet.append_entries(1, {"n-0"}, progress=STATIC_PROGRESS, snapshot_index=fleet.head.index + 1)
    assert fleet.head.fields.progress.step_count < 0.7 * STATIC_PROGRESS.step_count
    assert not fleet.head.fields.withheld_rate


def test_schedule_repeats_discarded_steps_while_labels_are_slightly_fresh():
    fleet, progress = create_waiting_fleet(), replace(STATIC_PROGRESS, scaled_freshness=FRESHNESS_UNITS // 20)
    fleet.append_entries(1, {"n-0"}, progress=progress, snapshot_index=fleet.head.index + 1)
    assert fleet.head.fields.progress.step_count < 0.7 * progress.step_count
    assert fleet.head.fields.withheld_rate > 0.5


def test_withheld_rate_does_not_rely_on_the_zero_gap_after_a_snapshot(monkeypatch):
    fleet = ScriptedFleet(4)
    fleet.append_entries(10)
    fleet.append_entries(1, snapshot_index=fleet.head.index + 1)
    monkeypatch.setitem(globals(), "GAP", 0.0)
    progress = replace(STREAM_PROGRESS, scaled_freshness=FRESHNESS_UNITS // 10)
    fleet.append_entries(1, progress=progress)
    assert fleet.head.fields.withheld_rate > 0.5
    assert compute_step_plan(fleet.head.fields.progress).averaging_rate <= compute_step_plan(progress).averaging_rate


def test_holder_that_reports_but_never_catches_up_stops_the_average_once():
    fleet = ScriptedFleet(3)
    fleet.append_entries(MOVEMENT.max_unconfirmed_entry_count, stalled_ids={"n-0"})
    assert fleet.get_distance("n-0") < THRESHOLD
    assert fleet.append_entries(100, stalled_ids={"n-0"}) > 50 * THRESHOLD


def test_new_sequencers_leave_the_budget_to_the_other_branch_without_extending_the_timeout():
    fleet, movements = ScriptedFleet(4), []
    for _ in range(TIMEOUT // 2 + 2):
        fleet.limiter = MovementLimiter(THRESHOLD)
        movements.append(fleet.append_entries(2, {"n-0"}))
    assert not any(movements[: TIMEOUT // 2 - 1])
    assert movements[-1] > THRESHOLD


def test_successor_moves_the_average_once_all_holders_have_confirmed():
    fleet = ScriptedFleet(100)
    fleet.limiter = MovementLimiter(THRESHOLD)
    assert fleet.append_entries(1) > THRESHOLD / 2


@pytest.mark.parametrize("holder_count", [100, 1000])
def test_fleet_that_always_has_dead_holders_keeps_half_of_its_speed(holder_count):
    """The holders die at 20% per hour, in rounds of 10 seconds, and none returns."""
    fleet, generator, dead_ids, movement = ScriptedFleet(holder_count), random.Random(0), {"n-0"}, 0.0
    for _ in range(300):
        dead_ids |= {node_id for node_id in fleet.served if generator.random() < 1 / 1800}
        movement += fleet.append_entries(1, dead_ids)
    assert movement > 0.5 * 300 * MOVEMENT.budget_fraction * THRESHOLD


@pytest.mark.parametrize("fields", [{"unlimited_count": 1}, {"checks": EntryChecks(restored_index=4)}])
def test_holder_that_lacks_an_unlimited_entry_does_not_stop_the_average(fields):
    fleet = ScriptedFleet(3)
    assert fleet.append_entries(1, {"n-0"}, **fields) > 5 * THRESHOLD
    assert fleet.append_entries(4, {"n-0"}, unlimited_count=0, checks=EntryChecks()) > 2 * THRESHOLD


@pytest.mark.parametrize("unlimited_count", [1, 8])
def test_holder_that_falls_silent_with_the_last_unlimited_entry_stays_within_the_threshold(unlimited_count):
    fleet = ScriptedFleet(3)
    for count in range(unlimited_count, 0, -1):
        fleet.append_entries(1, unlimited_count=count)
    fleet.served["n-0"] = fleet.head
    fleet.append_entries(TIMEOUT - 1, {"n-0"}, unlimited_count=0)
    assert 0 < fleet.get_distance("n-0") < THRESHOLD


def test_periodic_snapshot_waits_until_all_holders_have_confirmed():
    fleet = ScriptedFleet(3)
    assert fleet.defer_snapshot(silent_ids={"n-0"})
    assert fleet.defer_snapshot(stalled_ids={"n-0"})
    assert not fleet.defer_snapshot()
    fleet.append_entries(CATCH_UP.max_snapshot_interval + TIMEOUT - 4)
    assert not fleet.defer_snapshot(silent_ids={"n-0"})


def test_requested_snapshot_waits_only_if_all_reporting_holders_agree():
    fleet = ScriptedFleet(3)
    fleet.append_entries(12, {"n-0"})
    assert fleet.defer_snapshot(stalled_ids={"n-0"}, needs_snapshot=True)
    fleet.served["wiped"] = GENESIS
    assert not fleet.defer_snapshot(stalled_ids={"n-0", "wiped"}, needs_snapshot=True)


def test_requested_snapshot_waits_for_a_holder_whose_survey_has_not_arrived_yet():
    fleet = ScriptedFleet(3)
    fleet.append_entries(9, {"n-0"})
    assert fleet.defer_snapshot(silent_ids={"n-0"}, needs_snapshot=True)
    fleet.served["wiped"] = GENESIS
    assert not fleet.defer_snapshot(silent_ids={"n-0"}, stalled_ids={"wiped"}, needs_snapshot=True)


@pytest.mark.parametrize(("old_holder_count", "is_fine_expected"), [(0, True), (1, False)])
def test_snapshot_is_fine_unless_a_recent_survey_had_a_holder_without_a_report(old_holder_count, is_fine_expected):
    fleet = ScriptedFleet(3)
    fleet.append_entries(30)
    fleet.old_holder_count = old_holder_count
    fleet.append_entries(1)
    fleet.old_holder_count = 0
    fleet.append_entries(10)
    fleet.append_entries(1, snapshot_index=fleet.head.index + 1)
    assert fleet.head.fields.is_snapshot_fine == is_fine_expected


def test_only_a_new_log_a_retraining_and_a_large_restart_are_unlimited():
    parent = EntryFields(index=100, progress=STREAM_PROGRESS)
    changes = [{"step_count": 101}, {"step_count": 9}, {"step_count": 6}, {"retraining_round": 100}]
    counts = [count_unlimited_entries(parent, replace(STREAM_PROGRESS, **change)) for change in changes]
    assert counts == [0, 0, MOVEMENT.restart_entry_count, MOVEMENT.unlimited_entry_count]
    counts = [count_unlimited_entries(GENESIS.fields, Progress())]
    while counts[-1]:
        parent = EntryFields(index=len(counts), unlimited_count=counts[-1])
        counts.append(count_unlimited_entries(parent, Progress(step_count=len(counts))))
    assert counts[0] == MOVEMENT.unlimited_entry_count
    assert all(old == new + 1 for old, new in pairwise(counts))


@pytest.mark.parametrize("entry_capacity", [0.1, 1.0])
def test_limited_rate_is_exact_and_is_no_convergence(entry_capacity):
    for rate in (0.0, 0.00123):
        progress = limit_averaging_rate(replace(STREAM_PROGRESS, step_count=20, scaled_freshness=0), rate)
        progress = msgspec.msgpack.decode(msgspec.msgpack.encode(progress), type=Progress)
        assert compute_step_plan(progress, entry_capacity=entry_capacity).averaging_rate == rate
        assert not is_converged(progress, entry_capacity)


def test_report_has_a_bounded_size_and_only_a_coarse_gap():
    assert len(msgspec.msgpack.encode(ScriptedFleet(1000).take_survey().movement)) < 210
    reports = [create_report("n-0", GENESIS, GENESIS, gap) for gap in (0.95, 1.05, 1e30)]
    assert reports[0] == reports[1] != reports[2]
    assert not find_survey_violation(SubtreeStatistics(1, movement=reports[2]))
    assert "gap_level_sum" in find_survey_violation(SubtreeStatistics(1, movement=MovementReport({}, 1, 1, 1000)))


def test_snapshot_for_a_congested_relay_does_not_wait():
    fleet = ScriptedFleet(8)
    fleet.append_entries(12, {"n-0"})
    assert fleet.defer_snapshot(stalled_ids={"n-0"}, needs_snapshot=True)
    assert not fleet.limiter.defer_snapshot(fleet.head, is_congested=True)


@pytest.mark.parametrize("has_handovers", [False, True])
def test_city_with_late_confirmations_moves_by_a_constant_share_of_the_budget(has_handovers):
    """Each holder's survey arrives for one entry in six, as from the far side of 12,000 nodes."""
    fleet, movements = ScriptedFleet(3000), []
    fleet.append_entries(1, mean_holder_count=3000)
    for turn in range(18):
        if has_handovers and turn % 6 == 0:
            fleet.limiter = MovementLimiter(THRESHOLD)
        movements.append(fleet.append_entries(1, {f"n-{index}" for index in range(3000) if index % 6 != turn % 6}))

    assert min(movements) > THRESHOLD / 3
    assert max(map(sum, pairwise(movements))) < THRESHOLD
    assert not fleet.defer_snapshot(silent_ids={f"n-{index}" for index in range(2000)})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-city-stops-learning.md")
def test_silent_holders_of_a_city_stay_within_the_threshold():
    fleet = ScriptedFleet(3000)
    fleet.append_entries(8, {f"n-{index}" for index in range(900)}, mean_holder_count=3000)
    assert fleet.get_distance("n-0") < THRESHOLD
