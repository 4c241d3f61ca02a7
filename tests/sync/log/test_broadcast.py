"""The first entry of a term reaches all nodes without a request."""

from unittest.mock import Mock

import pytest

from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import Entry, EntryFields, Kind
from sheafmesh.sync.log.handoff import SumSender
from sheafmesh.sync.log.messages import Request, Span
from sheafmesh.sync.log.upload import Upload
from tests.sync.log.support import create_line, get_relay, is_agreed, run_round


@pytest.fixture
def simulation():
    return create_line(["camera", "camera", "radar", "camera", "camera", "radar", "camera"])


def list_camera_messages(simulation, sent_messages, message_type):
    modality = get_relay(simulation, 0).modality
    return [item for _, item in sent_messages if isinstance(item, message_type) and item.modality == modality]


def test_first_two_entries_reach_all_nodes_without_a_pull(sent_messages, simulation):
    run_round(simulation, 1)
    heads = {get_relay(simulation, index).state.position.head for index in simulation.hosts}
    assert [head.index for head in heads] == [2]
    requests = list_camera_messages(simulation, sent_messages, Request)
    assert requests
    assert not any(request.spans for request in requests)


def test_standing_request_takes_the_next_entry_from_a_successor():
    head = Entry.create(EntryFields(index=7, term=1, term_start_index=1))
    successor_fields = {"term": 2, "previous_term_id": head.term_id, "weight": 5}
    request = Request(0, (), standing_span=Span((Kind.ENTRY, head.term_id, 8)))
    for start_index, expected in ((8, True), (6, False)):
        upload = Upload(Mock(), request)
        upload.replace_request(request, Channel(Mock(), 32_000), 0)
        entry = Entry.create(EntryFields(index=8, term_start_index=start_index, **successor_fields))
        upload.follow_term(entry)
        assert (entry.key in upload.pending) == expected


def test_each_node_sends_one_sum_for_a_broadcast_entry(monkeypatch, simulation):
    senders, send_sum = [], SumSender.send_sum

    def record_sum(sender, *arguments):
        senders.append(sender)
        return send_sum(sender, *arguments)

    monkeypatch.setattr(SumSender, "send_sum", record_sum)
    run_round(simulation, 0)
    relays = [get_relay(simulation, index) for index in simulation.hosts]
    assert [senders.count(relay.echo._sender) for relay in relays if relay.state.position.upstream] == [1] * 6


def test_new_log_counts_all_holders_and_grows_its_entries(simulation):
    run_round(simulation, 0)
    initial_bytes = get_relay(simulation, 0).state.position.head.fields.next_factor_bytes
    run_round(simulation, 12)
    fields = get_relay(simulation, 0).state.position.head.fields
    assert fields.holder_count == fields.contributor_count == 5
    assert fields.next_factor_bytes > 1.3 * initial_bytes
    assert is_agreed(simulation)
