"""Opens a node's database, and converts one of an earlier format to the current one in one transaction.

`class_ids.py` applies to all earlier versions. `early_databases.py` converts the tables of versions 1 to 4, and
`sample_keys.py` those of version 5.
"""

import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.migrations.class_ids import RecordLabelConverter, record_class_ids
from sheafmesh.migrations.earlier_classes import keep_earlier_classes
from sheafmesh.migrations.early_databases import convert_early_database
from sheafmesh.migrations.sample_keys import convert_sample_keys, migrate_record
from sheafmesh.storage import schema
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.reader import StoreReader, connect_reader, open_reader, read_format_version
from sheafmesh.storage.sample_encoding import StoredSample, decode_sample, stack_samples
from sheafmesh.storage.types import Readings

_MAX_READING_COUNT, _MAX_READING_BYTES = 8192, 2**24


def open_store(config: NodeConfig, lock_descriptor: int | None = None) -> DiskStore:
    """Open the node's store for writing, and migrate its database if an earlier release wrote it."""
    migrate_old_record = partial(migrate_record, RecordLabelConverter(config))
    store = DiskStore(config, partial(migrate_database, config), lock_descriptor, migrate_old_record)
    keep_earlier_classes(config, has_earlier_labels=bool(store.manifest.migrated_class_ids))
    return store


def open_store_reader(config: NodeConfig) -> StoreReader:
    """Open the node's store read-only, whichever release wrote it."""
    return open_reader(config.data_directory, config, partial(migrate_database, config, may_move_samples=False))


def read_records(config: NodeConfig, patterns: Sequence[str]) -> dict[str, bytes]:
    """Return the last commit's records whose keys match the GLOB `patterns`, in a database of any format."""
    query = f"SELECT key, checksum, value FROM records WHERE {' OR '.join(['key GLOB ?'] * len(patterns))}"
    with _connect_unmigrated(config) as connection:
        return {row[0]: schema.verify_row("records", *row) for row in connection.execute(query, patterns)}


def read_newest_readings(config: NodeConfig, sensor: str) -> Readings | None:
    """Return the sensor's newest readings of the configured shape, in a database of any format, or None if none is."""
    condition = "typeof(value) = 'integer' OR instr(value, ?)"
    query = f"SELECT id, checksum, value FROM samples WHERE {condition} ORDER BY rowid DESC"
    samples, size_bytes = list[StoredSample](), 0
    with _connect_unmigrated(config) as connection:
        for row in connection.execute(query, (msgspec.msgpack.encode(sensor),)):
            array = decode_sample(schema.verify_sample(connection, *row)).inputs.get(sensor)
            if array and matches_input_shape(array.shape, config.get_input_shape(sensor)):
                samples.append(StoredSample({sensor: array}, {}))
                size_bytes += len(array.data)
            if len(samples) == _MAX_READING_COUNT or size_bytes > _MAX_READING_BYTES:
                break
    return stack_samples(samples[::-1]).inputs.get(sensor)


@contextmanager
def _connect_unmigrated(config: NodeConfig) -> Iterator[sqlite3.Connection]:
    path = Path(config.data_directory).resolve() / schema.DATABASE_FILENAME
    connection, read_guard = connect_reader(path)
    with closing(connection), read_guard(), schema.translate_errors(str(path)):
        read_format_version(connection, str(path))
        yield connection


def migrate_database(
    config: NodeConfig, connection: sqlite3.Connection, manifest: schema.Manifest, may_move_samples: bool = True
) -> None:
    """Convert the tables and `manifest`, inside the caller's transaction.

    Until that commits, the table `manifest` has the earlier version's row, with the fields that `manifest` lacks.
    """
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    record_class_ids(config, connection, manifest, version)
    if version < 5:
        convert_early_database(config, connection, manifest, version, may_move_samples)
    else:
        convert_sample_keys(connection, manifest)
    connection.execute(f"PRAGMA user_version = {schema.FORMAT_VERSION}")
