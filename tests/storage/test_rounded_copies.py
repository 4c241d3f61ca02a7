"""A file that is saved again with fewer digits brings back no deleted row, and new recordings are not taken for one."""

from contextlib import nullcontext

import numpy as np
import pytest

from sheafmesh.storage.errors import AmbiguousSampleError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch, SampleSelection

POSITIONS = np.random.default_rng(0).uniform(-1, 1, (100, 2))
CONVERSIONS = {
    "15 digits": np.vectorize(lambda value: float(f"{value:.15g}")),
    "float32": np.float32,
    "float32 as text": np.vectorize(lambda value: float(str(np.float32(value)))),
}


def build_file(positions):
    return SampleBatch({"position": positions}, {"beam": np.ones((len(positions), 4), np.float32)})


@pytest.mark.parametrize("convert_values", CONVERSIONS.values(), ids=CONVERSIONS)
@pytest.mark.parametrize("rows", [np.r_[:100], np.r_[7:40, 45:90]], ids=["whole", "edited"])
def test_copy_in_another_precision_is_refused(convert_values, rows):
    store = MemoryStore()
    store.add_samples(Source("drive"), build_file(POSITIONS))
    store.delete_samples(SampleSelection())
    copy = build_file(convert_values(POSITIONS[rows]))
    for source in (Source("drive"), Source("copy"), Source("drive", equal_rows="skip")):
        with pytest.raises(AmbiguousSampleError, match="another precision"):
            store.add_samples(source, copy)
    assert store.add_samples(Source("exact", equal_rows="skip"), build_file(POSITIONS)).sample_count == 0
    assert store.add_samples(Source("new", True, equal_rows="store"), copy).sample_count == len(rows)


def test_repeated_route_and_parking_are_new_although_float32_cannot_tell_their_rows_apart():
    store, rng = MemoryStore(), np.random.default_rng(0)
    for day in range(20):
        route = np.r_[np.zeros(100), rng.uniform(0, 8e-6, 300).cumsum()]  # Steps of up to 0.9 m.
        positions = np.c_[52.52 + route, np.full(400, 13.4)] + rng.normal(0, 1e-8, (400, 2))
        assert len(store.add_samples(Source(f"day {day}"), build_file(positions)).added) == 400


def test_overlapping_traces_of_a_parked_vehicle_are_new():
    store, rng = MemoryStore(), np.random.default_rng(0)
    for day in range(5):
        positions = np.array([33.42, -111.93]) + rng.normal(0, 1e-6, (607, 2))
        traces = np.stack([positions[index : index + 8] for index in range(600)])
        assert len(store.add_samples(Source(f"day {day}"), build_file(traces)).added) == 600


def test_recurring_positions_with_other_integer_readings_are_new():
    store, rng = MemoryStore(), np.random.default_rng(0)
    for day in range(2):
        inputs = {"position": POSITIONS, "camera": rng.integers(256, size=(100, 16), dtype=np.uint8)}
        assert (
            len(store.add_samples(Source(f"day {day}"), SampleBatch(inputs, build_file(POSITIONS).labels)).added) == 100
        )


@pytest.mark.parametrize(("row_count", "is_copy"), [(20, False), (24, True)])
def test_run_between_differing_rows_must_be_longer(row_count, is_copy):
    store, positions = MemoryStore(), POSITIONS + 1
    store.add_samples(Source("first"), build_file(POSITIONS))
    positions[10 : 10 + row_count] = np.float32(POSITIONS[10 : 10 + row_count])

    with pytest.raises(AmbiguousSampleError, match="another precision") if is_copy else nullcontext():
        assert store.add_samples(Source("second"), build_file(positions)).sample_count == 200
