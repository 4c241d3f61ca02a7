"""Limits the weight of one scene in a node's shared updates.

The privacy budget assumes that the distinct readings weigh about the same. One that is repeated far more often than
the others would stand out among them. journal/bugs/repeated-scene-stands-out.md has the measurements.
"""

import numpy as np
from numpy.typing import NDArray

from sheafmesh.data.buffer import SampleBuffer

MAX_SIZE_RATIO = 2.0  # Of a scene's rows that train to those of the median scene.


def find_surplus_readings(buffer: SampleBuffer, sensor: str) -> NDArray[np.bool_]:
    """Return which readings of `sensor` in `buffer.get_rows` to leave out. The choice follows from the rows' keys."""
    rows = buffer.get_rows()
    sketches, is_surplus = rows.sketches[list(rows.samples.inputs).index(sensor)], np.zeros(len(rows.keys), np.bool_)
    if len(indices := np.flatnonzero(~np.isnan(sketches[:, 0]))):
        sizes = buffer.get_scene_clusters(sensor).compute_scene_sizes(sketches[indices])
        sizes = np.maximum(sizes, np.bincount(rows.scenes[indices])[rows.scenes[indices]])
        counts = np.cumsum(1 / (ordered := np.sort(sizes)))
        max_size = MAX_SIZE_RATIO * ordered[counts.searchsorted(counts[-1] / 2)]
        is_surplus[indices] = rows.keys[indices] / 2.0**64 * sizes > max_size
    return is_surplus
