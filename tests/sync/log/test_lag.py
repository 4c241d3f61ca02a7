from math import inf

import numpy as np
import pytest

from sheafmesh.sync import plan
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryFields
from sheafmesh.sync.log.lag import LagMeter, compute_fleet_lag
from sheafmesh.sync.log.messages import SubtreeStatistics
from sheafmesh.sync.log.state import FloodPosition
from tests.sync.log.support import UNLIMITED_SAMPLE_COUNT, create_line, cut_link, is_agreed, run_round


def create_entry(index, term=1):
    return Entry.create(EntryFields(index=index, term=term))


def measure_lag(head_indices, tip, stalled_index=inf):
    """Return the lag of a holder whose chain starts at `tip` and reaches each head up to `stalled_index`."""
    meter = LagMeter()
    for head in map(create_entry, head_indices):
        meter.record_position(FloodPosition(head, arrival_time=head.index), tip)
        tip = head if head.index <= stalled_index else tip
    return meter.mean_lag


def measure_served_movement(simulation, round_number):
    """Return how far the camera weights of node 0 move in the round after `round_number`."""
    weights = []
    for number in (round_number, round_number + 1):
        run_round(simulation, number)
        weights.append(simulation.hosts[0].node.served.model.encoders["camera"])
    return np.linalg.norm(weights[1] - weights[0])


def test_lag_counts_only_gaps_of_more_than_two_entries():
    lags = [measure_lag(range(1, 42, stride), GENESIS) for stride in (3, 4, 10)]
    assert 0 == lags[0] < lags[1] < lags[2]


def test_holder_that_receives_every_head_but_cannot_catch_up_lags():
    assert measure_lag(range(1, 20), GENESIS, stalled_index=10) > 0


@pytest.mark.parametrize("tip", [GENESIS, create_entry(5), create_entry(5, term=2)], ids=["wipe", "restart", "fork"])
def test_catch_up_after_a_single_fault_is_not_lag(tip):
    assert measure_lag(range(20, 30), tip, stalled_index=0) == 0


def test_replay_after_a_lost_fork_is_not_lag():
    meter = LagMeter()
    heads = [*map(create_entry, (4, 5)), create_entry(6, term=2), *map(create_entry, (20, 21, 22))]
    tips = [create_entry(3), *heads[:3], *map(create_entry, (10, 15))]
    for head, tip in zip(heads, tips, strict=True):
        meter.record_position(FloodPosition(head, arrival_time=head.index), tip)
    assert meter.mean_lag == 0


def test_fleet_lag_is_a_mean_over_all_holders_whose_peak_decays_to_zero():
    mean_lag = compute_fleet_lag(EntryFields(mean_holder_count=20), SubtreeStatistics(holder_count=2, lag_sum=5000))
    assert mean_lag == 500
    lags = []
    for _ in range(300):
        mean_lag = compute_fleet_lag(EntryFields(mean_lag=mean_lag), SubtreeStatistics(holder_count=10))
        lags.append(mean_lag)
    assert lags[20] > 300
    assert lags[-1] == 0


def test_recurring_outages_shorten_the_steps_of_a_long_log(monkeypatch):
    monkeypatch.setattr(plan, "PARAMETERS", plan.PlanParameters(converged_averaging_rate=0))
    stable, flapping = (
        create_line(["camera", "radar", "camera"], sample_count=UNLIMITED_SAMPLE_COUNT) for _ in range(2)
    )
    for start_round in range(10, 58, 12):
        run_round(flapping, start_round)
        cut_link(flapping, 1, 2)
        run_round(flapping, start_round + 8)
        flapping.blocked_links.clear()
    assert measure_served_movement(flapping, 100) < 0.6 * measure_served_movement(stable, 100)
    assert is_agreed(flapping)
