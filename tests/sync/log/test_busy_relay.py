"""What a relay omits when its budget is nearly used, and how a holder recovers from one late entry."""

from unittest.mock import Mock

import pytest

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import EntryFields, StepTiming
from sheafmesh.sync.log.schedule import compute_send_times
from tests.sync.log.support import (
    create_line,
    create_mesh,
    find_sequencer_index,
    get_encoder_statuses,
    get_relay,
    run_round,
)


def test_sum_does_not_grow_into_the_last_quarter_of_the_budget():
    idle, busy = (Channel(Mock(get_free_bytes=Mock(return_value=count)), 32_000) for count in (16_000, 8_000))
    assert (idle.get_max_sum_bytes(), busy.get_max_sum_bytes()) == (4_000, 0)


@pytest.mark.usefixtures("random_updates")
@pytest.mark.parametrize("is_busy", [False, True])
def test_busy_relay_omits_projections(monkeypatch, is_busy):
    simulation = create_mesh([(index, (index + offset) % 12) for index in range(12) for offset in (1, 2)])
    run_round(simulation, 6)
    monkeypatch.setattr(Channel, "is_busy", lambda channel: is_busy)
    run_round(simulation, 7)
    assert simulation.hosts[0].node._exchange._projection_fraction == (0.25 if is_busy else 1)


@pytest.mark.usefixtures("random_updates")
def test_child_leaves_a_busy_parent_for_an_equally_near_neighbor():
    simulation = create_mesh([(0, 1), (1, 2), (2, 3), (3, 0)])
    run_round(simulation, 5)
    child_relay = get_relay(simulation, (find_sequencer_index(simulation) + 2) % 4)
    for round_number in (9, 13):
        parent_id = child_relay.state.position.upstream[0]
        for index, host in simulation.hosts.items():
            get_relay(simulation, index).channel.is_busy = Mock(return_value=host.id == parent_id)
        run_round(simulation, round_number)
        assert child_relay.state.position.upstream[0] != parent_id


def test_sums_for_a_late_entry_leave_in_its_round_and_children_first():
    head = EntryFields(index=5, round=10, timing=StepTiming(slot=200, max_step=400))
    parent, child = (compute_send_times(head, path_delay).get_deadline(10.75) for path_delay in (100, 110))
    assert 10.75 < child < parent < 11 - 1.3 * 0.1


@pytest.mark.usefixtures("random_updates")
def test_holder_that_got_an_entry_after_its_job_serves_the_next_entry_in_the_next_round():
    simulation = create_line(["camera"] * 2)
    run_round(simulation, 8)
    root_index = find_sequencer_index(simulation)
    simulation.blocked_links.add((root_index, 1 - root_index))
    simulation.run_until(9.8)
    simulation.blocked_links.clear()
    run_round(simulation, 10)
    assert len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation).values()}) == 1
