"""Recognises the earlier files with which a file without ids starts, also after classes or arrays were added."""

from collections.abc import Sequence

from sheafmesh.storage.fingerprints import NO_CLASSES, Fingerprint, hash_values
from sheafmesh.storage.sample_history import SampleHistory


class FilePrefixes:
    """The hashes of the first n of `rows`, for every n. `content_hash` is that of all rows."""

    def __init__(self, rows: Sequence[Fingerprint]) -> None:
        self._rows = rows
        self._row_counts: dict[tuple[tuple[str, ...], tuple[str, ...]], dict[int, int]] = {}
        self.content_hash = next(reversed(self._get_row_counts(tuple(rows[0].inputs), tuple(rows[0].labels))))

    def measure_source(self, history: SampleHistory) -> int:
        """Return the row count of the file that added a sample, or 0 if that file is no prefix of this one."""
        if history.origin is None:
            return 0
        return self._get_row_counts(*history.list_first_arrays()).get(history.origin.content_hash, 0)

    def _get_row_counts(self, sensors: tuple[str, ...], tasks: tuple[str, ...]) -> dict[int, int]:
        """Return the length of each prefix by the hash of its `sensors` and `tasks`, if the file has them all."""
        if (sensors, tasks) not in self._row_counts:
            row_counts, prefix_hash = self._row_counts.setdefault((sensors, tasks), {}), hash_values(sensors, tasks)
            if self._rows[0].inputs.keys() >= set(sensors) and self._rows[0].labels.keys() >= set(tasks):
                for row_count, row in enumerate(self._rows, 1):
                    labels = (row.labels[task] for task in tasks)
                    hashes = [item.value_hash if item.class_hash == NO_CLASSES else item.class_hash for item in labels]
                    prefix_hash = hash_values(prefix_hash, [row.inputs[name] for name in sensors], hashes)
                    row_counts[prefix_hash] = row_count
        return self._row_counts[sensors, tasks]
