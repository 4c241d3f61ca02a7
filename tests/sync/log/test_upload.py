"""How far one relay's backlog limits the entries of the whole fleet."""

from unittest.mock import Mock

import pytest

from sheafmesh.sync.log.flood import Flood
from sheafmesh.sync.log.messages import Request
from sheafmesh.sync.log.upload import Upload, Uploader

BUDGET_BYTES = 32_000


def create_uploader(holder_count, lagging_counts, budget_bytes=2 * BUDGET_BYTES):
    """Return a relay of one log, whose uplink carries `BUDGET_BYTES`, and whose neighbours report `lagging_counts`."""
    uploader = Uploader(Mock(budget_bytes=budget_bytes, uplink_bytes_per_round=BUDGET_BYTES), 140_000)
    requests = [Request(0, (), lagging_count=count) for count in lagging_counts]
    uploader.uploads[0] = {
        f"peer-{index}": Upload(Mock(snapshot_bytes=0), request, request_time=10, admission_time=10)
        for index, request in enumerate(requests)
    }
    uploader.holder_counts[0] = holder_count
    return uploader


def test_few_lagging_holders_of_a_large_fleet_hardly_shrink_its_entries():
    usual, lagging = (create_uploader(1200, [count] * 3) for count in (0, 1))
    assert lagging.compute_max_factor_bytes(10) > 0.95 * usual.compute_max_factor_bytes(10)
    assert lagging.compute_waiting_share(10) == 0.025


@pytest.mark.parametrize(("holder_count", "lagging_count"), [(30, 1), (1200, 40)], ids=["small fleet", "district"])
def test_fleet_yields_in_full_to_a_backlog_that_many_of_its_holders_await(holder_count, lagging_count):
    usual, lagging = (create_uploader(holder_count, [count] * 3) for count in (0, lagging_count))
    assert lagging.compute_max_factor_bytes(10) < 0.35 * usual.compute_max_factor_bytes(10)
    assert (lagging.compute_waiting_share(10), lagging.compute_waiting_share(13)) == (1, 0)


@pytest.mark.parametrize(("holder_count", "expected_duration"), [(30, 2), (90, 6), (1200, 12)])
def test_overload_limits_the_entries_later_the_fewer_of_the_holders_wait(holder_count, expected_duration):
    uploader, is_limited = create_uploader(holder_count, [1] * 3, BUDGET_BYTES), []
    for time in range(20):
        for upload in uploader.uploads[0].values():
            upload.request_time = time
        uploader.record_overload(time)
        is_limited.append(uploader.compute_max_factor_bytes(time) is not None)
    assert is_limited.index(True) == expected_duration


def test_lagging_holders_that_a_parent_reports_are_not_reported_back_to_it():
    uploader = create_uploader(100, [3, 5])
    uploads = uploader.uploads[0]
    flood = Flood(0, Mock(position=Mock(upstream=("peer-0",))), Mock(), Mock(), uploader, Mock())
    flood.uploads.update(uploads)
    assert flood.summarize_requests(10).lagging_count == 5
