"""Converts what format version 5 knew of samples' keys and corrections, in the store and in the corrections file.

Every key stays: a source keeps its id under its name, and an alias keeps its sample. The hashes of labels are dropped,
and so are those of readings in float32, except for corrected samples. The histories shrink, so the database does not
grow.

Version 5 counted a store's corrections. The versions that replace the count are far below those of the clock.
"""

import sqlite3
from collections import Counter
from collections.abc import Iterator
from typing import Any

import msgspec

from sheafmesh.migrations.class_ids import RecordLabelConverter
from sheafmesh.migrations.earlier_classes import ClassList
from sheafmesh.storage import schema
from sheafmesh.storage.fingerprints import hash_values
from sheafmesh.storage.reading_index import ReadingIndex
from sheafmesh.storage.sample_encoding import StoredArray
from sheafmesh.storage.sample_history import CorrectedContent, HistoryTable, SampleHistory
from sheafmesh.storage.source_names import add_source_names

_STEP_ROW_COUNT = 4096
# The reading index also had one in `_ANCHOR_INTERVAL` of the hashes of readings in float32.
_ANCHOR_INTERVAL = 4
_ANCHOR_SALT = hash_values("anchor")
# A sample without a count was stored (0), deleted (1), restored (2) or deleted again (3).
_STATE_COUNT = 4


class EarlierHistory(msgspec.Struct, array_like=True):
    """A history of format version 5, without its last fields. Label hashes only count as present."""

    sequence: int
    arrival_time: float
    source_id: int = 0
    is_rounded: bool = False
    inputs: dict[str, int] = {}  # 0 for a missing reading.
    labels: dict[str, list[Any]] = {}
    corrections: dict[str, list[Any]] = {}
    id_hash: int | None = None
    eviction_index: int | None = None
    has_unknown_labels: bool = False
    has_unknown_id: bool = False
    is_alias: bool = False
    original_sequence: int | None = None
    paired_source_id: int = 0
    is_restored: bool = False
    rounded_inputs: dict[str, int] = {}
    record_id: int = 0
    other_id_hashes: list[int] = []
    is_imported: bool = False
    is_missing: bool = False
    is_ambiguous: bool = False
    has_recurring_readings: bool = False
    equal_source_ids: list[int] = []
    has_uncorrected_copy: bool = False
    lineage: int = 0
    correction_version: int = 0
    has_assigned_lineage: bool = False  # Release 0.5.0 made the correction, and `correction_version` is not its own.


class _EarlierRecord(msgspec.Struct, array_like=True):
    id_hash: int
    history: EarlierHistory
    name_hash: int | None = None
    has_unique_readings: bool = False
    labels: dict[str, StoredArray] = {}
    classes: dict[str, ClassList] = {}
    reference_readings: list[Any] = []
    removed_sensors: list[str] = []
    class_key_id: int = 0


def convert_sample_keys(connection: sqlite3.Connection, manifest: schema.Manifest) -> None:
    """Convert the tables `histories`, `readings` and `sources` of format version 5."""
    histories, source_ids = HistoryTable(connection), set[int]()
    index, corrected_counts = ReadingIndex(connection, manifest.sensor_sets), Counter[int]()
    for old in _iterate_histories(connection):
        history = convert_history(old)
        if old.is_missing:  # Only the corrections file has its labels, so that record must count as later.
            history.restoration_version, history.label_versions = 0, {}
            history.missing_content, manifest.has_missing_samples = CorrectedContent({}, []), True
        if history.rounded_inputs:
            index.update_anchors(history, corrected_counts, manifest)
        histories.save_history(history)
        source_ids.add(old.source_id)
        for value in old.rounded_inputs.values():
            if value % _ANCHOR_INTERVAL == 0:
                query = "DELETE FROM readings WHERE key = ? AND source_id = ? AND sequence = ?"
                connection.execute(query, (value ^ _ANCHOR_SALT, old.source_id, old.sequence))
    add_alias_keys(connection)
    connection.execute(schema.CREATE_SOURCE_NAMES)
    for row in connection.execute("SELECT rowid, checksum, value FROM sources").fetchall():
        source_id, _ = msgspec.msgpack.decode(schema.verify_row("sources", *row))
        if source_id and source_id in source_ids:  # Other rows of that table describe no source.
            add_source_names(connection, [(row[0], source_id)])
    connection.execute("DROP TABLE sources")
    convert_correction_count(manifest)


