"""Histories for the samples of format versions 1 to 3.

The migration gives each stored sample its history. A removed or relabelled one left only a tombstone, with hashes of
its id and of its whole value, so its history is written when its row is sent again.
"""

import sqlite3
import zlib
from collections.abc import Iterable, Iterator
from itertools import count

import msgspec
import numpy as np

from sheafmesh.storage import legacy_ids, schema
from sheafmesh.storage.fingerprints import MISSING_LABEL, ClassNames, Layout, hash_bytes, order_by_class_keys
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample, decode_sample, round_sample
from sheafmesh.storage.sample_history import UNKNOWN_LAYOUT, HistoryTable, SampleHistory, select_layout_hash
from sheafmesh.storage.sample_ids import compute_digest, is_derived_from, is_derived_id
from sheafmesh.storage.types import SampleLayout

# Marks the hash of a part of a removed sample. It matches only a row without further arrays, which may be corrected.
_PART_PREFIX = b"part"


def migrate_samples(
    connection: sqlite3.Connection, manifest: schema.Manifest, format_version: int, class_keys: ClassNames
) -> None:
    """Write the history of each stored sample, and complete the layouts and the label sizes in `manifest`.

    `class_keys` apply to the labels of their own size.
    """
    sensors: set[str] = set()
    has_deletions = connection.execute("SELECT 1 FROM tombstones WHERE eviction_index IS NULL LIMIT 1").fetchone()
    id_formats: set[str | None] = set(legacy_ids.COMMON_FORMATS if has_deletions else ())
    name_sets = {layout.array_names for layout in manifest.sample_layouts}
    for row in connection.execute("SELECT id, checksum, value FROM samples"):
        inputs, labels = decode_sample(schema.verify_row("samples", *row))
        sensors.update(inputs)
        id_formats.add(legacy_ids.find_id_format(row[0]))
        manifest.legacy_label_sizes |= {task: label.shape[0] for task, label in labels.items()}
        if format_version < 3:
            name_sets.add(tuple(sorted(inputs | labels)))
    manifest.legacy_id_formats = tuple(sorted(filter(None, id_formats)))
    if format_version < 3:
        manifest.legacy_array_names = tuple(sorted({*sensors, *manifest.legacy_label_sizes}))
    elif manifest.sample_layouts:  # A tombstone of a later layout also has the hash of this part.
        manifest.legacy_array_names = manifest.sample_layouts[0].array_names
    manifest.sample_layouts = sorted(
        SampleLayout(names, is_rounded) for names in name_sets for is_rounded in {False, manifest.has_rounded_ids}
    )
    table, layouts = HistoryTable(connection), dict[tuple[object, ...], Layout]()
    query = "SELECT rowid, id, arrival_time, value FROM samples ORDER BY rowid"
    for sequence, sample_id, arrival_time, value in connection.execute(query):
        sample = decode_sample(value)
        present_names = frozenset(sample.inputs | sample.labels)
        all_sizes = manifest.legacy_label_sizes | {task: label.shape[0] for task, label in sample.labels.items()}
        if (key := (present_names, *all_sizes.values())) not in layouts:
            names = set(min(filter(present_names.issubset, sorted(name_sets)), key=len, default=present_names))
            sizes = {task: size for task, size in all_sizes.items() if task in names}
            layouts[key] = _build_layout(names & sensors, sizes, class_keys)
            if all_sizes not in (manifest.legacy_label_sizes, *manifest.other_legacy_label_sizes):
                manifest.other_legacy_label_sizes.append(all_sizes)
        layout = layouts[key]
        layout_hash = select_layout_hash(sample_id, value, layout)
        history = SampleHistory(sequence, arrival_time, layout_hash, is_legacy=True)
        history.is_rounded = manifest.has_rounded_ids and not arrival_time
        if history.is_rounded and layout_hash is not None:
            history.layout_hash = UNKNOWN_LAYOUT
        history.add_row(layout.compute_fingerprint(sample, history.is_rounded))
        table.save_history(history)
        manifest.last_sequence = sequence


