import numpy as np
import pytest

from sheafmesh.mesh import outbox
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Kind
from sheafmesh.sync.log.messages import Announcement, Chunk
from tests.sync.log.support import (
    block_downloads,
    count_events,
    create_line,
    find_sequencer_index,
    get_log_weights,
    get_relay,
    run_round,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a holder serves an entry that its neighbour may lack")
def test_copies_that_have_agreed_stay_equal_if_one_entry_is_delayed():
    simulation = create_line(["camera"] * 2)
    run_round(simulation, 8)
    block_downloads(simulation, 0)
    block_downloads(simulation, 1)
    run_round(simulation, 9)
    assert np.array_equal(*map(get_log_weights, simulation.hosts.values()))


def drop_next_chunk(monkeypatch, chunk_index):
    """Lose one chunk of the next entry, and its announcement if that is the first chunk."""
    send_message = Channel.send_message

    def filter_message(channel, peer_id, message, *arguments):
        if isinstance(message, Chunk) and (message.key[0], message.chunk_index) == (Kind.ENTRY, chunk_index):
            monkeypatch.setattr(Channel, "send_message", send_message)
        elif chunk_index or not isinstance(message, Announcement):
            send_message(channel, peer_id, message, *arguments)

    monkeypatch.setattr(Channel, "send_message", filter_message)


@pytest.mark.usefixtures("random_updates")
def test_holder_that_cannot_fetch_an_announced_entry_does_not_fork_in_that_round(monkeypatch):
    simulation = create_line(["camera"] * 2)
    run_round(simulation, 8)
    root_index, election_count = find_sequencer_index(simulation), count_events(simulation, "elections")
    simulation.blocked_links.add((1 - root_index, root_index))
    block_downloads(simulation, root_index)
    monkeypatch.setattr(outbox, "_COALESCE_SEARCH_LENGTH", 0)  # Lets the announcements pass.
    run_round(simulation, 9)
    assert count_events(simulation, "elections") == election_count


@pytest.mark.usefixtures("random_updates")
@pytest.mark.parametrize("chunk_index", [0, 1])
def test_lost_part_of_a_push_is_fetched_at_once(monkeypatch, chunk_index):
    simulation = create_line(["camera"] * 2, parameter_count=24_000)
    run_round(simulation, 8)
    drop_next_chunk(monkeypatch, chunk_index)
    simulation.run_until(9.1)
    assert len({get_relay(simulation, index).state.position.head.hash for index in range(2)}) == 1
