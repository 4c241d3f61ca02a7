"""Converts a database of format version 1 to 4 to the current one.

| version | release | what it knows of a removed or relabelled sample |
| 1 | 0.1.0 | Nothing. Readings are float32, and samples have no time of arrival. |
| 2, 3 | 0.2.0, 0.3.0 | A tombstone with the hash of its id. Version 3 adds `pending_deletions`. |
| 4 | 0.4.0 | A history with the hash of each array. Earlier tombstones remain beside the histories. |

Every sample keeps its id and its sequence. None belongs to a source, since no version recorded the names of files.

Moving the samples to the current table writes them all to the write-ahead log. Without room for that, the earlier table
gains the missing columns, and its rows lack `array_names`. Those columns follow the value, so queries read more pages.
"""

import re
import shutil
import sqlite3
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.migrations.sample_keys import EarlierHistory, convert_correction_count, convert_history
from sheafmesh.storage import schema
from sheafmesh.storage.errors import CorruptStorageError
from sheafmesh.storage.fingerprints import hash_id, hash_readings, hash_values
from sheafmesh.storage.reading_index import ReadingIndex
from sheafmesh.storage.sample_encoding import StoredSample, decode_sample
from sheafmesh.storage.sample_history import HistoryTable, SampleHistory

# Up to release 0.3.0, an id kept the text of its CSV cell. A tombstone's id may have had any of these formats.
_COMMON_ID_FORMATS = ("{:.18e}", "{:.1f}", "{} ")
_DECIMAL_ID = re.compile(r"-?[0-9]+\.(?:(0+)|([0-9]+)e\+[0-9]{2})")
_PADDED_ID = re.compile(r"( *).*?( *)")
_DERIVED_ID = re.compile(r"[0-9a-f]{32}-[1-9][0-9]*")  # Up to 0.3.0, also for ids in the pandas index of a file.
_MOVE_SPACE_FACTOR = 3  # Of the database's size: for its growth, and for a log that holds all of it.
_FIRST_VERSIONS = {"samples": 1, "tombstones": 2, "pending_deletions": 3, "histories": 4}


class _OldManifest(msgspec.Struct):
    has_rounded_ids: bool = False
    sample_layouts: list[tuple[tuple[str, ...], bool]] = []
    legacy_label_sizes: dict[str, int] = {}
    other_legacy_label_sizes: list[dict[str, int]] = []
    legacy_id_formats: tuple[str, ...] = ()


class _OldHistory(msgspec.Struct, array_like=True):
    sequence: int
    arrival_time: float
    layout_hash: int | None
    is_rounded: bool
    inputs: dict[str, int]
    labels: dict[str, list[Any]]
    corrections: dict[str, list[Any]]
    id_hash: int | None
    derived_id: str | None
    eviction_index: int | None
    is_legacy: bool = False
    alias_hash: int | None = None


def convert_early_database(
    config: NodeConfig, connection: sqlite3.Connection, manifest: schema.Manifest, version: int, may_move_samples: bool
) -> None:
    """Convert the tables and `manifest` of format `version`, inside the caller's transaction."""
    old_tables = [table for table, first_version in _FIRST_VERSIONS.items() if version >= first_version]
    for table in old_tables:
        connection.execute(f"ALTER TABLE {table} RENAME TO old_{table}")
    for index in ("histories_by_id", "histories_by_age"):
        connection.execute(f"DROP INDEX IF EXISTS {index}")
    for statement in ("DROP TABLE IF EXISTS reading_hashes", *schema.CREATE_SAMPLE_TABLES.split(";")):
        connection.execute(statement)
    (size_bytes,) = connection.execute(
        "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
    ).fetchone()
    moves_samples = may_move_samples and shutil.disk_usage(config.data_directory).free > _MOVE_SPACE_FACTOR * size_bytes
    if not moves_samples:
        connection.execute("DROP TABLE samples")
        connection.execute("ALTER TABLE old_samples RENAME TO samples")
        for column in ("arrival_time REAL NOT NULL DEFAULT 0", "array_names BLOB")[version > 1 :]:
            connection.execute(f"ALTER TABLE samples ADD COLUMN {column}")
        old_tables.remove("samples")
    _SampleMigration(config, connection, manifest, version).convert_tables(moves_samples)
    for table in old_tables:
        connection.execute(f"DROP TABLE old_{table}")


