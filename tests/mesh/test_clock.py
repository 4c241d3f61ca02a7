from math import inf

import pytest

from sheafmesh.mesh.clock import ClockState, MeshClock

HOUR_ROUNDS = 360


def create_clock(wall_time, durable_round=None):
    return MeshClock(10.0, wall_time, durable_round, now=0.0)


def test_agreeing_wall_clocks_confirm_each_other():
    clock = create_clock(500.0)
    clock.observe_peer_time(500.2, ClockState.UNCONFIRMED, max_age_rounds=0.1, now=0.0)
    assert clock.is_confirmed
    assert clock.get_time(10.0) == pytest.approx(501.2)


@pytest.mark.parametrize("error_rounds", [HOUR_ROUNDS, -HOUR_ROUNDS, 3, -3])
def test_wrong_wall_clock_adopts_a_confirmed_neighbour(error_rounds):
    clock = create_clock(500.0 + error_rounds)
    clock.observe_peer_time(500.0, ClockState.CONFIRMED, max_age_rounds=0.1, now=0.0)
    assert (clock.is_confirmed, clock.get_time(0.0)) == (True, 500.0)


def test_confirmed_clock_ignores_an_unconfirmed_one_and_never_goes_back():
    clock = create_clock(500.0)
    clock.observe_peer_time(500.0, ClockState.CONFIRMED, max_age_rounds=0.1, now=0.0)
    clock.observe_peer_time(500.0 + HOUR_ROUNDS, ClockState.UNCONFIRMED, max_age_rounds=0.1, now=0.0)
    clock.observe_peer_time(500.0 - HOUR_ROUNDS, ClockState.CONFIRMED, max_age_rounds=0.1, now=0.0)
    assert clock.get_time(0.0) == 500.0


def test_contradicted_lower_bound_confirms_no_equal_one():
    near, far = create_clock(500.0, durable_round=1500), create_clock(500.0, durable_round=1500)
    near.observe_peer_time(500.0, ClockState.CONFIRMED, max_age_rounds=inf, now=0.0)
    far.observe_peer_time(near.get_time(0.0), near.get_announced_state(0.0), max_age_rounds=0.1, now=0.0)
    assert not far.is_confirmed
    far.observe_peer_time(500.0, ClockState.CONFIRMED, max_age_rounds=0.1, now=0.0)
    assert (far.is_confirmed, far.get_time(0.0)) == (True, 500.0)


def test_two_equally_wrong_clocks_do_not_outvote_a_confirmed_neighbour():
    clock = create_clock(510.0)
    clock.observe_peer_time(500.0, ClockState.CONFIRMED, max_age_rounds=inf, now=0.0)
    clock.observe_peer_time(510.0, ClockState.UNCONFIRMED, max_age_rounds=0.1, now=0.0)
    assert not clock.is_confirmed


def test_replayed_datagram_does_not_set_a_booting_clock_back():
    clock = create_clock(500.0)
    clock.observe_peer_time(488.0, ClockState.CONFIRMED, max_age_rounds=inf, now=0.0)
    assert (clock.is_confirmed, clock.get_time(0.0)) == (False, 500.0)


def test_clock_starts_no_earlier_than_the_durable_round_and_has_no_boot_time_until_it_is_confirmed():
    clock = create_clock(500.0 - HOUR_ROUNDS, durable_round=499)
    assert (clock.get_time(0.0), clock.get_boot_time()) == (499, None)
    clock.observe_peer_time(511.0, ClockState.CONFIRMED, max_age_rounds=0.1, now=10.0)
    assert clock.get_boot_time() == 510
    assert create_clock(500.0, durable_round=499).get_boot_time() == 500


def test_empty_node_waits_for_an_epoch_that_is_near_and_takes_a_distant_one_for_a_wrong_clock():
    assert create_clock(-30.0).get_time(0.0) == -30
    assert create_clock(-HOUR_ROUNDS).get_time(0.0) == 0


@pytest.mark.parametrize(
    ("wrong_clock", "durable_round"),
    [
        ((500.0 + HOUR_ROUNDS, 499), 499),
        ((-HOUR_ROUNDS, None), 499),
        ((500.0 + HOUR_ROUNDS, None), None),
        ((-HOUR_ROUNDS, None), None),
        ((-HOUR_ROUNDS, 20), 10),
    ],
    ids=[
        "fast",
        "slow on an empty disk",
        "fast on an empty disk",
        "slow with two empty disks",
        "slow with two old disks",
    ],
)
def test_one_wrong_clock_does_not_spread_to_its_only_neighbour(wrong_clock, durable_round):
    clocks = [create_clock(500.0, durable_round), create_clock(*wrong_clock)]
    exchange_times((clocks, clocks[::-1]), range(10, 80, 10))
    assert [(clock.is_confirmed, clock.get_time(80.0)) for clock in clocks] == [(True, pytest.approx(508.0))] * 2


def exchange_times(pairs, seconds):
    for now in seconds:
        for receiver, sender in pairs:
            receiver.observe_peer_time(sender.get_time(now), sender.get_announced_state(now), 0.1, now)


def test_slow_clock_gives_way_over_a_link_that_is_up_for_four_of_every_six_rounds():
    clocks = [create_clock(500.0, 499), create_clock(100.0, None)]
    exchange_times((clocks, clocks[::-1]), [10 * index for index in range(1, 12) if index % 6 < 4])
    assert [(clock.is_confirmed, clock.get_time(120.0)) for clock in clocks] == [(True, pytest.approx(512.0))] * 2


def test_unconfirmed_lower_bound_does_not_win_before_it_has_heard_the_earlier_clock():
    clocks = [create_clock(500.0, 499), MeshClock(10.0, 500.0, 900, now=0.0, confirmed_round=400)]
    exchange_times([clocks], range(10, 90, 10))
    exchange_times((clocks, clocks[::-1]), range(90, 120, 10))
    assert [(clock.is_confirmed, clock.get_time(120.0)) for clock in clocks] == [(True, pytest.approx(512.0))] * 2


@pytest.mark.parametrize("error_rounds", [0, -6], ids=["correct clock", "clock that is behind by the delay"])
def test_constant_delay_neither_confirms_a_clock_nor_sets_it_back(error_rounds):
    clock = create_clock(500.0 + error_rounds)
    for elapsed_rounds in range(12, 40):
        clock.observe_peer_time(
            494.0 + elapsed_rounds, ClockState.CONFIRMED, max_age_rounds=6.0, now=10.0 * elapsed_rounds
        )
    assert (clock.is_confirmed, clock.get_time(0.0)) == (False, 500.0 + error_rounds)


def test_clock_that_has_passed_the_epoch_does_not_return_to_before_it():
    clock = create_clock(1.0)
    clock.observe_peer_time(-1.5, ClockState.CONFIRMED, max_age_rounds=0.1, now=0.0)
    assert (clock.is_confirmed, clock.get_time(0.0)) == (False, 1.0)
