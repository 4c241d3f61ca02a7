"""A seeded property test: no arrangement of a stationary site's correct rows changes a label or loses a class."""

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.readings import find_usable_readings
from sheafmesh.storage.types import SampleBatch
from tests.data.support import build_config
from tests.tasks.test_beam_powers import create_powers
from tests.tasks.test_drift_filter import correct_labels

_CONFIG = build_config((2,))
_FLEET = replace(_CONFIG.fleet, tasks={**_CONFIG.fleet.tasks, "rate": TaskDefinition(factory="regression")})
CONFIG = replace(_CONFIG, fleet=_FLEET, tasks=("beam", "rate"), beam_count=32)
DRIVE_COUNT, FRAME_COUNT = 24, 50


def draw_drives(rng):
    """Return the (drives, frames) measured positions and best beams. Each drive has one position error."""
    positions = np.stack([np.linspace(0, 1, FRAME_COUNT)[:: rng.choice([-1, 1])] for _ in range(DRIVE_COUNT)])
    errors = rng.normal(0, rng.uniform(0.002, 0.02), (DRIVE_COUNT, 1))
    return rng.normal(positions + errors, 0.001), rng.normal(6 + 16 * positions, 0.2)


def draw_order(arrangement, beams, rng):
    """Return the rows of the flattened `beams` in their order of arrival."""
    rows = np.arange(beams.size).reshape(beams.shape)
    if arrangement == "interleaved":
        return rows.reshape(-1, rng.choice([2, 3, 6, 12, 24]), FRAME_COUNT).transpose(0, 2, 1).ravel()
    if arrangement == "by_class":
        return np.argsort(rng.permutation(32)[beams.round().astype(int).ravel()], kind="stable")
    return rng.permutation(rows.ravel() if arrangement == "shuffled" else rows).ravel()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("arrangement", ["drives", "interleaved", "shuffled", "by_class"])
def test_correct_rows_keep_their_labels_and_keep_training(arrangement, seed):
    rng = np.random.default_rng(seed)
    readings, beams = draw_drives(rng)
    order = draw_order(arrangement, beams, rng)
    readings, labels = readings.ravel()[order], create_powers(beams.ravel()[order])
    positions = np.column_stack([readings, rng.normal(0, 0.01, len(order))])
    rates = 10.0 ** rng.integers(-6, 7) * rng.normal(5 + readings, 0.1)[:, None]
    buffer, start = SampleBuffer(CONFIG), 0

    for stop in (*np.sort(rng.choice(np.arange(50, len(order)), 3, replace=False)), len(order)):
        rows, start = slice(start, stop), stop
        buffer.add_samples(SampleBatch({"sensor": positions[rows]}, {"beam": labels[rows], "rate": rates[rows]}))

        assert find_usable_readings(buffer.samples.inputs["sensor"]).sum() == stop
        np.testing.assert_array_equal(correct_labels(readings[:stop], labels[:stop]).labels, labels[:stop])
