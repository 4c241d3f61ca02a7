"""Finds the sensors that have stopped working, from the newest labelled rows."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.node.results.status import SensorFault
from sheafmesh.storage.types import FloatArray

MIN_FAULT_ROW_COUNT = 16
EARLIER_ROW_COUNT = 256
# Of the earlier rows, the part that had a reading, or a new one. Other sensors are often absent or constant by design.
MIN_WORKING_FRACTION = 0.8
# The labels of a stuck sensor's rows have this part of the earlier rows' variance. A parked vehicle's have less.
MIN_LABEL_VARIANCE_RATIO = 0.25


def find_sensor_faults(
    config: NodeConfig, buffer: SampleBuffer, previous: Mapping[str, SensorFault] = {}
) -> dict[str, SensorFault]:
    """Return the fault of each sensor that has one. A `previous` one outlasts the rows from before it."""
    faults, labels = {}, buffer.get_rows().buffered.samples.labels
    for sensor in config.sensors:
        digests, is_present = buffer.get_reading_digests(sensor)
        start = _find_run_start(digests if is_present[-1:].any() else is_present)
        run, earlier = slice(start, None), slice(max(start - EARLIER_ROW_COUNT, 0), start)
        if sensor in previous and len(digests) - start >= MIN_FAULT_ROW_COUNT:
            faults[sensor] = SensorFault("stuck" if is_present[-1] else "silent", len(digests) - start)
            continue
        if min(start, len(digests) - start) < MIN_FAULT_ROW_COUNT:
            continue
        if not is_present[-1]:
            if is_present[earlier].mean() >= MIN_WORKING_FRACTION:
                faults[sensor] = SensorFault("silent", len(digests) - start)
        elif (np.diff(digests[earlier]) != 0).mean() >= MIN_WORKING_FRACTION and any(
            _has_changing_labels(values[run][-EARLIER_ROW_COUNT:], values[earlier]) for values in labels.values()
        ):
            faults[sensor] = SensorFault("stuck", len(digests) - start)
    return faults


def _find_run_start(values: NDArray[np.generic]) -> int:
    """Return the index from which all `values` equal the last."""
    return int(np.flatnonzero(values != values[-1:]).max(initial=-1)) + 1


def _has_changing_labels(labels: FloatArray, earlier_labels: FloatArray) -> bool:
    return _compute_variance(labels) > MIN_LABEL_VARIANCE_RATIO * _compute_variance(earlier_labels)


def _compute_variance(labels: FloatArray) -> float:
    """Return the sum over the columns of the variance of their known values."""
    return float(np.ma.masked_invalid(labels.astype(np.float64)).var(axis=0).filled(0).sum())
