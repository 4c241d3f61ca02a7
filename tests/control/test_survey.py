import networkx as nx
import pytest

from sheafmesh.control.summary import FleetSummary
from sheafmesh.control.survey import SURVEY
from sheafmesh.mesh.wire import FrameType
from tests.control.network import Network


def ask_nodes(network, node_ids, round_count):
    """Return the summaries, after the nodes have been polled as their HTTP routes poll them."""
    for _ in range(round(10 * round_count)):
        for node_id in node_ids:
            network.members[node_id].survey.request_summary(network.time)
        network.run_rounds(0.1)
    return [network.members[node_id].survey.result.summary for node_id in node_ids]


def test_fleet_that_nobody_asks_sends_nothing():
    network = Network(nx.cycle_graph(5))
    network.run_rounds(3)
    assert not network.sent_bytes


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("loss", [0, 0.15])
def test_each_node_counts_once(seed, loss):
    network = Network(nx.connected_watts_strogatz_graph(40, 4, 0.1, seed=seed), loss, seed)
    (summary,) = ask_nodes(network, ["7"], SURVEY.deadline_rounds + 0.2)
    assert (summary.node_count, summary.releases) == (40, dict.fromkeys(network.members, 1))


@pytest.mark.parametrize("seed", range(4))
def test_summary_of_several_datagrams_crosses_lossy_links_to_both_askers(seed):
    network = Network(nx.path_graph(12), 0.15, seed)
    for member in network.members.values():
        member.summary = FleetSummary(1, releases={network.rng.randbytes(300).hex(): 1})
    network.members["0"].survey.request_summary(0)
    network.run_rounds(0.5)
    expected = {name: 1 for member in network.members.values() for name in member.summary.releases}
    assert [summary.releases for summary in ask_nodes(network, ["0", "3"], 2 * SURVEY.deadline_rounds)] == [
        expected
    ] * 2


@pytest.mark.parametrize("seed", range(10))
def test_links_that_fail_in_one_direction_never_raise_the_count(seed):
    network = Network(nx.connected_watts_strogatz_graph(30, 4, 0.2, seed=seed), 0.2, seed)
    directions = [(sender, receiver) for sender in network.graph for receiver in network.graph[sender]]
    network.members["0"].survey.request_summary(0)
    for _ in range(90):
        network.blocked_directions = set(network.rng.sample(directions, len(directions) // 4))
        network.run_rounds(0.1)
    summary = network.members["0"].survey.result.summary
    assert set(summary.releases.values()) == {1}
    assert summary.node_count == len(summary.releases) > 20


def test_part_takes_another_neighbour_when_its_parent_dies():
    network = Network(nx.Graph([(0, 1), (0, 2), (1, 3), (2, 3), *nx.path_graph(range(3, 20)).edges]))
    network.blocked_directions = {("3", "2")}
    network.members["0"].survey.request_summary(0)
    network.run_rounds(0.3)
    network.blocked_directions = set()
    del network.members["1"]
    (summary,) = ask_nodes(network, ["0"], SURVEY.deadline_rounds + 0.2)
    assert summary.releases.keys() == network.members.keys()


def test_wave_of_a_cut_off_root_does_not_end_the_next_one_early():
    network = Network(nx.path_graph(6))
    survey, network.blocked_directions = network.members["0"].survey, {("1", "0")}
    survey.request_summary(0)
    network.run_rounds(SURVEY.lifetime_rounds + 1)
    assert survey.result.summary.node_count == 1
    network.blocked_directions = {("3", "2")}
    survey.request_summary(network.time)
    network.run_rounds(2)
    assert survey.result.summary.node_count == 1
    network.blocked_directions = set()
    network.run_rounds(SURVEY.deadline_rounds)
    assert survey.result.summary.node_count == 6


def test_later_and_simultaneous_askers_share_one_wave():
    single = Network(graph := nx.path_graph(12))
    ask_nodes(single, ["0"], 2)
    wave_bytes = single.sent_bytes[FrameType.SURVEY]
    assert [summary.node_count for summary in ask_nodes(single, ["3", "1"], 1)] == [12, 12]
    assert single.sent_bytes[FrameType.SURVEY] < 1.5 * wave_bytes
    assert {summary.node_count for summary in ask_nodes(Network(graph), list(map(str, graph)), 3)} == {12}


def test_asker_starts_a_wave_when_the_root_is_gone():
    network = Network(nx.path_graph(6))
    network.members["0"].survey.request_summary(0)
    network.run_rounds(0.1)
    del network.members["0"]
    assert ask_nodes(network, ["5"], SURVEY.interval_round_range[0] + 1)[0].node_count == 5


def test_unknown_kind_is_skipped_and_a_short_message_is_refused():
    member = Network(nx.path_graph(2)).members["0"]
    member.survey.request_summary(0)
    member.receive_payload("1", FrameType.SURVEY, bytes([200, *bytes(20)]))
    with pytest.raises(ValueError, match="3 bytes is shorter"):
        member.receive_payload("1", FrameType.SURVEY, bytes(3))


def test_outage_delays_the_total_and_a_lasting_partition_lowers_it():
    network = Network(nx.path_graph(10))
    assert ask_nodes(network, ["0"], 4.9)[0].node_count == 10
    network.blocked_directions = {("3", "2")}
    assert ask_nodes(network, ["0"], 4)[0].node_count == 10
    network.blocked_directions = set()
    assert ask_nodes(network, ["0"], 3)[0].node_count == 10
    network.blocked_directions = {("3", "2")}
    assert ask_nodes(network, ["0"], 13)[0].node_count == 3
