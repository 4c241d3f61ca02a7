"""Limits the weight of one scene in a node's shared updates.

The privacy budget assumes that the distinct readings weigh about the same. One that is repeated far more often than
the others would stand out among them. journal/bug-repeated-scene-stands-out.md has the measurements.
"""

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.buffer import TrainingRows
from sheafmesh.data.duplicates import list_cluster_sizes
from sheafmesh.data.sketches import compute_sketches

MAX_SIZE_RATIO = 2.0  # Of a scene's rows that train to those of the median scene.


def find_surplus_readings(rows: TrainingRows, sensor: str) -> NDArray[np.bool_]:
    """Return which readings of `sensor` to leave out. The choice follows from the rows' keys, so it is stable."""
    sketches, is_surplus = rows.sketches[list(rows.samples.inputs).index(sensor)], np.zeros(len(rows.keys), np.bool_)
    if len(indices := np.flatnonzero(~np.isnan(sketches[:, 0]))):
        labels = compute_sketches(np.concatenate([values[indices] for values in rows.samples.labels.values()], axis=1))
        # Distinct rows that resemble white noise are one cluster in the second estimate, which hides a scene's weight.
        for estimate in list_cluster_sizes(sketches[indices] - np.median(sketches[indices], axis=0), labels):
            sizes = np.maximum(estimate, np.bincount(rows.scenes[indices])[rows.scenes[indices]])
            counts = np.cumsum(1 / (ordered := np.sort(sizes)))
            max_size = MAX_SIZE_RATIO * ordered[counts.searchsorted(counts[-1] / 2)]
            is_surplus[indices] |= rows.keys[indices] / 2.0**64 * sizes > max_size
    return is_surplus
