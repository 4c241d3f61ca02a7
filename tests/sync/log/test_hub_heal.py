"""A hub sends each of its leaves its own copy of a snapshot."""

import networkx as nx
import pytest

from sheafmesh.mesh.budget import BudgetWindow, Priority
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES
from sheafmesh.node.definition import get_layouts
from sheafmesh.node.exchange import Exchange
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from sheafmesh.testbed.record.schedule import count_hub_branches
from tests.sync.log.radar_fleet import create_star, store_site_samples
from tests.sync.log.support import cut_link, get_encoder_statuses, get_relay, run_round

LEAF_COUNT, HEAL_ROUND = 8, 45


def create_healed_star(leaf_count=LEAF_COUNT, cut_round=14, leaf_row_count=450):
    simulation = create_star(leaf_count + 1, {"hidden_sizes": [280, 280]})
    store_site_samples(simulation.hosts[0], 800)
    for index in range(leaf_count):
        store_site_samples(simulation.hosts[index + 1], leaf_row_count)
    run_round(simulation, cut_round)
    for index in range(leaf_count):
        cut_link(simulation, 0, index + 1)
    run_round(simulation, HEAL_ROUND - 1)
    simulation.blocked_links.clear()
    return simulation


def test_congested_hub_still_takes_steps_and_sends_each_leaf_projections(monkeypatch):
    simulation = create_healed_star(6)
    run_round(simulation, HEAL_ROUND + 3)
    receivers, relay = [], get_relay(simulation, 0, "radar")
    step_count = relay.state.position.head.fields.progress.step_count
    monkeypatch.setattr(Exchange, "receive_projection", lambda exchange, *_: receivers.append(exchange))
    run_round(simulation, HEAL_ROUND + 11)
    assert relay.state.position.head.fields.progress.step_count == step_count + 2
    assert all(2 <= receivers.count(simulation.hosts[index].node._exchange) <= 4 for index in range(1, 7))


def test_new_entries_leave_most_of_the_budget_to_the_backlog_of_many_leaves():
    simulation = create_healed_star()
    run_round(simulation, HEAL_ROUND + 8)
    factor_bytes = get_relay(simulation, 0, "radar").state.position.head.fields.next_factor_bytes
    assert LEAF_COUNT * factor_bytes < 0.1 * simulation.deployment.fleet.budget_bytes


@pytest.mark.parametrize(
    ("leaf_count", "cut_round", "leaf_row_count"),
    [(6, 14, 450), (8, 14, 450), (7, 25, 450)],
)
def test_leaves_of_a_hub_catch_up_within_the_bound(leaf_count, cut_round, leaf_row_count):
    simulation = create_healed_star(leaf_count, cut_round, leaf_row_count)
    fleet = simulation.deployment.fleet
    run_round(simulation, HEAL_ROUND + compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), 2) - 1)
    assert (
        len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation, "radar").values()})
        == 1
    )


def test_hub_whose_snapshots_cannot_fit_the_usual_bound_heals_within_twice_that():
    simulation = create_healed_star(16, 14, 0)
    fleet = simulation.deployment.fleet
    usual_rounds, hub_rounds = (
        compute_reconvergence_bound_rounds(fleet, get_layouts(fleet), 2, branch_count=count) for count in (5, 16)
    )
    assert (usual_rounds, hub_rounds) == (24, 67)
    run_round(simulation, HEAL_ROUND + 2 * usual_rounds - 1)
    chain = simulation.hosts[0].node._engine._holders["radar"]._follower.chain
    datagram_count = 16 * (len(chain.snapshot) // MAX_PAYLOAD_BYTES + usual_rounds)  # Snapshots and hellos.
    least_bytes = 16 * len(chain.snapshot) + datagram_count * PAYLOAD_OVERHEAD_BYTES
    least_bytes += 16 * usual_rounds * len(chain.tip.encode_header())  # The new entries, if they were empty.
    assert least_bytes > usual_rounds * BudgetWindow(fleet.budget_bytes, 1).get_free_bytes(Priority.BULK)
    assert (
        len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation, "radar").values()})
        == 1
    )


@pytest.mark.parametrize(
    ("graph", "targets", "branch_count"),
    [
        (nx.star_graph(8), {0}, 8),
        (nx.star_graph(8), set(range(1, 8)), 7),
        (nx.star_graph(8), {1}, 1),
        (nx.star_graph(5), {0}, 0),
        (nx.wheel_graph(9), {0}, 0),
    ],
)
def test_only_healed_parts_without_another_route_count_as_branches_of_a_hub(graph, targets, branch_count):
    assert count_hub_branches(graph, targets) == branch_count