def has_unconverted_deletions(connection: sqlite3.Connection) -> bool:
    """Return whether the tombstone of a deletion or a relabelling has no history of a removed sample."""
    has_history = "EXISTS (SELECT 1 FROM histories WHERE histories.id_hash = tombstones.id_hash)"
    query = f"SELECT 1 FROM tombstones WHERE eviction_index IS NULL AND NOT {has_history} LIMIT 1"
    return connection.execute(query).fetchone() is not None


class TombstoneConverter:
    """Converts the tombstones that match the rows of one batch."""

    def __init__(
        self, connection: sqlite3.Connection, manifest: schema.Manifest, layout: Layout, arrival_time: float
    ) -> None:
        self._execute = connection.execute
        self._table = HistoryTable(connection)
        self._aliases = legacy_ids.AliasAssigner(self._table)
        self._manifest = manifest
        self._layout = layout
        self._arrival_time = arrival_time
        self._has_tombstones = schema.has_tombstones(connection)
        self._visited_digests: set[str] = set()
        # A batch that cannot reproduce the hashes of the content is matched by its ids alone.
        self._is_comparable = {*layout.sensors, *layout.label_sizes}.issuperset(manifest.legacy_array_names)

    def convert_tombstones(self, sample_id: str, value: bytes) -> Iterator[SampleHistory]:
        """Write and yield the histories that the tombstones of a row, and of the rows that equal it, stand for."""
        if not self._has_tombstones:
            return
        if is_derived_from(sample_id, value):
            yield from self._convert_equal_rows(value)
        yield from self._convert_id(sample_id, value)

    def find_by_earlier_id(self, sample_id: str, value: bytes) -> list[SampleHistory]:
        """Return the samples that an earlier release may have stored for a row whose given id is unknown."""
        histories, id_formats = [], self._manifest.legacy_id_formats
        for spelling in legacy_ids.list_spellings(sample_id, id_formats):
            list(self.convert_tombstones(spelling, value))
            histories += [history for history in self._table.find_all(spelling) if history.is_legacy]
        if histories or legacy_ids.DERIVED_FORMAT not in id_formats or not legacy_ids.is_integer_id(sample_id):
            return histories
        if self._has_tombstones:
            list(self._convert_equal_rows(value))
        return list(filter(None, [self._aliases.assign_alias(sample_id, self._compute_digests(value))]))

    def find_legacy_samples(self, sample_id: str, value: bytes) -> list[SampleHistory]:
        """Return the samples of an earlier release that have the id which a row would have had with `value`."""
        if is_derived_id(sample_id):
            parts = {
                f"{digest}-{sample_id.partition('-')[2]}": part for digest, part in self._compute_digests(value).items()
            }
        else:
            parts = dict.fromkeys(
                [sample_id, *legacy_ids.list_spellings(sample_id, self._manifest.legacy_id_formats)], value
            )
        for item in parts.items() if self._has_tombstones else ():
            list(self._convert_id(*item))
        return [history for key in parts for history in self._table.find_all(key) if history.is_legacy]

    def _compute_digests(self, value: bytes) -> dict[str, bytes]:
        """Return each digest that the row's derived id may have had, with the part of `value` behind it."""
        return {
            compute_digest(encoding): part
            for part in self._list_parts(value)
            for encoding in ((part, round_sample(part)) if self._manifest.has_rounded_ids else (part,))
        }

    def _convert_equal_rows(self, value: bytes) -> Iterator[SampleHistory]:
        for digest, part in self._compute_digests(value).items():
            if digest not in self._visited_digests:
                for equal_id in (f"{digest}-{occurrence}" for occurrence in count(1)):
                    if not self._load_tombstones(equal_id) and not self._table.find_all(equal_id):
                        break
                    self._visited_digests.add(digest)
                    yield from self._convert_id(equal_id, part)

    def _load_tombstones(self, sample_id: str) -> dict[int, int | None]:
        query = "SELECT content_hash, eviction_index FROM tombstones WHERE id_hash = ?"
        return dict(self._execute(query, (hash_bytes(sample_id.encode()),)))

    def _convert_id(self, sample_id: str, value: bytes) -> Iterator[SampleHistory]:
        if not (tombstones := self._load_tombstones(sample_id)):
            return
        parts = {hash_bytes(_PART_PREFIX + value): value}
        if self._manifest.has_rounded_ids:
            parts[hash_bytes(_PART_PREFIX + msgspec.msgpack.encode(decode_sample(round_sample(value))))] = value
        for part in self._list_parts(value) + self._list_extended_values(sample_id, value):
            parts |= {hash_bytes(part): part, zlib.crc32(round_sample(part)): part}
        if not self._is_comparable and self._table.find_stored(sample_id) is None:
            parts.setdefault(next(iter(tombstones)), value)
        content_hash = next(filter(tombstones.__contains__, parts), None)
        if content_hash is not None:
            yield from self._write_history(sample_id, decode_sample(parts[content_hash]), tombstones[content_hash])

    def _write_history(
        self, sample_id: str, sample: StoredSample, eviction_index: int | None
    ) -> Iterator[SampleHistory]:
        sizes = {task: label.shape[0] for task, label in sample.labels.items()}
        layout = _build_layout(sample.inputs, sizes, self._layout.class_names)
        for history in self._table.find_all(sample_id):
            row = layout.compute_fingerprint(sample, history.is_rounded)
            if history.matches_readings(row):
                for task, label in row.labels.items():
                    is_known = any(item[:2] == label[:2] for item in history.list_labels(task))  # Its class may differ.
                    if not is_known and not history.has_label(task, label):
                        later_labels = history.labels.get(task, [MISSING_LABEL]) + history.corrections.get(task, [])
                        history.labels[task], history.corrections[task] = [label], later_labels
                break
        else:
            self._manifest.last_sequence += 1
            layout_hash = UNKNOWN_LAYOUT if is_derived_id(sample_id) else None
            history = SampleHistory(self._manifest.last_sequence, self._arrival_time, layout_hash, is_legacy=True)
            history.mark_removed(sample_id, eviction_index)
            history.add_row(layout.compute_fingerprint(sample))
        self._table.save_history(history)
        yield history

    def _list_parts(self, value: bytes) -> list[bytes]:
        """Return `value`, and the row in each earlier layout and with the earlier label sizes, the largest first."""
        variants, class_keys = [sample := decode_sample(value)], self._layout.class_names
        for sizes in (self._manifest.legacy_label_sizes, *self._manifest.other_legacy_label_sizes):
            labels = {
                task: _resize_label(label, sizes.get(task), class_keys.get(task))
                for task, label in sample.labels.items()
            }
            variants.append(StoredSample(sample.inputs, labels))
        parts = {
            msgspec.msgpack.encode(variant.select_arrays(names))
            for names, _ in self._manifest.sample_layouts
            for variant in variants
        }
        return [value, *sorted(parts - {value}, key=lambda part: (len(part), part), reverse=True)]

    def _list_extended_values(self, sample_id: str, value: bytes) -> list[bytes]:
        """Return the row with the other arrays of its stored sample, which a relabelling's tombstone includes."""
        return [
            msgspec.msgpack.encode(decode_sample(schema.verify_row("samples", *row)).merge_arrays(decode_sample(value)))
            for row in self._execute("SELECT id, checksum, value FROM samples WHERE id = ?", (sample_id,))
        ]


def _build_layout(sensors: Iterable[str], sizes: dict[str, int], class_keys: ClassNames) -> Layout:
    """Return a layout that hashes a label by its indices, unless it has the size of its task's `class_keys`."""
    return Layout(
        sensors, sizes, {task: keys if len(keys) == sizes.get(task) else () for task, keys in class_keys.items()}
    )


def _resize_label(label: StoredArray, size: int | None, class_keys: tuple[str, ...] | None) -> StoredArray:
    """Return `label` with the values of the task's first `size` classes, if that only adds or removes zeros."""
    values = order_by_class_keys(label, class_keys or ())
    if size is None or size == label.shape[0] or values[size:].any():
        return label
    return StoredArray((size,), np.pad(values, (0, size))[:size].tobytes())
