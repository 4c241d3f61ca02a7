"""A page is the answer to one query: the figures of a time range in equal steps, and its newest events."""

import math
import zlib
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

MINUTE_SECONDS = 60
MAX_TIME = 2**32 - 1
# How the minutes of a step combine, by column. The order is that of the stored records, so only append to it.
COLUMNS: dict[str, Literal["mean", "min", "sum"]] = {
    "score": "mean",
    "min_score": "min",
    "power_loss_db": "mean",
    "beam_set_size": "mean",
    "coverage": "mean",
    "measured_beam_count": "mean",
    "score_gain": "mean",
    "power_loss_gain_db": "mean",
    "label_count": "sum",
    "commit_count": "sum",
    "late_round_count": "sum",
    "sent_kilobytes": "sum",
    "min_up_link_count": "min",
    "ready_fraction": "mean",
    "healthy_fraction": "mean",
}
_STEP_MINUTES = (1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720, 1440)
_UNITS_PER_VALUE = 100
_MAX_DECODED_BYTES = 2**20


class Event(NamedTuple):
    """`time` is in Unix seconds."""

    time: int
    kind: str
    detail: str


class Page(msgspec.Struct, frozen=True, array_like=True):
    """Row `i` covers the `step_minutes` from `first_time + offsets[i]` steps, and only steps with a record have one.

    `columns` has each row's value in hundredths, in the order of `COLUMNS`. Older events than `events` are omitted.
    """

    step_minutes: int = 1
    first_time: int = 0
    offsets: tuple[int, ...] = ()
    columns: tuple[tuple[int | None, ...], ...] = ()
    events: tuple[Event, ...] = ()
    omitted_event_count: int = 0

    def list_rows(self) -> list[dict[str, float | None]]:
        """Return each row's `time` and figures."""
        return [
            {
                "time": self.first_time + offset * self.step_minutes * MINUTE_SECONDS,
                **{
                    name: None if value is None else value / _UNITS_PER_VALUE
                    for name, value in zip(COLUMNS, values, strict=False)
                },
            }
            for offset, *values in zip(self.offsets, *self.columns, strict=False)
        ]

    def limit_events(self, count: int) -> "Page":
        """Return the page with its newest `count` events."""
        dropped_count = max(len(self.events) - count, 0)
        omitted_count = self.omitted_event_count + dropped_count
        return replace(self, events=self.events[dropped_count:], omitted_event_count=omitted_count)


def build_page(
    times: NDArray[np.int64], values: NDArray[np.float32], events: Sequence[Event], max_row_count: int
) -> Page:
    """Return the page of the minutes that start at `times`, with the shortest step that gives `max_row_count` rows.

    `values` is (minutes, columns), with NaN for an unknown value. `max_row_count` is at least 2.
    """
    if not len(times):
        return Page(events=tuple(events))
    longest_step = math.ceil((np.ptp(times) + 1) / MINUTE_SECONDS)
    for step_minutes in (*_STEP_MINUTES, *(1440 * 2**power for power in range(1, longest_step.bit_length()))):
        steps, groups = np.unique(times // (step_minutes * MINUTE_SECONDS), return_inverse=True)
        if len(steps) <= max_row_count:
            break
    columns = tuple(
        _combine_minutes(column, groups, rule) for column, rule in zip(values.T, COLUMNS.values(), strict=True)
    )
    first_time = int(steps[0]) * step_minutes * MINUTE_SECONDS
    return Page(step_minutes, first_time, tuple((steps - steps[0]).tolist()), columns, tuple(events))


def _combine_minutes(values: NDArray[np.float32], groups: NDArray[np.intp], rule: str) -> tuple[int | None, ...]:
    is_known = np.isfinite(values)
    counts, results = np.bincount(groups, is_known), np.bincount(groups, np.where(is_known, values, 0)).astype(float)
    if rule == "mean":
        results /= counts.clip(min=1)
    elif rule == "min":
        results[:] = np.inf
        np.fmin.at(results, groups, values)
    return tuple(
        round(_UNITS_PER_VALUE * result) if count else None for count, result in zip(counts, results, strict=True)
    )


def encode_page(page: Page) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(page), 9, -zlib.MAX_WBITS)


def decode_page(data: bytes) -> Page:
    """Raise `ValueError` if `data` is invalid."""
    try:
        return msgspec.msgpack.decode(
            zlib.decompressobj(-zlib.MAX_WBITS).decompress(data, _MAX_DECODED_BYTES), type=Page
        )
    except (zlib.error, msgspec.DecodeError) as error:
        raise ValueError(f"the page of history is invalid: {error}") from error
