"""The log of requests is bounded, and never gives feedback the readings of another request."""

import tracemalloc

import numpy as np

from sheafmesh.serving import request_log
from sheafmesh.serving.request_log import MAX_AGE_SECONDS, RequestLog


def create_inputs(value, size=2):
    return {"position": np.full((1, size), value, np.float32)}


def test_request_expires_by_age():
    log = RequestLog(4)
    entries = [log.add_request(str(number), create_inputs(number), number) for number in range(3)]
    assert [log.get_request(str(number), MAX_AGE_SECONDS + 1) for number in range(4)] == [None, *entries[1:], None]
    log.remove_expired_requests(2 * MAX_AGE_SECONDS)
    assert log.size_bytes == 0


def test_memory_stays_within_the_limit_and_holds_the_newest_requests(monkeypatch):
    monkeypatch.setattr(request_log, "MAX_LOG_BYTES", 2**20)
    for size in (2, 10_000):
        log = RequestLog(64)
        tracemalloc.start()
        for number in range(3000):
            entry = log.add_request(f"request-{number}", create_inputs(number, size), 0)
            entry.predictions["beam"] = np.zeros((1, 64), np.float32)
        size_bytes, _ = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        assert 2**18 < size_bytes <= 2**20
        assert (log.get_request("request-0", 0), log.get_request("request-2999", 0)) == (None, entry)


def test_retry_shares_its_entry_and_other_readings_make_the_id_ambiguous():
    log = RequestLog(4)
    entry = log.add_request("a", create_inputs(np.nan), 0)
    assert log.add_request("a", create_inputs(np.nan), 1) is entry
    assert not entry.is_ambiguous
    for step in range(1, 4):
        log.add_request("a", create_inputs(step), step * MAX_AGE_SECONDS)
        assert log.get_request("a", step * MAX_AGE_SECONDS).is_ambiguous


def test_sample_ids_recur_neither_after_an_expiry_nor_after_a_restart():
    logs, sample_ids = (RequestLog(4), RequestLog(4)), []
    for log in logs:
        for now in (0, 2 * MAX_AGE_SECONDS):
            sample_ids += log.list_sample_ids(log.add_request("a", {"position": np.ones((3, 2))}, now))
    assert len(set(sample_ids)) == 12


def test_retry_renews_the_expiry_time():
    log = RequestLog(4)
    entry = log.add_request("a", create_inputs(1), 0)
    log.add_request("b", create_inputs(2), 1)
    log.add_request("a", create_inputs(1), MAX_AGE_SECONDS - 1)

    assert [log.get_request(name, MAX_AGE_SECONDS + 2) for name in "ab"] == [entry, None]
