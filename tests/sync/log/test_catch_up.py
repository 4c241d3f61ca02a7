import dataclasses
from collections import Counter

from sheafmesh.sync.log import builder, store, transfer
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryFields
from sheafmesh.sync.log.messages import (
    Advertisement,
    Cancellation,
    Chunk,
    Kind,
    Probe,
    Request,
    decode_messages,
)
from sheafmesh.sync.log.parameters import CATCH_UP
from tests.sync.log.support import (
    UNLIMITED_SAMPLE_COUNT,
    count_events,
    create_line,
    cut_link,
    get_encoder_statuses,
    is_agreed,
    run_round,
)

KEY = (Kind.SNAPSHOT, bytes(8))


class RecordingPort:
    def __init__(self, free_bytes):
        self.free_bytes = free_bytes
        self.sent = []

    def get_live_peers(self):
        return ["parent", "sibling"]

    def get_free_bytes(self, priority):
        return self.free_bytes

    def send_payload(self, peer_id, payload, *_):
        self.sent += [(peer_id, message) for message in decode_messages(payload)]


def start_download(free_bytes):
    port = RecordingPort(free_bytes)
    transfers = transfer.CatchUpTransfers(0, Channel(port, 32_000))
    transfers.start_download(KEY, lambda: ["parent"], 3.0, 0.0)
    transfers.send_requests(0.0)
    transfers.receive_chunk("parent", Chunk(0, KEY, 7, 0, 20, 1, b"chunk"), 0.01)
    return port, transfers


def test_only_a_node_with_spare_budget_advertises_its_chunks():
    assert start_download(20_000)[0].sent[1:] == [("sibling", Advertisement(0, KEY, 0, 0))]
    assert start_download(1_000)[0].sent[1:] == []


def test_download_moves_to_a_neighbour_that_advertises_its_next_chunk():
    port, transfers = start_download(0)
    port.sent.clear()
    transfers.receive_advertisement("sibling", Advertisement(0, KEY, 0, 0), 0.02)
    assert port.sent == []
    transfers.receive_advertisement("sibling", Advertisement(0, KEY, 0, 4), 0.03)
    cancellation, (source, request) = port.sent
    assert cancellation == ("parent", Cancellation(0, KEY))
    assert (source, type(request), request.first_index) == ("sibling", Request, 1)


def test_position_name_is_shared_within_a_term_only():
    first = Entry.create(EntryFields(index=4, term=2, sequencer="a"))
    later = Entry.create(EntryFields(index=9, term=2, sequencer="a"))
    other = Entry.create(EntryFields(index=9, term=2, sequencer="b"))
    assert later.compute_index_name(4) in first.names
    assert other.compute_index_name(4) not in (*first.names, *GENESIS.names)


def test_missed_entries_are_requested_together(monkeypatch):
    simulation = create_line(["camera"] * 9)
    run_round(simulation, 10)
    end_index = max((0, 8), key=lambda index: get_encoder_statuses(simulation)[index].depth)
    cut_link(simulation, end_index, 1 if end_index == 0 else 7)
    run_round(simulation, 13)
    request_counts, send = Counter(), Channel.send_message

    def count_request(channel, peer_id, message, *arguments):
        request_counts[simulation.time] += isinstance(message, Request) and message.lifetime > 0
        send(channel, peer_id, message, *arguments)

    monkeypatch.setattr(Channel, "send_message", count_request)
    simulation.blocked_links.clear()
    run_round(simulation, 16)
    assert max(request_counts.values()) >= 3
    assert is_agreed(simulation)


def set_snapshot_interval(monkeypatch, entry_count):
    for module in (builder, store):
        monkeypatch.setattr(module, "CATCH_UP", dataclasses.replace(CATCH_UP, max_snapshot_interval=entry_count))


def test_snapshot_download_outlasts_several_newer_snapshots(monkeypatch):
    set_snapshot_interval(monkeypatch, 4)
    simulation = create_line(
        ["camera"] * 2, parameter_count=300_000, budget_bytes=13_000, sample_count=UNLIMITED_SAMPLE_COUNT
    )
    simulation.run_until(-1)
    simulation.hosts[1].kill_process()
    run_round(simulation, 14)
    # A restart leaves only the entries after the latest snapshot, so a replay from genesis is impossible.
    simulation.hosts[0].restart_process()
    run_round(simulation, 24)
    simulation.hosts[1].start_process()
    run_round(simulation, 60)
    assert count_events(simulation, "snapshot_downloads") == 1
    assert is_agreed(simulation)


def test_losing_side_replays_the_winner_although_both_took_snapshots(monkeypatch):
    set_snapshot_interval(monkeypatch, 12)
    simulation = create_line(
        ["camera"] * 4, parameter_count=150_000, budget_bytes=16_000, sample_count=UNLIMITED_SAMPLE_COUNT
    )
    run_round(simulation, 6)
    cut_link(simulation, 0, 1)
    run_round(simulation, 22)
    simulation.blocked_links.clear()
    run_round(simulation, 36)
    assert count_events(simulation, "snapshot_downloads") == 0
    assert is_agreed(simulation)


def test_silent_source_is_probed_until_it_is_heard_again():
    port = RecordingPort(20_000)
    channel = Channel(port, 32_000)
    transfers = transfer.CatchUpTransfers(0, channel)
    transfers.start_download(KEY, lambda: ["parent"], 9.0, 0.0)
    for time in (0.0, 0.5, 1.0):
        transfers.send_requests(time)
    channel.record_reception("parent", 1.4)
    transfers.send_requests(1.5)
    assert [type(message) for _, message in port.sent] == [Request, Probe, Probe, Request]
