import dataclasses
import random

import pytest
from msgspec.structs import replace

from sheafmesh.mesh import blobs
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.sync.log import builder, store
from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.catchup import CatchUp
from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.channel import Channel
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryFields, Kind
from sheafmesh.sync.log.messages import (
    Chunk,
    Request,
    Span,
    create_spans,
    decode_messages,
    encode_messages,
    expand_spans,
)
from sheafmesh.sync.log.parameters import CATCH_UP
from sheafmesh.sync.lowrank import FactorCodec
from tests.sync.log.support import (
    UNLIMITED_SAMPLE_COUNT,
    count_events,
    create_line,
    create_mesh,
    cut_link,
    get_encoder_statuses,
    get_relay,
    is_agreed,
    run_round,
)


def create_entries(count, snapshot_indices=(), term_nonce=1):
    """Return genesis and one term's entries, of which 9 are as large as a snapshot of `create_store`."""
    entries = [GENESIS]
    for index in range(1, count + 1):
        fields = EntryFields(
            index=index,
            origin=0,
            parent=entries[-1].hash,
            term=1,
            term_start_index=1,
            term_nonce=term_nonce,
            support=index,
            snapshot_index=max((other for other in snapshot_indices if other <= index), default=0),
            next_factor_bytes=850,
            logged_bytes=0 if index in snapshot_indices else entries[-1].fields.logged_bytes + 850,
        )
        entries.append(Entry.create(fields))
    return entries


def create_store(*entries):
    object_store = store.ObjectStore(FactorCodec(((100, 200),)))
    for entry in entries:
        object_store.add_entry(entry)
    return object_store


def create_chunks(key, data):
    blob = Blob.split_data(data)
    return [Chunk(0, key, blob.checksum, index, blob.chunk_count, 0, part) for index, part in blob.chunks.items()]


def test_spans_name_the_same_chunks_as_their_masks():
    masks = {(Kind.SNAPSHOT, 7, 8): ~0b1011 << 300, **{(Kind.ENTRY, 7, index): -1 for index in (8, 9, 10, 12)}}
    assert len(create_spans(masks)) == 3
    assert expand_spans(create_spans(masks)) == masks


@pytest.mark.parametrize("missing_indices", [[0], [0, 479], [3, 40, 41, 300]])
def test_request_names_only_the_missing_chunks_of_a_large_snapshot(missing_indices):
    key, missing_mask = (Kind.SNAPSHOT, 7, 8), sum(1 << index for index in missing_indices)
    assert expand_spans(create_spans({key: missing_mask | -1 << 480}))[key] % 2**480 == missing_mask


@pytest.mark.parametrize("seed", range(3))
def test_request_for_scattered_chunks_fits_a_datagram_and_names_none_that_has_arrived(seed):
    generator = random.Random(seed)
    masks = {(Kind.ENTRY, 2**32 - 1, 2**20 + index): ~generator.getrandbits(2000) for index in range(48)}
    payload = encode_messages([Request(2**32 - 1, create_spans(masks), 9, Span((Kind.ENTRY, 2**32 - 1, 2**20), 8))])
    assert len(payload) <= MAX_PAYLOAD_BYTES
    requested = expand_spans(decode_messages(payload)[0].spans)
    assert len(requested) == 32
    assert all(mask and not mask & ~masks[key] for key, mask in requested.items())


@pytest.mark.parametrize(("snapshot_rounds", "stalled_head_count"), [(0, 4), (15.6, 15)])
def test_stalled_replay_is_kept_for_as_long_as_a_snapshot_would_take(snapshot_rounds, stalled_head_count):
    entries = create_entries(50, snapshot_indices=(28,))
    object_store = create_store()
    catch_up, plans = CatchUp(Chain(tuple(entries[:26])), object_store, snapshot_rounds), []
    for head in entries[30 : 31 + stalled_head_count]:
        object_store.add_entry(head)
        catch_up.record_head(head)
        plans.append((catch_up.follow_head(head, 0)[-1][0], catch_up.needs_snapshot))
    assert plans == [(Kind.ENTRY, False)] * stalled_head_count + [(Kind.SNAPSHOT, True)]


def test_repeated_term_of_a_restored_sequencer_has_other_keys():
    assert create_entries(1, term_nonce=1)[1].key != create_entries(1, term_nonce=2)[1].key


@pytest.mark.parametrize(("tip_index", "first_index", "has_snapshot"), [(25, 26, False), (10, 28, True)])
def test_holder_fetches_the_smaller_of_replay_and_snapshot(tip_index, first_index, has_snapshot):
    entries = create_entries(30, snapshot_indices=(28,))
    keys = CatchUp(Chain(tuple(entries[: tip_index + 1])), create_store(entries[30])).follow_head(entries[30], 0)
    assert sorted(key for key in keys if key[0] is Kind.ENTRY) == [entry.key for entry in entries[first_index:30]]
    assert ((Kind.SNAPSHOT, entries[28].term_id, 28) in keys) == has_snapshot


def test_small_head_does_not_make_a_replay_of_large_entries_look_cheap():
    entries = create_entries(29, snapshot_indices=(28,))
    fields = replace(entries[29].fields, index=30, parent=entries[29].hash, support=30, next_factor_bytes=100)
    head = Entry.create(fields)
    keys = CatchUp(Chain(tuple(entries[:11])), create_store(head)).follow_head(head, 0)
    assert (Kind.SNAPSHOT, head.term_id, 28) in keys


def test_chain_advances_from_a_snapshot_up_to_the_first_gap():
    entries = create_entries(30, snapshot_indices=(26,))
    object_store = create_store(*entries[26:28], *entries[29:])
    object_store.add_snapshot((Kind.SNAPSHOT, entries[26].term_id, 26), b"weights")
    catch_up = CatchUp(Chain(), object_store)
    assert catch_up.follow_head(entries[30], 0) == [entries[28].key]
    assert (catch_up.chain.entries, catch_up.chain.snapshot) == (tuple(entries[26:28]), b"weights")


