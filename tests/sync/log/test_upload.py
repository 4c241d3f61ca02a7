"""How far one relay's overload limits the entries of the whole fleet."""

from math import inf
from unittest.mock import Mock

import pytest

from sheafmesh.sync.log.blob import Blob
from sheafmesh.sync.log.entry import Entry, EntryFields, Kind
from sheafmesh.sync.log.messages import Chunk, Request, Span
from sheafmesh.sync.log.state import FloodPosition
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.log.upload import Upload, Uploader

BUDGET_BYTES = 32_000


def create_uploader(holder_count, child_count=3):
    """Return a relay of one log whose children all wait for its budget."""
    uploader = Uploader(Mock(budget_bytes=BUDGET_BYTES, uplink_bytes_per_round=inf), 140_000)
    peer_ids = {f"peer-{index}" for index in range(child_count)}
    uploader.uploads[0] = {
        peer_id: Upload(Mock(snapshot_bytes=0), Request(0, ()), overload_end_time=inf) for peer_id in peer_ids
    }
    head = Entry.create(EntryFields(mean_holder_count=holder_count))
    uploader.record_position(0, FloodPosition(head, 0, served_peers=peer_ids))
    return uploader


@pytest.mark.parametrize(("holder_count", "expected_duration"), [(20, 2), (90, 12), (1200, 12)])
def test_overload_limits_the_entries_later_if_few_of_the_holders_wait(holder_count, expected_duration):
    uploader, is_limited = create_uploader(holder_count), []
    for time in range(20):
        uploader.record_overload(time)
        is_limited.append(uploader.compute_max_factor_bytes(8000, time) is not None)
    assert is_limited.index(True) == expected_duration


def test_hub_keeps_its_limit_however_long_a_step_takes():
    uploader = create_uploader(9, child_count=8)
    first_bytes, later_bytes = (uploader.compute_max_factor_bytes(8000, time) for time in (0, 100))
    assert first_bytes == later_bytes < BUDGET_BYTES / 9


def test_hub_frees_more_than_the_backlog_that_one_leaf_lacks(monkeypatch):
    uploader, backlog_bytes = create_uploader(9, child_count=8), 2000
    usual_bytes = uploader.compute_max_factor_bytes(8000, 5)
    monkeypatch.setattr(Upload, "count_backlog_bytes", lambda upload: backlog_bytes)
    uploader.uploads[0]["peer-0"].request_time = 5
    freed_bytes = 8 * (usual_bytes - uploader.compute_max_factor_bytes(8000, 5))
    assert backlog_bytes < freed_bytes < 0.1 * BUDGET_BYTES


def test_blocks_that_wait_for_the_budget_never_limit_the_entries():
    uploader = create_uploader(20)
    uploader._channel.port.get_send_time.return_value = inf
    for time in range(20):
        uploader.get_block_send_time(1000, False, time + 0.9)
    assert uploader.compute_max_factor_bytes(8000, 20) is None


@pytest.mark.parametrize(("holder_count", "has_backlog", "expected"), [(20, True, 3), (900, False, 3), (900, True, 0)])
def test_catch_up_of_a_small_part_of_the_fleet_is_no_overload(monkeypatch, holder_count, has_backlog, expected):
    uploader = create_uploader(holder_count)
    monkeypatch.setattr(Upload, "count_backlog_bytes", lambda upload: has_backlog * BUDGET_BYTES)
    uploader._channel.reserved_bytes = BUDGET_BYTES // 10
    for upload in uploader.uploads[0].values():
        upload.request_time = 5
    assert uploader.count_delayed_peers(5) == expected


@pytest.mark.parametrize(("time", "expected_index"), [(5, 1), (20, 2)])
def test_earlier_activation_precedes_a_first_copy_until_both_entries_are_active(time, expected_index):
    store = ObjectStore(Mock(parameter_count=1000))
    entries = [Entry.create(EntryFields(index=index, round=3 * index, activation_delay=9)) for index in (1, 2)]
    for entry in entries:
        store.add_entry(entry)
    store.get_blob(entries[0].key).sent_mask = -1
    upload = Upload(store, Request(0, ()), pending={entry.key: -1 for entry in entries})
    assert upload.find_chunk(time)[1][2] == expected_index


@pytest.mark.parametrize("is_essential", [True, False])
def test_chunk_of_an_arriving_entry_leaves_as_a_head_for_the_trunk(is_essential):
    store, key, blob = ObjectStore(Mock(parameter_count=1000)), (Kind.ENTRY, 1, 5), Blob.split_data(bytes(3000))
    store.add_chunk(Chunk(0, key, blob.checksum, 0, blob.chunk_count, 0, blob.chunks[0]), 0)
    upload = Upload(store, Request(0, (), is_essential=is_essential), pending={key: -1}, standing_keys=[key])
    assert upload.find_chunk(0)[0].is_backlog != is_essential


def test_standing_request_moves_whole_to_the_term_of_a_successor():
    parent = Entry.create(EntryFields(index=4, term=1))
    head = Entry.create(EntryFields(index=5, term=2, term_start_index=5, previous_term_id=parent.term_id))
    upload = Upload(Mock(), Request(0, ()))
    request = Request(0, (Span(parent.key),), standing_span=Span((Kind.ENTRY, parent.term_id, 5), 8))
    upload.replace_request(request, Mock(budget_bytes=BUDGET_BYTES), 0)
    upload.follow_term(head)
    assert upload.standing_keys == [(Kind.ENTRY, head.term_id, index) for index in range(5, 13)]
    assert upload.pending.keys() == {parent.key, *upload.standing_keys}
