"""The work of a small ingest without ids does not grow with the samples that share only some of its readings."""

import numpy as np
import pytest

from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch


def add_rows(store, class_count, radar, sensors=("position", "radar")):
    inputs = {"position": np.ones((len(radar), 2)), "radar": np.c_[radar]}
    labels = {"beam": np.eye(class_count, dtype="f4")[np.isnan(radar).astype(int)]}
    batch = SampleBatch({name: inputs[name] for name in sensors}, labels)
    return store.add_samples(Source(f"from {radar[0]}", equal_rows="store" if np.isnan(radar[0]) else "refuse"), batch)


@pytest.mark.parametrize("new_radar", [[-1.0], [-1.0] * 4, [np.nan]], ids=["one row", "held", "missing"])
@pytest.mark.parametrize(
    ("class_count", "sensors"), [(3, ("position", "radar")), (4, ("position",))], ids=["added class", "added sensor"]
)
def test_new_rows_at_a_constant_position_take_few_statements(class_count, sensors, new_radar):
    store, radar, statements = MemoryStore(), np.arange(300.0), []
    add_rows(store, class_count, radar, sensors)
    assert add_rows(store, 4, radar).extended_count == 300

    store._connection.set_trace_callback(statements.append)
    assert len(add_rows(store, 4, new_radar).added) == len(new_radar)
    assert len(statements) <= 20 + 15 * len(new_radar)