def test_loser_keeps_its_own_branch_until_the_winners_entries_exceed_it():
    own_entries, entries = create_entries(5, term_nonce=2), create_entries(8)
    catch_up = CatchUp(Chain(tuple(own_entries)), create_store(*entries[1:4], entries[8]))
    catch_up.follow_head(entries[8], 0)
    assert catch_up.chain.tip == own_entries[5]


@pytest.mark.parametrize(("time", "has_switched"), [(11, True), (12, False)])
def test_loser_takes_the_winners_first_entries_while_none_of_its_own_is_active(time, has_switched):
    own_entries, entries = [GENESIS], create_entries(8)
    for entry in create_entries(5, term_nonce=2)[1:]:
        own_entries.append(
            Entry.create(replace(entry.fields, parent=own_entries[-1].hash, round=3, activation_delay=9))
        )
    catch_up = CatchUp(Chain(tuple(own_entries)), create_store(*entries[1:4], entries[8]))
    catch_up.follow_head(entries[8], time)
    assert catch_up.chain.tip == (entries[3] if has_switched else own_entries[5])


def test_other_encoding_of_a_snapshot_is_taken_only_after_a_stall():
    object_store, key = create_store(), (Kind.SNAPSHOT, 7, 8)
    assert object_store.add_chunk(create_chunks(key, bytes(3000))[0], 0.0)
    other_chunks = create_chunks(key, b"x" * 3000)
    assert object_store.add_chunk(other_chunks[1], 0.1) is None
    blobs = [object_store.add_chunk(chunk, 5.0) for chunk in other_chunks]
    assert blobs[-1].join_chunks() == b"x" * 3000


def get_far_end(simulation):
    """Return the end of a line that is further from the sequencer, and its neighbour."""
    last_index = len(simulation.hosts) - 1
    end_index = max((0, last_index), key=lambda index: get_encoder_statuses(simulation)[index].depth)
    return end_index, 1 if end_index == 0 else last_index - 1


def test_missed_entries_are_requested_together(sent_messages):
    simulation = create_line(["camera"] * 9, sample_count=UNLIMITED_SAMPLE_COUNT)
    run_round(simulation, 10)
    cut_link(simulation, *get_far_end(simulation))
    run_round(simulation, 14)
    sent_messages.clear()
    simulation.blocked_links.clear()
    run_round(simulation, 17)
    assert max(len(expand_spans(message.spans)) for _, message in sent_messages if isinstance(message, Request)) >= 3
    assert is_agreed(simulation)


def test_missed_entry_comes_from_another_neighbour_if_the_parent_has_no_budget_for_it(monkeypatch):
    simulation = create_mesh([(0, 1), (1, 2), (2, 3), (3, 0)])  # A neighbour of the sequencer would hold an election.
    run_round(simulation, 12)
    statuses = get_encoder_statuses(simulation)
    index = max(statuses, key=lambda index: statuses[index].depth)
    simulation.blocked_links |= {(other_index, index) for other_index in statuses}
    simulation.run_until(14.0 - 0.02)
    simulation.blocked_links.clear()
    send_message = Channel.send_message

    def drop_parents_backlog(channel, peer_id, message, time, priority=Priority.CONTROL):
        parent_id = get_relay(simulation, index).state.position.upstream[0]
        parent_channel = get_relay(simulation, simulation.deployment.city.index_by_id[parent_id]).channel
        if priority is not Priority.BULK or channel is not parent_channel:
            send_message(channel, peer_id, message, time, priority)

    monkeypatch.setattr(Channel, "send_message", drop_parents_backlog)
    run_round(simulation, 15)
    assert len({(status.entry_hash, status.trained_hash) for status in get_encoder_statuses(simulation).values()}) == 1


def test_link_that_is_down_toward_the_holder_wastes_one_credit(sent_messages):
    simulation = create_line(["camera"] * 2, parameter_count=100_000)
    run_round(simulation, 12)
    end_index, parent_index = get_far_end(simulation)
    end_id = simulation.hosts[end_index].id
    simulation.hosts[end_index].replace_disk()
    simulation.hosts[end_index].start_process()
    while not (simulation.time > 14 and get_relay(simulation, end_index).downloader.own_keys):
        simulation.run_until(simulation.time + 0.002)
    simulation.blocked_links.add((parent_index, end_index))
    sent_messages.clear()
    simulation.run_until(simulation.time + 3)
    chunks = [message for peer_id, message in sent_messages if peer_id == end_id and isinstance(message, Chunk)]
    assert sum(len(chunk.data) for chunk in chunks) < 2.5 * CATCH_UP.credit_fraction * 32_000
    simulation.blocked_links.clear()
    run_round(simulation, 26)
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


def test_nearly_complete_snapshot_is_kept_if_the_entries_after_it_are_small():
    entries = create_entries(30, snapshot_indices=(20, 30))
    own_tip = Entry.create(replace(create_entries(1, term_nonce=2)[1].fields, next_factor_bytes=8000))
    object_store, key = create_store(entries[20], *entries[24:]), (Kind.SNAPSHOT, entries[20].term_id, 20)
    info, blocks = blobs.encode_blocks(bytes(10_000))
    blob = blobs.Blob(info, blobs.MemoryBlobStore())
    for block in blocks[:-1]:
        blob.append_block(block)
    keys = CatchUp(Chain((GENESIS, own_tip)), object_store, 0, {key: blob}.get).follow_head(entries[30], 0)
    assert set(keys) == {key, *(entry.key for entry in entries[21:24])}
