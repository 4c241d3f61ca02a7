"""The two files of a node's history: its minutes and its events."""

import math
from collections.abc import Callable, Mapping
from pathlib import Path

import numpy as np

from sheafmesh.history.pages import COLUMNS, MINUTE_SECONDS, Event, Page, build_page, encode_page
from sheafmesh.history.ring import Record, RingFile

MAX_MINUTE_COUNT = 30 * 1_440
MAX_EVENT_COUNT = 8_192
# Of a page that crosses the mesh.
MAX_SENT_ROW_COUNT, MAX_SENT_EVENT_COUNT = 100, 128
_STORED_COLUMN_COUNT = 17  # The last ones are spare.
_EVENT_BYTES = 148
_SEPARATOR = "\t"


class HistoryStore:
    """Belongs to one event loop. The files are `path_prefix` with the extensions `.minutes` and `.events`."""

    def __init__(self, path_prefix: Path) -> None:
        self._minutes = RingFile(Path(f"{path_prefix}.minutes"), 4 * _STORED_COLUMN_COUNT, MAX_MINUTE_COUNT)
        self._events = RingFile(Path(f"{path_prefix}.events"), _EVENT_BYTES, MAX_EVENT_COUNT)
        self._open_minute: Record | None = None

    def get_stored_end(self) -> Event | None:
        """Return the last event from before this process, with the time of the last record of either kind."""
        if (record := self._events.stored_last_record) is None:
            return None
        minute = self._minutes.stored_last_record
        event = _decode_event(record)
        return (
            event
            if event.kind == "stop" or not minute
            else event._replace(time=max(event.time, minute.time + MINUTE_SECONDS))
        )

    def add_event(self, event: Event) -> None:
        """A long `detail` is truncated."""
        self._events.append_record(event.time, f"{event.kind}{_SEPARATOR}{event.detail}".encode(errors="replace"))

    def set_open_minute(self, time: int, figures: Mapping[str, float]) -> None:
        """Replace the figures of the minute in progress, which starts at `time`. Pages have it at once."""
        values = [figures.get(name, math.nan) for name in COLUMNS]
        values += [math.nan] * (_STORED_COLUMN_COUNT - len(values))
        self._open_minute = Record(time, np.array(values, "<f4").tobytes())

    def close_minute(self) -> None:
        """Append the minute in progress, if there is one."""
        if self._open_minute:
            self._minutes.append_record(*self._open_minute)
        self._open_minute = None

    def prepare_write(self) -> Callable[[], Callable[[], None]] | None:
        """Return a function for another thread that makes the added records durable, or None if all are.

        It raises `OSError`, or returns the function that the event loop must then call.
        """
        batches = [(ring, dict(ring.pending_slots)) for ring in (self._events, self._minutes) if ring.pending_slots]

        def confirm_slots() -> None:
            for ring, slots in batches:
                ring.pending_slots = {key: slot for key, slot in ring.pending_slots.items() if key not in slots}

        def write_slots() -> Callable[[], None]:
            for ring, slots in batches:
                ring.write_slots(slots)
            return confirm_slots

        return write_slots if batches else None

    def read_page(self, since: int, until: int, max_row_count: int) -> Page:
        """Return the events with `since <= time < until`, and the minutes that overlap that range."""
        first_time = since - since % MINUTE_SECONDS
        minutes = self._minutes.read_records(first_time, until)
        if self._open_minute and first_time <= self._open_minute.time < until:
            minutes.append(self._open_minute)
        times = np.array([record.time for record in minutes], np.int64)
        values = np.frombuffer(b"".join(record.payload for record in minutes), "<f4").reshape(-1, _STORED_COLUMN_COUNT)
        events = list(map(_decode_event, self._events.read_records(since, until)))
        return build_page(times, values[:, : len(COLUMNS)], events, max_row_count)

    def read_encoded_page(self, since: int, until: int, max_bytes: int) -> bytes:
        """Return `read_page` within `max_bytes`. The rows get longer steps until they leave a third to the events."""
        row_count = MAX_SENT_ROW_COUNT
        page = self.read_page(since, until, row_count).limit_events(MAX_SENT_EVENT_COUNT)
        while len(encode_page(page)) > max_bytes and row_count > 2:
            if len(encode_page(page.limit_events(0))) > max_bytes * 2 // 3:
                row_count = max(len(page.offsets) // 2, 2)
                page = self.read_page(since, until, row_count).limit_events(len(page.events))
            else:
                page = page.limit_events(len(page.events) * 3 // 4)
        return encode_page(page if row_count > 2 else page.limit_events(2))


def _decode_event(record: Record) -> Event:
    kind, _, detail = record.payload.rstrip(b"\0").decode(errors="ignore").partition(_SEPARATOR)
    return Event(record.time, kind, detail)
