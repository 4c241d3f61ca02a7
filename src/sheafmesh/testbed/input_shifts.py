"""The event `input_shift`: a sensor's readings change, as at nightfall or in fog, while their labels do not."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from sheafmesh.storage.ragged import build_ragged, is_ragged
from sheafmesh.storage.types import Readings, SampleBatch
from sheafmesh.testbed.scenario import Event


def shift_batch(batch: SampleBatch, events: Sequence[Event], rng: np.random.Generator) -> SampleBatch:
    """Return `batch` after each of `events` in turn."""
    inputs = dict(batch.inputs)
    for event in events:
        if event.sensor in inputs:
            inputs[event.sensor] = _shift_readings(inputs[event.sensor], event, rng)
    return replace(batch, inputs=inputs) if events else batch


def _shift_readings(readings: Readings, event: Event, rng: np.random.Generator) -> Readings:
    """The dtype stays, so integer readings are rounded and saturate as a sensor's would."""
    if is_ragged(readings):
        return build_ragged([_shift_readings(row, event, rng) for row in readings])
    values = readings * np.float32(event.factor) + np.float32(event.offset)
    if event.noise:
        values += np.float32(event.noise) * rng.standard_normal(readings.shape, np.float32)
    if readings.dtype.kind != "f":
        limits = (0, 1) if readings.dtype.kind == "b" else (np.iinfo(readings.dtype).min, np.iinfo(readings.dtype).max)
        values = np.rint(values).clip(*limits)
    return np.asarray(values, readings.dtype)
