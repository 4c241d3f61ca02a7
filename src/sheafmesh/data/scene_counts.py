"""Counts the distinct scenes among some of a node's rows, by the rule of the privacy budget."""

import hashlib
from collections.abc import Hashable

import numpy as np

from sheafmesh.data.buffer import RECOUNT_FRACTION, TrainingRows
from sheafmesh.data.clusters import estimate_scene_count, find_scene_clusters
from sheafmesh.data.duplicates import Digests
from sheafmesh.data.scenes import Indices
from sheafmesh.data.sketches import compute_label_sketches

_MAX_CACHED_COUNTS = 256


class SceneCounter:
    """Remembers its counts by the rows' keys and labels, so a round without new samples counts nothing."""

    def __init__(self) -> None:
        self._counts: dict[bytes, float] = {}
        self._slice_counts: dict[Hashable, tuple[Digests, int, float]] = {}  # With the keys and `replaced_row_count`.

    def count_slice(self, rows: TrainingRows, task: str, head_rows: Indices, selection: slice) -> float:
        """Return `count_scenes` for a `selection` of the task's `head_rows`.

        Each arrival shifts a full window of rows. As for the budget, a count holds until `RECOUNT_FRACTION` of the rows
        from which it was sampled are new, or the samples are replaced.
        """
        key, indices = (task, selection.start, selection.stop, selection.step), head_rows[selection]
        row_keys = rows.keys[head_rows[selection.start : selection.stop]]
        counted_keys, replaced_row_count, count = self._slice_counts.get(key, (row_keys, -1, 0.0))
        new_row_count = np.count_nonzero(~np.isin(row_keys, counted_keys))
        if replaced_row_count != rows.replaced_row_count or new_row_count > RECOUNT_FRACTION * len(row_keys):
            if len(self._slice_counts) >= _MAX_CACHED_COUNTS:
                self._slice_counts.clear()
            self._slice_counts[key] = row_keys, rows.replaced_row_count, (count := self.count_scenes(rows, indices))
        return min(count, len(np.unique(rows.scenes[indices])))

    def count_scenes(self, rows: TrainingRows, indices: Indices) -> float:
        """Return `len(indices)` times the least fraction of any sensor's readings that are distinct scenes."""
        labels = np.concatenate([values[indices] for values in rows.samples.labels.values()], axis=1)
        if (key := hashlib.blake2b(rows.keys[indices].tobytes() + labels.tobytes()).digest()) not in self._counts:
            fraction = 1.0
            for readings, sketches in zip(rows.samples.inputs.values(), rows.sketches, strict=True):
                is_present = ~np.isnan(sketches[indices, 0])
                if len(present := indices[is_present]):
                    label_sketches = compute_label_sketches(values[present] for values in rows.samples.labels.values())
                    clusters = find_scene_clusters(sketches[present], label_sketches, (readings, present))
                    fraction = min(fraction, estimate_scene_count(sketches[present], clusters) / len(present))
            if len(self._counts) >= _MAX_CACHED_COUNTS:
                self._counts.clear()
            self._counts[key] = fraction * len(indices)
        return min(self._counts[key], len(np.unique(rows.scenes[indices])))
