"""How far one relay's overload limits the entries of the whole fleet."""

from math import inf
from unittest.mock import Mock

import pytest

from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.messages import Request
from sheafmesh.sync.log.state import FloodPosition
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


def test_blocks_that_wait_for_the_budget_never_limit_the_entries():
    uploader = create_uploader(20)
    uploader._channel.port.get_send_time.return_value = inf
    for time in range(20):
        uploader.get_block_send_time(1000, False, time + 0.9)
    assert uploader.compute_max_factor_bytes(8000, 20) is None
