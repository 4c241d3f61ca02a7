"""Neighbours that boot with the same fast wall clock."""

import pytest

from tests.mesh.network import Network

CLOCK_ERROR_SECONDS = 1000


def run_fast_pair(network, leaf_ids=""):
    """Start `c` and `d` behind `b`, which runs with `a`. Return how far `a`'s mesh time then leads the true time."""
    network.start_node("a", "b" + leaf_ids)
    for leaf_id in leaf_ids:
        network.start_node(leaf_id, "a")
    network.start_node("b", "ac")
    network.run_rounds(3)
    network.clock_error_seconds = CLOCK_ERROR_SECONDS
    network.start_node("c", "bd")
    network.start_node("d", "c")
    network.run_rounds(5)
    network.blocked_pairs = set()
    network.run_rounds(3)
    statuses = [node.get_status(network.now) for node in network.nodes.values()]
    if not all(status.is_clock_confirmed and all(link.is_up for link in status.links) for status in statuses):
        pytest.fail("a clock is unconfirmed or a link is down")
    return network.nodes["a"]._clock.get_time(network.now) - network.now


def test_fast_pair_takes_the_time_of_a_running_fleet_behind_a_slower_link():
    network = Network()
    network.path_delays = {("b", "c:1"): [0.2], ("c", "b:1"): [0.2]}
    assert run_fast_pair(network) < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/fast-clocks-move-round.md")
def test_fast_pair_that_boots_cut_off_does_not_move_the_time_of_a_larger_fleet():
    network = Network()
    network.blocked_pairs = {frozenset("bc")}
    assert run_fast_pair(network, leaf_ids="efg") < 1


def test_fleet_steps_to_the_time_of_a_fast_pair_that_booted_cut_off():
    """All four nodes would have the same inputs if the clocks of `a` and `b` were slow, and the pair's right."""
    network = Network()
    network.blocked_pairs = {frozenset("bc")}
    run_fast_pair(network)
    for node in network.nodes.values():
        assert node._clock.get_time(network.now) - network.now == pytest.approx(CLOCK_ERROR_SECONDS, abs=1)


def test_fast_clock_that_restarts_during_the_conflict_does_not_move_its_neighbour():
    network = Network()
    network.start_node("leaf", ["hub"])
    network.run_rounds(5)
    network.clock_error_seconds = CLOCK_ERROR_SECONDS
    for round_count in (2.9, 8):
        network.start_node("hub", ["leaf"])
        network.run_rounds(round_count)
    assert network.nodes["leaf"].get_status(network.now).is_clock_confirmed
    assert network.nodes["leaf"]._clock.get_time(network.now) - network.now < 1


def test_fast_clock_that_hears_nothing_during_the_conflict_does_not_win():
    network = Network()
    network.start_node("leaf", ["hub"])
    network.run_rounds(5)
    network.clock_error_seconds = CLOCK_ERROR_SECONDS + 0.2
    network.start_node("hub", ["leaf"])
    for path_delays, round_count in (({}, 2), ({("leaf", network.addresses["hub"]): []}, 8), ({}, 8)):
        network.path_delays = path_delays
        network.run_rounds(round_count)
    assert network.nodes["leaf"].get_status(network.now).is_clock_confirmed
    assert network.nodes["leaf"]._clock.get_time(network.now) - network.now < 1


def test_outage_during_the_conflict_does_not_let_a_fast_clock_win():
    network = Network()
    network.start_node("leaf", ["hub"])
    network.run_rounds(5)
    network.clock_error_seconds = CLOCK_ERROR_SECONDS + 0.2
    network.start_node("hub", ["leaf"])
    for blocked_pairs, round_count in ((set(), 2), ({frozenset(("hub", "leaf"))}, 5), (set(), 8)):
        network.blocked_pairs = blocked_pairs
        network.run_rounds(round_count)
    assert network.nodes["leaf"].get_status(network.now).is_clock_confirmed
    assert network.nodes["leaf"]._clock.get_time(network.now) - network.now < 1
