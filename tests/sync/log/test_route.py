import pytest

from sheafmesh.sync.log.messages import RouteQuery
from tests.sync.log.support import create_line, create_mesh, find_sequencer_index, run_round

pytestmark = pytest.mark.usefixtures("random_updates")


def create_ring(node_count):
    return create_mesh([(index, (index + 1) % node_count) for index in range(node_count)])


@pytest.mark.parametrize("is_upward", [True, False])
@pytest.mark.parametrize("node_count", [3, 5, 9, 13])
def test_sums_go_around_a_link_that_fails_after_the_entry_has_passed(contributor_counts, node_count, is_upward):
    simulation = create_ring(node_count)
    simulation.run_until(10.02)
    root_index = find_sequencer_index(simulation)
    link = ((root_index + 1) % node_count, root_index)
    simulation.blocked_links.add(link if is_upward else link[::-1])
    run_round(simulation, 13)
    assert contributor_counts[-3:] == [node_count] * 3


def test_queries_of_a_side_without_any_route_are_bounded(sent_messages):
    simulation = create_line(["camera"] * 16)
    simulation.run_until(10.02)
    root_index = find_sequencer_index(simulation)
    simulation.blocked_links.add((root_index + (1 if root_index < 8 else -1), root_index))
    sent_messages.clear()
    run_round(simulation, 10)
    assert 0 < sum(isinstance(message, RouteQuery) for _, message in sent_messages) <= 24


def test_sum_that_found_no_route_counts_once_its_link_is_back(contributor_counts):
    simulation = create_line(["camera"] * 6)
    simulation.run_until(10.02)
    root_index = find_sequencer_index(simulation)
    simulation.blocked_links |= {(root_index - 1, root_index), (root_index + 1, root_index)}
    simulation.run_until(10.5)
    simulation.blocked_links.clear()
    run_round(simulation, 12)
    assert contributor_counts[-2:] == [6, 6]
