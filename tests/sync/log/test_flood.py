import pytest

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import Announcement, Chunk, Request
from tests.sync.log.support import (
    UNLIMITED_SAMPLE_COUNT,
    create_line,
    create_mesh,
    cut_link,
    get_encoder_statuses,
    get_relay,
    is_agreed,
    run_round,
)


def list_entry_receivers(sent_messages):
    """Return the receiver of each copy of an entry."""
    chunks = [(peer_id, message) for peer_id, message in sent_messages if isinstance(message, Chunk)]
    return [peer_id for peer_id, chunk in chunks if chunk.key[0] is Kind.ENTRY and chunk.chunk_index == 0]


def get_head_indices(simulation):
    return [host.node._engine._holders["camera"]._state.position.head.index for host in simulation.hosts.values()]


@pytest.mark.parametrize("round_seconds", [10, 0.8])
def test_no_node_of_a_line_pulls_and_each_gets_one_copy(sent_messages, round_seconds):
    simulation = create_line(["camera"] * 12, round_seconds=round_seconds, sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 20)
    sent_messages.clear()
    run_round(simulation, 23)
    assert not any(isinstance(message, Request) and message.attempt for _, message in sent_messages)
    assert len(set(get_head_indices(simulation))) == 1
    assert len(list_entry_receivers(sent_messages)) == 3 * 11


def test_entry_goes_around_a_failed_link_early_in_its_round():
    simulation = create_line(["camera"] * 12, "geometric", sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 14)
    statuses = get_encoder_statuses(simulation)
    deepest_index = max(statuses, key=lambda index: statuses[index].depth)
    parent_id = simulation.hosts[deepest_index].node._engine._holders["camera"]._state.position.upstream[0]
    cut_link(simulation, deepest_index, simulation.deployment.city.index_by_id[parent_id])
    simulation.run_until(15.15)
    assert set(get_head_indices(simulation)) == {statuses[deepest_index].trained_index + 1}


def test_entries_cross_a_distant_link_whose_return_direction_is_down():
    simulation = create_line(["camera"] * 7, round_seconds=0.8, sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 14)
    end_index = max((0, 6), key=lambda index: get_encoder_statuses(simulation)[index].depth)
    simulation.blocked_links.add((end_index, 1 if end_index == 0 else 5))
    run_round(simulation, 17)
    assert len(set(get_head_indices(simulation))) == 1


def test_push_to_a_subtree_ends_when_its_sum_cannot_return():
    simulation = create_line(["camera"] * 7, sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 14)
    end_index = max((0, 6), key=lambda index: get_encoder_statuses(simulation)[index].depth)
    head_index = get_head_indices(simulation)[end_index]
    simulation.blocked_links.add((2, 3) if end_index == 0 else (4, 3))
    run_round(simulation, 16)
    assert get_head_indices(simulation)[3] == head_index + 2
    assert get_head_indices(simulation)[end_index] == head_index + 1


def test_busy_node_sends_no_entry_to_a_subtree_without_a_holder(monkeypatch, sent_messages):
    monkeypatch.setattr(Channel, "is_busy", lambda channel: True)
    simulation = create_line(
        ["camera", "radar", "camera", "radar", "radar", "radar"], sample_count=UNLIMITED_SAMPLE_COUNT
    )
    run_round(simulation, 12)
    sent_messages.clear()
    run_round(simulation, 15)
    log_id = get_relay(simulation, 0).flood.create_announcement("").modality
    receivers = list_entry_receivers([item for item in sent_messages if item[1].modality == log_id])
    assert len(receivers) == 3 * 2
    assert not {simulation.hosts[index].id for index in (3, 4, 5)} & set(receivers)
    assert is_agreed(simulation)


@pytest.mark.usefixtures("random_updates")
def test_each_node_pushes_an_entry_before_it_announces_that_to_its_other_neighbors(sent_messages):
    simulation = create_mesh([(index, (index + offset) % 12) for index in range(12) for offset in (1, 2)])
    run_round(simulation, 6)
    sent_messages.clear()
    simulation.run_until(7.2)
    kinds_by_path = {}
    for _, message in sent_messages:
        if isinstance(message, Announcement):
            kinds_by_path.setdefault(message.path, []).append(message.is_pushed)
    assert any(len(set(kinds)) == 2 for kinds in kinds_by_path.values())
    assert all(kinds == sorted(kinds, reverse=True) for kinds in kinds_by_path.values())


def test_entries_cross_a_link_whose_return_direction_has_failed_during_an_outage_farther_up():
    simulation = create_line(["camera", "camera", "camera", "radar", "radar", "camera"])
    run_round(simulation, 8)
    assert get_encoder_statuses(simulation)[5].depth > 2
    cut_link(simulation, 3, 4)
    run_round(simulation, 10)
    simulation.blocked_links = {(5, 4)}
    run_round(simulation, 12)
    assert len({status.trained_hash for status in get_encoder_statuses(simulation).values()}) == 1


def test_entries_are_pushed_through_relays_after_one_was_late():
    simulation = create_line(["camera", "camera", "camera", "radar", "camera"], sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 12)
    assert get_encoder_statuses(simulation)[4].depth > 1
    cut_link(simulation, 3, 4)
    run_round(simulation, 14)
    simulation.blocked_links.clear()
    run_round(simulation, 16)
    simulation.blocked_links.add((4, 3))
    run_round(simulation, 20)
    assert len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation).values()}) == 1


@pytest.mark.parametrize(("topology", "min_bytes", "max_bytes"), [("line", 1600, 2000), ("star", 200, 1200)])
def test_entry_size_follows_what_the_mesh_carries(topology, min_bytes, max_bytes):
    sensor_sets = ["camera+lidar+radar+position"] * 7
    simulation = create_line(sensor_sets, topology, UNLIMITED_SAMPLE_COUNT, parameter_count=24_000)
    run_round(simulation, 16)
    assert min_bytes <= get_relay(simulation, 0).state.position.head.fields.next_factor_bytes <= max_bytes
    indices = [status.trained_index for status in get_encoder_statuses(simulation).values()]
    assert max(indices) - min(indices) <= 3
