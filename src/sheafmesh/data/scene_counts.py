"""Counts the distinct scenes among some of a node's rows, by the rule of the privacy budget."""

import hashlib

import numpy as np

from sheafmesh.data.buffer import TrainingRows
from sheafmesh.data.clusters import estimate_scene_count, find_scene_clusters
from sheafmesh.data.scenes import Indices
from sheafmesh.data.sketches import compute_sketches

_MAX_CACHED_COUNTS = 256


class SceneCounter:
    """Remembers its counts by the rows' keys and labels, so a round without new samples counts nothing."""

    def __init__(self) -> None:
        self._counts: dict[bytes, float] = {}

    def count_scenes(self, rows: TrainingRows, indices: Indices) -> float:
        """Return `len(indices)` times the least fraction of any sensor's readings that are distinct scenes."""
        labels = np.concatenate([values[indices] for values in rows.samples.labels.values()], axis=1)
        if (key := hashlib.blake2b(rows.keys[indices].tobytes() + labels.tobytes()).digest()) not in self._counts:
            fraction = 1.0
            for readings, sketches in zip(rows.samples.inputs.values(), rows.sketches, strict=True):
                is_present = ~np.isnan(sketches[indices, 0])
                if len(present := indices[is_present]):
                    clusters = find_scene_clusters(
                        sketches[present], compute_sketches(labels[is_present]), (readings, present)
                    )
                    fraction = min(fraction, estimate_scene_count(sketches[present], clusters) / len(present))
            if len(self._counts) >= _MAX_CACHED_COUNTS:
                self._counts.clear()
            self._counts[key] = fraction * len(indices)
        return min(self._counts[key], len(np.unique(rows.scenes[indices])))
