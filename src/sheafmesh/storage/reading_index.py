"""The table `readings`, which finds the samples that have a row's readings. It has one entry for each reading.

The `rounded_inputs` of an anchor (`copy_check.py`) have further entries, which only `find_anchors` finds. One more
entry marks its source as corrected.
"""

import sqlite3
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import cycle, islice

from sheafmesh.storage.fingerprints import ReadingHashes, hash_values
from sheafmesh.storage.sample_history import SampleHistory
from sheafmesh.storage.sample_ids import NO_SOURCE
from sheafmesh.storage.schema import Manifest
from sheafmesh.storage.statements import MAX_ROW_COUNT, format_placeholders, insert_rows

# The keys are random, so entries that are inserted in their order share the writes of their pages.
_SORTED_SAMPLE_COUNT = 2**16
# Of a source's samples that one transaction corrects, the first so many are anchors, and then one in so many.
ANCHOR_INTERVAL = 16
_ANCHOR_KEY_SALT = hash_values("rounded")
_CORRECTED_SOURCE_KEY = hash_values("corrected")
_SELECT_NEXT_ENTRY = """
SELECT source_id, sequence FROM readings WHERE key = ? AND (source_id, sequence) >= (?, ?)
ORDER BY source_id, sequence LIMIT 1
"""


class ReadingIndex:
    """The index inside one transaction. `sensor_sets` has each combination of sensors of an indexed sample."""

    def __init__(self, connection: sqlite3.Connection, sensor_sets: list[tuple[str, ...]]) -> None:
        self._connection, self._execute = connection, connection.execute
        self._sensor_sets = sensor_sets

    def add_samples(self, histories: Iterable[SampleHistory]) -> None:
        """Let `find_equal_samples` find the samples, and extend `sensor_sets`."""
        sample_entries = map(self._list_entries, histories)
        while step := list(islice(sample_entries, _SORTED_SAMPLE_COUNT)):
            entries = sorted(entry for entries in step for entry in entries)
            for start in range(0, len(entries), MAX_ROW_COUNT):
                insert_rows(self._connection, "readings", entries[start : start + MAX_ROW_COUNT])

    def remove_sample(self, history: SampleHistory) -> None:
        """Undo `add_samples`. The history's `inputs` must not have changed since."""
        for entry in self._list_entries(history):
            self._execute("DELETE FROM readings WHERE key = ? AND source_id = ? AND sequence = ?", entry)

    def update_anchors(self, history: SampleHistory, counts: Counter[int], manifest: Manifest) -> None:
        """Make a newly corrected sample an anchor, if it is its turn. `counts` has the earlier ones, by source."""
        count = counts[history.source_id]
        counts[history.source_id] += 1
        if count < ANCHOR_INTERVAL or count % ANCHOR_INTERVAL == 0:
            entries = set(self._list_entries(history))
            history.is_anchor = manifest.has_anchors = True
            if history.sequence <= manifest.indexed_sequence:
                insert_rows(self._connection, "readings", sorted(set(self._list_entries(history)) - entries))

    def find_equal_samples(self, readings: ReadingHashes, excluded_source_id: int | None = None) -> Iterator[int]:
        """Yield the sequences of the samples that have `readings`, for all sensors that both have.

        A leapfrog join intersects the sensors' index ranges, so the rarest reading bounds the number of lookups.
        """
        for sensors in self._sensor_sets:
            keys, position, match_count = _compute_keys(sensors, readings), (NO_SOURCE, 0), 0
            for key in cycle(keys):
                if (found := self._execute(_SELECT_NEXT_ENTRY, (key, *position)).fetchone()) is None:
                    break
                position, match_count = found, match_count + 1 if found == position else 1
                if found[0] == excluded_source_id:
                    position, match_count = (found[0], 2**63 - 1), 0
                elif match_count == len(keys):
                    yield found[1]
                    position, match_count = (found[0], found[1] + 1), 0

    def has_any_reading(self, rows: Iterable[ReadingHashes], excluded_source_id: int) -> bool:
        """Return False only if `find_equal_samples` has no result for any of `rows`. It takes few statements."""
        keys = [key for readings in rows for sensors in self._sensor_sets for key in _compute_keys(sensors, readings)]
        for start in range(0, len(keys), MAX_ROW_COUNT):
            step = keys[start : start + MAX_ROW_COUNT]
            select = f"SELECT 1 FROM readings WHERE key IN {format_placeholders(len(step))} AND source_id"
            # Unlike `!=`, two ranges do not visit the excluded source's entries.
            if self._execute(
                f"{select} < ? UNION ALL {select} > ? LIMIT 1", [*step, excluded_source_id] * 2
            ).fetchone():
                return True
        return False

    def find_anchors(self, hashes: Iterable[int], excluded_source_id: int) -> Iterator[tuple[int, int]]:
        """Yield each of `hashes` that is in an anchor's `rounded_inputs`, with its sequence. Few suffice for each."""
        keys = [value ^ _ANCHOR_KEY_SALT for value in hashes]
        for start in range(0, len(keys), MAX_ROW_COUNT):
            step = keys[start : start + MAX_ROW_COUNT]
            query = (
                f"SELECT key, sequence FROM readings WHERE key IN {format_placeholders(len(step))} AND source_id != ?"
            )
            for key, sequence in self._execute(
                f"{query} LIMIT {MAX_ROW_COUNT}", [*step, excluded_source_id]
            ).fetchall():
                yield key ^ _ANCHOR_KEY_SALT, sequence

    def iterate_corrected_sources(self) -> Iterator[int]:
        """Yield the id of each source that has an anchor."""
        source_id = NO_SOURCE
        while found := self._execute(_SELECT_NEXT_ENTRY, (_CORRECTED_SOURCE_KEY, source_id, 2**63 - 1)).fetchone():
            yield (source_id := found[0])

    def _list_entries(self, history: SampleHistory) -> list[tuple[int, int, int]]:
        sensors = tuple(sorted(history.inputs))
        if sensors not in self._sensor_sets:
            self._sensor_sets.append(sensors)
        keys = _compute_keys(sensors, history.inputs)
        if history.is_anchor:
            keys += [value ^ _ANCHOR_KEY_SALT for value in history.rounded_inputs.values()]
            keys.append(_CORRECTED_SOURCE_KEY)
        return [(key, history.source_id, history.sequence) for key in keys]


def _compute_keys(sensors: tuple[str, ...], readings: ReadingHashes) -> list[int]:
    """Return the keys that a sample with readings of exactly `sensors` has if it agrees with `readings`."""
    if not sensors:
        return [] if readings else [0]
    return [_hash_sensors(sensors) ^ readings[sensor] for sensor in sensors if sensor in readings]


_hash_sensors = cache(hash_values)
