"""What a relay omits when its budget is nearly used, and how a holder recovers from one late entry."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from sheafmesh.sync.cohort import CohortRule
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Entry, EntryFields, StepTiming
from sheafmesh.sync.log.ledger import Ledger
from sheafmesh.sync.log.messages import Announcement
from sheafmesh.sync.log.route import Router
from sheafmesh.sync.log.schedule import compute_append_time, compute_return_rounds, compute_send_times
from sheafmesh.sync.log.state import FloodPosition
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


def test_relay_stays_busy_for_the_projections_after_its_window_has_drained():
    port = Mock(get_free_bytes=Mock(return_value=4_000))
    channel = Channel(port, 32_000)
    channel.record_load(10.0)
    port.get_free_bytes.return_value = 20_000
    assert [channel.was_recently_busy(time) for time in (11.0, 12.0, 14.0)] == [True, True, False]


def create_sampled_head(append_phase, slot):
    timing = StepTiming(append_phase=append_phase, slot=slot, max_step=2000, cohort_weight=100)
    head = EntryFields(index=5, round=10, timing=timing, cohort=CohortRule(b"\x01", holder_count=1000))
    assert head.cohort.is_cohort_sampled
    return head


@pytest.mark.parametrize("append_phase", [0, 300, 900])
def test_budget_window_never_holds_two_steps_of_a_sampled_cohort(append_phase):
    head = create_sampled_head(append_phase, slot=400)
    assert 1.001 < compute_append_time(head, arrived_weight=100) - head.append_time < 1.1


def test_delayed_sum_of_a_sampled_cohort_meets_the_first_sum_of_a_relay_farther_up():
    member, relay = (compute_send_times(create_sampled_head(0, slot=500), path_delay) for path_delay in (190, 40))
    departure_time = member.get_deadline(member.first_time + 0.1)
    assert departure_time + compute_return_rounds(190 - 40) <= relay.first_time


@pytest.mark.parametrize(
    ("other_delay", "is_parent_busy", "is_verified", "expected_id"),
    [
        (40, False, False, "parent"),
        (35, False, False, "other"),
        (42, True, False, "other"),
        (50, True, False, "parent"),  # That neighbour may send its own sum through this node.
        (35, False, True, "parent"),
    ],
)
def test_sum_goes_to_a_closer_announcer_until_an_offer_is_granted(
    other_delay, is_parent_busy, is_verified, expected_id
):
    head = Entry.create(EntryFields(index=5))
    position = FloodPosition(head, 0, path_delay=44, upstream=("parent",), path=b"me")
    router = Router(0, position, Channel(Mock(), 32_000))
    announcement = Announcement(0, head.term_id, 5, 0, Ledger(), 0, 0, 0, 1, 1)
    router.record_route("parent", replace(announcement, path_delay=40, is_busy=is_parent_busy))
    if is_verified:
        router.confirm_peer("parent")
    router.record_route("other", replace(announcement, path_delay=other_delay))
    assert router.next_hop == expected_id
