from dataclasses import replace

import msgspec
import numpy as np
import pytest

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.freshness import PARAMETERS, FreshnessTracker

UPDATE = EncoderUpdate(np.zeros(1, np.float32), 100, sample_fingerprint=7)
QUIET_UPDATE_COUNT = 120
CHANGE_SUM = pytest.approx(PARAMETERS.change_freshness * PARAMETERS.decay_update_count, rel=0.02)


def record_updates(tracker, update, update_count=QUIET_UPDATE_COUNT):
    return [tracker.record_update(update) for _ in range(update_count)]


def create_quiet_tracker(update=UPDATE):
    tracker = FreshnessTracker("radar", {})
    assert record_updates(tracker, update)[-1] == 0
    return tracker


@pytest.mark.parametrize("change", [{"label_count": 110}, {"sample_fingerprint": 8}, {"withdrawn_count": 1}])
def test_labels_are_fresh_for_a_limited_time_in_a_new_log_and_after_a_change(change):
    tracker = FreshnessTracker("radar", {})
    assert sum(record_updates(tracker, UPDATE)) == CHANGE_SUM
    assert sum(record_updates(tracker, replace(UPDATE, reliability=0.5))) == 0
    assert sum(record_updates(tracker, replace(UPDATE, **change))) == CHANGE_SUM


@pytest.mark.parametrize("novelty", [0.05, 0.3, 1.0])
def test_freshness_sums_in_proportion_to_the_novelty_and_then_ends(novelty):
    tracker, update = create_quiet_tracker(), replace(UPDATE, label_count=110)

    values = [tracker.record_update(replace(update, novelty=novelty)), *record_updates(tracker, update)]

    assert sum(values) == pytest.approx(novelty * PARAMETERS.decay_update_count, rel=0.02)
    assert values[-1] == 0


@pytest.mark.parametrize(("novelty", "expected_freshness"), [(0.0002, 0.0032), (0.01, 0.16), (0.5, 1.0)])
def test_stream_keeps_a_freshness_of_at_most_one(novelty, expected_freshness):
    values = record_updates(create_quiet_tracker(), replace(UPDATE, novelty=novelty))

    assert values[-1] == pytest.approx(expected_freshness, rel=0.01)


def test_labels_are_fresh_again_after_a_lost_fork():
    tracker = create_quiet_tracker()

    assert tracker.record_update(UPDATE, has_lost_fork=True) + sum(record_updates(tracker, UPDATE)) == CHANGE_SUM


def test_labels_that_the_log_has_not_learned_are_wholly_fresh():
    assert create_quiet_tracker().record_update(UPDATE, is_new=True) == 1


def test_labels_are_fresh_again_once_they_get_their_weight():
    assert sum(record_updates(create_quiet_tracker(replace(UPDATE, reliability=0.05)), UPDATE)) == CHANGE_SUM


def test_labels_are_fresh_again_after_a_restart_while_their_weight_rises():
    tracker = create_quiet_tracker(replace(UPDATE, reliability=0.05))
    assert not any(tracker.record_update(replace(UPDATE, reliability=value)) for value in (0.23, 0.47))

    restarted = FreshnessTracker("radar", tracker.take_records())

    values = [restarted.record_update(replace(UPDATE, reliability=value)) for value in (0.47, 0.63, 0.81)]
    assert [value > 0 for value in values] == [False, True, True]


def test_restart_leaves_unchanged_labels_as_fresh_as_they_were():
    tracker = FreshnessTracker("radar", {})
    record_updates(tracker, UPDATE, 5)

    restarted = FreshnessTracker("radar", tracker.take_records())
    assert record_updates(restarted, UPDATE) == record_updates(tracker, UPDATE)
    assert sum(record_updates(FreshnessTracker("radar", restarted.take_records()), UPDATE)) == 0


@pytest.mark.parametrize("reliabilities", [(), (1.0,)])
@pytest.mark.parametrize("remaining_update_count", [0, 1, 32])
def test_record_of_an_earlier_release_is_at_most_a_change(remaining_update_count, reliabilities):
    record = msgspec.msgpack.encode(((100, 7, 0), remaining_update_count, *reliabilities))

    freshness = FreshnessTracker("radar", {"radar/freshness": record}).record_update(UPDATE)

    assert (freshness > 0) == (remaining_update_count > 0)
    assert freshness < PARAMETERS.change_freshness


@pytest.mark.parametrize("update_step_count", [1, 2, 3])
def test_late_holder_reports_the_freshness_of_a_timely_one(update_step_count):
    tracker, update = create_quiet_tracker(), replace(UPDATE, novelty=0.01 * update_step_count)

    values = [tracker.record_update(update, step_count=count) for count in range(0, 120, update_step_count)]

    assert values[-1] == pytest.approx(0.16, rel=0.1)


def test_labels_stay_fresh_through_an_absence_and_a_restart_of_the_schedule():
    tracker = create_quiet_tracker()
    tracker.record_update(UPDATE, is_new=True, step_count=10)

    assert 1 > tracker.record_update(UPDATE, step_count=1_000) > tracker.record_update(UPDATE, step_count=5) > 0.7
