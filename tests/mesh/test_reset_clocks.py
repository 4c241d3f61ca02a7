"""A node without a battery-backed clock boots near a node with a fast clock."""

import pytest

from tests.mesh.network import Network

CLOCK_ERRORS_SECONDS = {"reset": -1e6, "fast": 1000, "correct": 0}


def start_line(network, line, boot_order, interval_rounds):
    for node_id in boot_order:
        network.run_rounds(interval_rounds)
        network.clock_error_seconds = CLOCK_ERRORS_SECONDS[node_id]
        network.start_node(node_id, [peer for peer in line if abs(line.index(peer) - line.index(node_id)) == 1])


def measure_max_error_rounds(network):
    clocks = [node._clock for node in network.nodes.values()]
    if not all(clock.is_confirmed for clock in clocks):
        pytest.fail("a clock is unconfirmed")
    return max(abs(clock.get_time(network.now) - network.now) for clock in clocks)


@pytest.mark.parametrize(("delays", "expected_error_rounds"), [([0.2], 0), ([], 1000)], ids=["slower link", "cut off"])
def test_reset_clock_spreads_a_fast_time_only_if_neither_hears_the_running_fleet(delays, expected_error_rounds):
    network = Network()
    network.start_node("a", "b")
    network.start_node("b", ["a", "fast"])
    network.path_delays = {("b", "fast:1"): delays, ("fast", "b:1"): delays}
    start_line(network, ("b", "fast", "reset"), ("reset", "fast"), 5)
    network.run_rounds(5)
    network.path_delays = {}
    network.run_rounds(3)
    assert measure_max_error_rounds(network) == pytest.approx(expected_error_rounds, abs=1)


@pytest.mark.parametrize("line", [("reset", "fast", "correct"), ("fast", "reset", "correct")], ids="-".join)
@pytest.mark.parametrize(
    ("boot_order", "interval_rounds"), [(("reset", "fast", "correct"), 0.7), (("correct", "reset", "fast"), 2)]
)
def test_earlier_wall_clock_wins_among_three_booting_nodes(line, boot_order, interval_rounds):
    network = Network()
    start_line(network, line, boot_order, interval_rounds)
    network.run_rounds(5)
    assert measure_max_error_rounds(network) < 1


def test_earlier_wall_clock_wins_although_its_node_stops_during_the_conflict():
    network = Network()
    start_line(network, ("reset", "fast", "correct"), ("reset", "correct", "fast"), 2)
    network.run_rounds(2.5)
    del network.nodes["correct"]
    network.run_rounds(2.5)
    assert measure_max_error_rounds(network) < 1


def test_reset_clock_takes_its_only_neighbours_time_within_four_rounds_of_that_boot():
    network = Network()
    start_line(network, ("reset", "correct"), ("reset", "correct"), 5)
    network.run_rounds(4)
    assert measure_max_error_rounds(network) < 1
