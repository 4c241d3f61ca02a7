import pytest

from sheafmesh.mesh.clock import MeshClock

HOUR_ROUNDS = 360


def create_clock(wall_time, durable_round=None):
    return MeshClock(10.0, wall_time, durable_round, now=0.0)


def test_agreeing_wall_clocks_confirm_each_other():
    clock = create_clock(500.0)
    clock.observe_peer_time(500.2, is_peer_confirmed=False, is_current=False, now=0.0)
    assert clock.is_confirmed
    assert clock.get_time(10.0) == pytest.approx(501.2)


@pytest.mark.parametrize("error_rounds", [HOUR_ROUNDS, -HOUR_ROUNDS, 3, -3])
def test_wrong_wall_clock_adopts_a_confirmed_neighbour(error_rounds):
    clock = create_clock(500.0 + error_rounds)
    clock.observe_peer_time(500.0, is_peer_confirmed=True, is_current=True, now=0.0)
    assert (clock.is_confirmed, clock.get_time(0.0)) == (True, 500.0)


def test_confirmed_clock_ignores_an_unconfirmed_one_and_never_goes_back():
    clock = create_clock(500.0)
    clock.observe_peer_time(500.0, is_peer_confirmed=True, is_current=True, now=0.0)
    clock.observe_peer_time(500.0 + HOUR_ROUNDS, is_peer_confirmed=False, is_current=True, now=0.0)
    clock.observe_peer_time(500.0 - HOUR_ROUNDS, is_peer_confirmed=True, is_current=True, now=0.0)
    assert clock.get_time(0.0) == 500.0


def test_two_equally_wrong_clocks_do_not_outvote_a_confirmed_neighbour():
    clock = create_clock(510.0)
    clock.observe_peer_time(500.0, is_peer_confirmed=True, is_current=False, now=0.0)
    clock.observe_peer_time(510.0, is_peer_confirmed=False, is_current=True, now=0.0)
    assert not clock.is_confirmed


def test_replayed_datagram_does_not_set_a_booting_clock_back():
    clock = create_clock(500.0)
    clock.observe_peer_time(488.0, is_peer_confirmed=True, is_current=False, now=0.0)
    assert (clock.is_confirmed, clock.get_time(0.0)) == (False, 500.0)


def test_clock_starts_no_earlier_than_the_durable_round_and_reports_within_a_round():
    clock = create_clock(500.0 - HOUR_ROUNDS, durable_round=499)
    assert clock.get_time(0.0) == 499
    assert 0 < clock.reportable_at < 10
    assert create_clock(500.0, durable_round=499).reportable_at < 0


def test_empty_node_waits_for_an_epoch_that_is_near_and_takes_a_distant_one_for_a_wrong_clock():
    assert create_clock(-30.0).get_time(0.0) == -30
    assert create_clock(-HOUR_ROUNDS).get_time(0.0) == 0


@pytest.mark.parametrize(
    ("wrong_clock", "durable_round"),
    [((500.0 + HOUR_ROUNDS, 499), 499), ((-HOUR_ROUNDS, None), 499), ((500.0 + HOUR_ROUNDS, None), None)],
    ids=["fast", "slow on an empty disk", "fast on an empty disk"],
)
def test_one_wrong_clock_does_not_spread_to_its_only_neighbour(wrong_clock, durable_round):
    clocks = [create_clock(500.0, durable_round), create_clock(*wrong_clock)]
    for now in range(10, 80, 10):
        for receiver, sender in (clocks, clocks[::-1]):
            receiver.observe_peer_time(sender.get_time(now), sender.is_confirmed, is_current=True, now=now)
    assert [(clock.is_confirmed, clock.get_time(80.0)) for clock in clocks] == [(True, pytest.approx(508.0))] * 2


def test_backlog_after_a_pause_does_not_set_the_clock_back():
    clock = create_clock(500.0)
    for peer_time in (502.5, 502.5, 503.5, 504.5):
        clock.observe_peer_time(peer_time, is_peer_confirmed=True, is_current=True, now=120.0)
    assert (clock.is_confirmed, clock.get_time(120.0)) == (False, 512.0)


def test_time_that_a_delay_could_explain_is_adopted_when_it_is_repeated():
    clock = create_clock(503.0)
    for peer_time, now in ((512.0, 120.0), (513.0, 130.0)):
        clock.observe_peer_time(peer_time, is_peer_confirmed=True, is_current=True, now=now)
    assert (clock.is_confirmed, clock.get_time(130.0)) == (True, 513.0)


def test_clock_that_has_passed_the_epoch_does_not_return_to_before_it():
    clock = create_clock(1.0)
    clock.observe_peer_time(-1.5, is_peer_confirmed=True, is_current=True, now=0.0)
    assert (clock.is_confirmed, clock.get_time(0.0)) == (False, 1.0)
