"""A privacy budget belongs to the readings on which it was spent."""

import struct

import msgspec
import numpy as np
import pytest

from sheafmesh.data.reading_sets import ReadingSet
from sheafmesh.runtime.daemon.record_file import SLOT_BYTES
from sheafmesh.sync.exposure import ExposureLedger, merge_exposure_records


def draw_readings(seed, row_count=200, value_count=32):
    return np.random.default_rng(seed).normal(size=(row_count, value_count))


def select_readings(ledger, readings, distinct_count=None):
    """Return the exposure that `ledger` has for `readings`."""
    ledger.select_readings(ReadingSet(readings, distinct_count or len(readings), np.zeros(len(readings), np.intp)))
    return ledger.account.exposure


def expose_readings(record, readings, distinct_count=None):
    """Return the record after a start from `record`, and a further exposure of 5."""
    ledger = ExposureLedger(record)
    ledger.account.exposure = select_readings(ledger, readings, distinct_count) + 5
    return ledger.take_record()


CHANGES = {
    "shuffled": lambda old, new: old[::-1],
    "subset": lambda old, new: old[:30],
    "one_among_new": lambda old, new: np.vstack([old[:1], new]),
    "float16": lambda old, new: old.astype(np.float16).astype(float),
    "rounded_among_new": lambda old, new: np.vstack([old.round(2), new]),
    "other_units": lambda old, new: 100 * old + 7,
}


@pytest.mark.parametrize("value_count", [2, 32, 128])
@pytest.mark.parametrize("change", CHANGES)
def test_only_new_readings_get_a_new_budget(change, value_count):
    old, new = (draw_readings(seed, 200, value_count) for seed in (1, 2))
    record = expose_readings(None, old)
    assert select_readings(ExposureLedger(record), CHANGES[change](old, new)) == 5
    assert select_readings(ExposureLedger(record), new) == 0


@pytest.mark.parametrize("noise", [0.1, 0.5, 0.8])
def test_new_frames_of_the_same_scenes_get_no_new_budget(noise):
    old, new = (np.repeat(draw_readings(1, 40), 5, axis=0) + noise * draw_readings(seed) for seed in (2, 3))
    assert select_readings(ExposureLedger(expose_readings(None, old, 40)), new, 40) == 5


def test_readings_keep_their_exposure_while_others_replace_them():
    record = None
    for seed in range(1, 13):
        record = expose_readings(record, draw_readings(seed))
    assert [select_readings(ExposureLedger(record), draw_readings(seed)) for seed in range(1, 14)] == [5] * 12 + [0]


def test_window_gets_a_new_budget_once_its_exposed_readings_have_left():
    readings = draw_readings(1, 200)
    ledger, exposures = ExposureLedger(expose_readings(None, readings[:100])), []
    for start in (25, 50, 99, 100):
        exposures.append(select_readings(ledger, readings[start : start + 100]))
        ledger.take_record()
    assert exposures == [5, 5, 5, 0]


def test_exposure_of_an_earlier_release_belongs_to_the_stored_readings():
    ledger = ExposureLedger(struct.pack("<d", 3.0))
    assert select_readings(ledger, draw_readings(1)) == 3
    record = ledger.take_record()
    assert [select_readings(ExposureLedger(record), draw_readings(seed)) for seed in (1, 2)] == [3, 0]


def test_ledgers_of_many_encoders_fit_beside_the_identity_and_renew_nothing():
    record = expose_readings(None, draw_readings(1, 400))
    merged = merge_exposure_records({}, {f"engine/{index:016x}/radar/exposure": record for index in range(64)})
    assert len(merged) == 64
    assert len(msgspec.msgpack.encode(merged)) < SLOT_BYTES - 1000
    assert {select_readings(ExposureLedger(value), draw_readings(1, 30)) for value in merged.values()} == {5}


@pytest.mark.parametrize("step", [20, 400])
@pytest.mark.parametrize("change", ["shuffled", "float16"])
def test_readings_keep_their_exposure_after_a_stream_has_overlapped_and_replaced_them(change, step):
    readings = draw_readings(1, 1240)
    record = expose_readings(None, readings[:40])
    for stop in range(40 + step, len(readings) + 1, step):
        record = expose_readings(record, readings[max(0, stop - 440) : stop])
    assert select_readings(ExposureLedger(record), CHANGES[change](readings[:40], None)) >= 5
    assert select_readings(ExposureLedger(record), readings[300:400]) >= 5
