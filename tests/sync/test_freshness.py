from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.freshness import FRESH_UPDATE_COUNT, FreshnessTracker

UPDATE = EncoderUpdate(np.zeros(1, np.float32), 100, sample_fingerprint=7)


def count_fresh_updates(tracker, update):
    return sum(tracker.record_update(update) for _ in range(3 * FRESH_UPDATE_COUNT))


@pytest.mark.parametrize("change", [{"label_count": 110}, {"sample_fingerprint": 8}, {"withdrawn_count": 1}])
def test_labels_are_fresh_for_a_limited_time_in_a_new_log_and_after_a_change(change):
    tracker = FreshnessTracker("radar", {})
    assert count_fresh_updates(tracker, UPDATE) == FRESH_UPDATE_COUNT
    assert count_fresh_updates(tracker, replace(UPDATE, reliability=0.5)) == 0
    assert count_fresh_updates(tracker, replace(UPDATE, **change)) == FRESH_UPDATE_COUNT


def test_labels_are_fresh_again_after_a_lost_fork():
    tracker = FreshnessTracker("radar", {})
    count_fresh_updates(tracker, UPDATE)
    assert tracker.record_update(UPDATE, has_lost_fork=True)
    assert count_fresh_updates(tracker, UPDATE) == FRESH_UPDATE_COUNT - 1


def test_restart_leaves_unchanged_labels_as_fresh_as_they_were():
    tracker = FreshnessTracker("radar", {})
    for _ in range(5):
        tracker.record_update(UPDATE)

    restarted = FreshnessTracker("radar", tracker.take_records())
    assert count_fresh_updates(restarted, UPDATE) == FRESH_UPDATE_COUNT - 5
    assert count_fresh_updates(FreshnessTracker("radar", restarted.take_records()), UPDATE) == 0