def _find_id_format(sample_id: str) -> str | None:
    """Return the format string that gives a stored id from the one that its cell is read as now, if they differ."""
    if match := _DECIMAL_ID.fullmatch(sample_id):
        return f"{{:.{len(match[1])}f}}" if match[1] else f"{{:.{len(match[2])}e}}"
    if sample_id != sample_id.strip(" ") and (match := _PADDED_ID.fullmatch(sample_id)):
        return match.expand(r"\1{}\2")
    return None


class _SampleMigration:
    """Moves the content of the tables `old_*` to the current ones."""

    def __init__(
        self, config: NodeConfig, connection: sqlite3.Connection, manifest: schema.Manifest, version: int
    ) -> None:
        self._config, self._execute, self._manifest, self._version = config, connection.execute, manifest, version
        self._histories, self._index = HistoryTable(connection), ReadingIndex(connection, manifest.sensor_sets)
        old = msgspec.msgpack.decode(self._execute("SELECT value FROM manifest").fetchone()[0], type=_OldManifest)
        manifest.has_rounded_readings = old.has_rounded_ids or (version == 1 and manifest.sample_count > 0)
        self._layouts = {names for names, _ in old.sample_layouts}
        self._id_formats = set[str | None](old.legacy_id_formats) - {"derived"}
        manifest.has_unknown_ids = "derived" in old.legacy_id_formats
        self._label_sizes = {
            item for sizes in (old.legacy_label_sizes, *old.other_legacy_label_sizes) for item in sizes.items()
        }
        # The eviction index by id hash. That of a deletion or a relabelling is None, and takes precedence.
        query = "SELECT id_hash, eviction_index FROM old_tombstones ORDER BY eviction_index IS NULL, eviction_index"
        self._tombstones: dict[int, int | None] = dict(self._execute(query)) if version > 1 else {}

    def convert_tables(self, moves_samples: bool) -> None:
        if self._version > 2:
            self._execute("INSERT INTO pending_deletions SELECT rowid FROM old_pending_deletions")
        if self._version > 3:
            self._convert_histories()
        if moves_samples:
            self._move_samples()
        if self._version < 4:
            self._create_histories()
        self._convert_tombstones()
        self._index.add_samples(self._histories.iterate_originals(0, self._manifest.last_sequence))
        self._manifest.indexed_sequence = self._manifest.last_sequence
        if self._version < 4:
            self._count_totals()
        if self._manifest.has_stale_sketches is None:
            self._manifest.has_stale_sketches = not self._has_erasure_marker()
        self._manifest.id_formats = tuple(sorted(filter(None, self._id_formats)))
        convert_correction_count(self._manifest)

    def _has_erasure_marker(self) -> bool:
        """Release 0.3.0 kept in a file the `withdrawn_sample_count` of its latest complete erasure of sketches."""
        marker = b"%d" % self._manifest.withdrawn_sample_count
        with suppress(OSError):
            content = Path(self._config.data_directory, "models.erased").read_bytes()
            return content == zlib.crc32(marker).to_bytes(4) + marker
        return False

    def _convert_histories(self) -> None:
        for row in self._execute("SELECT rowid, checksum, value FROM old_histories"):
            old = msgspec.msgpack.decode(schema.verify_row("histories", *row), type=_OldHistory)
            names = set(old.__struct_fields__).intersection(EarlierHistory.__struct_fields__)
            history = convert_history(EarlierHistory(**{name: getattr(old, name) for name in names}))
            history.has_unknown_id = old.is_legacy and old.layout_hash is not None and old.alias_hash is None
            if old.alias_hash is not None:
                history.add_id_hashes([old.alias_hash])
                alias = SampleHistory(0, old.arrival_time, inputs=history.inputs, is_rounded=old.is_rounded)
                alias.is_alias, alias.original_sequence = True, old.sequence
                self._append_history(alias, old.alias_hash, self._manifest.evicted_sample_count + 1)
            self._histories.save_history(history)

    def _append_history(self, history: SampleHistory, id_hash: int, eviction_index: int | None) -> None:
        self._manifest.last_sequence += 1
        history.sequence = self._manifest.last_sequence
        history.id_hash, history.eviction_index = id_hash, eviction_index
        self._histories.save_history(history)

    def _move_samples(self) -> None:
        """Move one row at a time, so that the new table reuses the pages of the old one."""
        time_column = "arrival_time" if self._version > 1 else "0.0"
        query = f"SELECT rowid, {time_column}, id, checksum, value FROM old_samples ORDER BY rowid LIMIT 1"
        while row := self._execute(query).fetchone():
            sequence, arrival_time, sample_id, checksum, value = row
            sample = decode_sample(schema.verify_row("samples", sample_id, checksum, value))
            self._execute("DELETE FROM old_samples WHERE rowid = ?", (sequence,))
            names = schema.encode_array_names(sample)
            self._execute(schema.INSERT_SAMPLE, (sequence, sample_id, arrival_time, names, checksum, value))

    def _create_histories(self) -> None:
        query = "SELECT rowid, arrival_time, id, checksum, value FROM samples ORDER BY rowid"
        for sequence, arrival_time, sample_id, checksum, value in self._execute(query):
            self._id_formats.add(_find_id_format(sample_id))
            history = SampleHistory(sequence, arrival_time, has_unknown_id=bool(_DERIVED_ID.fullmatch(sample_id)))
            self._manifest.has_unknown_ids |= history.has_unknown_id
            sample = decode_sample(schema.verify_row("samples", sample_id, checksum, value))
            self._create_history(history, sample)

    def _create_history(self, history: SampleHistory, sample: StoredSample) -> None:
        sizes = {task: label.shape[0] for task, label in sample.labels.items()}
        history.is_rounded = self._manifest.has_rounded_readings and not history.arrival_time
        history.inputs = hash_readings(sample, history.is_rounded)
        self._histories.save_history(history)
        self._manifest.last_sequence = history.sequence
        self._label_sizes.update(sizes.items())
        if self._version < 3:
            self._layouts.add(tuple(sorted(sample.inputs | sample.labels)))

    def _convert_tombstones(self) -> None:
        """A tombstone of a stored sample stands for a relabelling. Any other becomes a history without hashes."""
        if not (tombstones := dict(self._tombstones)):
            return
        manifest, config = self._manifest, self._config
        if self._version < 3:  # Removed samples no longer show their layout, which is most likely the configured one.
            self._layouts = self._layouts or {tuple(sorted((*config.sensors, *config.tasks)))}
        tasks = {task for task, _ in self._label_sizes} | set(config.tasks) & set().union(*self._layouts)
        for sequence, sample_id in self._execute("SELECT rowid, id FROM samples"):
            if tombstones.pop(hash_id(sample_id), 0) is None:
                history = self._histories.load_history(sequence)
                history.label_versions = dict.fromkeys(tasks, 1) | history.label_versions
                self._histories.save_history(history)
        for id_hash, eviction_index in tombstones.items():
            if not self._execute("SELECT 1 FROM histories WHERE id_hash = ?", (id_hash,)).fetchone():
                # Another copy of the store gives the same `sequence` to another tombstone.
                history = SampleHistory(0, 0.0, has_unknown_id=True, record_id=hash_values("tombstone", id_hash))
                history.deletion_version, history.had_digest_id = int(eviction_index is None), True
                self._append_history(history, id_hash, eviction_index)
                manifest.unhashed_deletion_count += eviction_index is None
                manifest.digest_layouts, manifest.has_unknown_ids = sorted(self._layouts), True
        for task, size in sorted(self._label_sizes):
            manifest.digest_label_sizes.setdefault(task, []).append(size)
        self._id_formats.update(_COMMON_ID_FORMATS if manifest.unhashed_deletion_count else ())

    def _count_totals(self) -> None:
        """Set the totals that versions before 4 lacked, or counted in another way."""
        manifest = self._manifest
        (pending_count,) = self._execute("SELECT count(*) FROM pending_deletions").fetchone()
        manifest.sample_count -= pending_count
        totals = self._execute(f"{schema.SELECT_TOTALS} WHERE {schema.IS_STORED}").fetchone()
        row_count, manifest.sample_bytes, manifest.arrival_checksum_sum = totals
        if row_count != manifest.sample_count:
            raise CorruptStorageError(f"table samples has {row_count} rows, expected {manifest.sample_count}")
        if self._version < 3:
            manifest.needs_vacuum = bool(self._tombstones or manifest.evicted_sample_count)
        manifest.has_stale_sketches = None if manifest.withdrawn_sample_count else False
        if manifest.withdrawn_sample_count:  # Any pinned model may be from before a withdrawal.
            manifest.first_refitted_round = manifest.pin_refitted_round = None
        elif self._tombstones:  # Version 2 did not count withdrawals, and its models have no sketches.
            (count,) = self._execute("SELECT count(*) FROM old_tombstones WHERE eviction_index IS NULL").fetchone()
            manifest.withdrawn_sample_count = manifest.erased_sample_count = count
        manifest.fitted_withdrawn_count = manifest.withdrawn_sample_count
        manifest.count_withdrawals(pending_count, min_sequence=0)