def convert_correction_count(manifest: schema.Manifest) -> None:
    """Set the manifest's versions above all that `convert_history` gives to the store's deletions and restorations."""
    if manifest.correction_version or manifest.withdrawn_sample_count:
        version = _STATE_COUNT * (manifest.correction_version + 2) - 1
        manifest.correction_version = manifest.deletion_version = version


def add_alias_keys(connection: sqlite3.Connection) -> None:
    """Give each sample the keys of its aliases, so that its record in the corrections file has them."""
    histories = HistoryTable(connection)
    for (sequence,) in connection.execute("SELECT rowid FROM histories WHERE eviction_index IS NOT NULL").fetchall():
        alias = histories.load_history(sequence)
        if alias.id_hash is not None and not (original := histories.follow_aliases(alias)).is_alias and alias.is_alias:
            original.add_id_hashes([alias.id_hash])
            histories.save_history(original)


def convert_history(old: EarlierHistory) -> SampleHistory:
    """Return the current form of `old`, without `missing_content`."""
    history = SampleHistory(
        old.sequence,
        old.arrival_time,
        old.source_id,
        inputs={sensor: value for sensor, value in old.inputs.items() if value},
        id_hash=old.id_hash,
        eviction_index=old.eviction_index,
        is_alias=old.is_alias,
        original_sequence=old.original_sequence,
        is_rounded=old.is_rounded,
    )
    if old.is_alias:
        return history
    history.record_id, history.other_id_hashes = old.record_id, old.other_id_hashes
    history.has_unknown_id, history.is_imported = old.has_unknown_id, old.is_imported
    history.had_digest_id = old.id_hash is not None  # Not every release has recorded that.
    count = 0 if old.has_assigned_lineage else old.correction_version
    if history.is_deleted and not old.is_missing:
        history.restoration_version = 2 * old.is_restored
        history.deletion_version = _STATE_COUNT * count + history.restoration_version + 1
    elif old.is_restored:
        history.restoration_version = _STATE_COUNT * count + 2
        labelled_tasks = [task for task, labels in old.labels.items() if any(label[0] for label in labels)]
        history.label_versions = dict.fromkeys(labelled_tasks, history.restoration_version)
    for task, labels in old.corrections.items():
        history.label_versions[task] = history.restoration_version + len(labels)
    if old.source_id and (history.deletion_version or history.label_versions):
        history.rounded_inputs = history.inputs | old.rounded_inputs
    return history


def migrate_record(converter: RecordLabelConverter, value: bytes) -> tuple[SampleHistory, int | None]:
    """The `RecordMigration` of a node's corrections file."""
    old = msgspec.msgpack.decode(value, type=_EarlierRecord)
    record = convert_history(old.history)
    record.has_unique_readings, record.is_anchor = old.has_unique_readings, bool(record.rounded_inputs)
    if record.id_hash is None:
        sensors = [sensor for sensor in record.inputs if sensor not in old.removed_sensors]
        if old.history.is_restored:  # A task that it was restored without is not corrected.
            kept_tasks = old.labels.keys() | old.history.corrections.keys()
            record.label_versions = {task: v for task, v in record.label_versions.items() if task in kept_tasks}
        labels = {task: label for task, label in old.labels.items() if task in record.label_versions}
        record.id_hash, record.had_digest_id = old.id_hash, True
        converted_labels = converter.convert_labels(labels, old.classes, old.class_key_id)
        record.missing_content = CorrectedContent(converted_labels, sensors)
    return record, old.name_hash


def _iterate_histories(connection: sqlite3.Connection) -> Iterator[EarlierHistory]:
    """Read in steps, since the caller replaces the rows."""
    query = "SELECT rowid, checksum, value FROM histories WHERE rowid > ? ORDER BY rowid LIMIT ?"
    decode_history, last_sequence = msgspec.msgpack.Decoder(EarlierHistory).decode, 0
    while rows := connection.execute(query, (last_sequence, _STEP_ROW_COUNT)).fetchall():
        yield from (decode_history(schema.verify_row("histories", *row)) for row in rows)
        last_sequence = rows[-1][0]
