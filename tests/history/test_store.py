import random
import resource

import pytest

from sheafmesh.history import store as store_module
from sheafmesh.history.pages import COLUMNS, MAX_TIME, Event, decode_page
from sheafmesh.history.store import HistoryStore

DAY_START = 20_000 * 86_400


def add_minutes(store, scores, first_minute=0):
    for minute, score in enumerate(scores, first_minute):
        store.set_open_minute(DAY_START + 60 * minute, {"score": score, "min_score": score - 1, "label_count": 2})
        store.close_minute()


def write_records(store):
    store.prepare_write()()()


def list_scores(store):
    return [row["score"] for row in store.read_page(0, MAX_TIME, 1000).list_rows()]


def test_files_keep_the_newest_records_across_restarts(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module, "MAX_MINUTE_COUNT", 10)
    sizes = []
    for start in range(0, 28, 7):
        add_minutes(store := HistoryStore(tmp_path / "h"), range(start, start + 7), start)
        write_records(store)
        assert store.prepare_write() is None
        sizes.append((tmp_path / "h.minutes").stat().st_size)
    assert list_scores(HistoryStore(tmp_path / "h")) == list(range(18, 28))
    assert sizes[1] == sizes[-1]


def test_damaged_and_truncated_slots_cost_no_others(tmp_path):
    add_minutes(store := HistoryStore(tmp_path / "h"), range(5))
    write_records(store)
    content = bytearray((path := tmp_path / "h.minutes").read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content[:-3])
    add_minutes(store := HistoryStore(tmp_path / "h"), [5], 5)
    write_records(store)
    assert list_scores(HistoryStore(tmp_path / "h")) == [0, 1, 3, 5]


def test_records_of_a_failed_write_are_served_and_written_later(tmp_path):
    add_minutes(store := HistoryStore(tmp_path / "h"), [1, 2])
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            write_records(store)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert list_scores(store) == [1, 2]
    write_records(store)
    assert list_scores(HistoryStore(tmp_path / "h")) == [1, 2]


def test_steps_combine_minutes_and_skip_gaps(tmp_path):
    add_minutes(store := HistoryStore(tmp_path / "h"), [10, 20, 30, 40, 50])
    add_minutes(store, [70], 12)
    store.set_open_minute(DAY_START + 60 * 13, {"score": 90})
    page = store.read_page(DAY_START + 90, MAX_TIME, 2)
    rows = [(row["time"] - DAY_START, row["score"], row["min_score"], row["label_count"]) for row in page.list_rows()]
    assert (page.step_minutes, rows) == (5, [(0, 35, 19, 8), (600, 80, 69, 2)])
    assert page.list_rows()[0]["coverage"] is None


@pytest.mark.parametrize("max_bytes", [1100, 5500])
def test_encoded_page_fits_and_keeps_the_newest_events(tmp_path, max_bytes):
    store, rng = HistoryStore(tmp_path / "h"), random.Random(0)
    for minute in range(500):
        store.set_open_minute(DAY_START + 60 * minute, {name: rng.uniform(0, 1000) for name in COLUMNS})
        store.close_minute()
        store.add_event(Event(DAY_START + 60 * minute, "late", "é" + rng.randbytes(100).hex()))
    data = store.read_encoded_page(0, MAX_TIME, max_bytes)
    assert len(data) <= max_bytes
    page = decode_page(data)
    assert page.events[-1].time == DAY_START + 60 * 499
    assert len(page.events) + page.omitted_event_count == 500
    assert len(page.offsets) * page.step_minutes >= 500
