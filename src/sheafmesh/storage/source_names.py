"""Gives a source's name its id, which is the first part of its rows' ids."""

import sqlite3
from collections.abc import Collection, Iterable

from sheafmesh.storage.fingerprints import hash_readings, hash_values
from sheafmesh.storage.sample_encoding import StoredSample
from sheafmesh.storage.sample_ids import format_source_id, parse_source_name


def find_source_id(connection: sqlite3.Connection, owner: str, name: str) -> int:
    """Return the id of the source `name` in the store of `owner`.

    An export keeps the ids, so they differ between nodes. The table `source_names` has the exceptions: the ids that
    releases before 0.6.0 derived in other ways, and that of the latest recording at an overwritten path.
    """
    return _load_listed_id(connection, name) or parse_source_name(name) or _hash_to_id(name, owner, [])


def find_unnamed_source_id(
    connection: sqlite3.Connection, owner: str, sensors: Collection[str], samples: Iterable[StoredSample]
) -> int:
    """Return the id of the source of arrays that have neither a path nor a name.

    Their name is `name_first_rows`, so that a retry and a longer version find their samples.
    """
    name = name_first_rows(sensors, samples)
    return _load_listed_id(connection, name) or _hash_to_id(name, owner, [])


def name_first_rows(sensors: Collection[str], samples: Iterable[StoredSample]) -> str:
    """Return a hash of `samples` up to the first one that has a reading."""
    leading_rows: list[object] = []
    for sample in samples:
        if sample.inputs:
            readings = hash_readings(sample)
            leading_rows.append({sensor: readings.get(sensor, 0) for sensor in sorted(sensors)})
            break
        leading_rows.append(hash_values(sample.labels))
    return format_source_id(_hash_to_id(*leading_rows))


def list_source_names(connection: sqlite3.Connection) -> list[tuple[int, int]]:
    """Return the hash of each name in `source_names`, with its source's id."""
    return connection.execute("SELECT name_hash, source_id FROM source_names").fetchall()


def add_source_names(connection: sqlite3.Connection, names: Iterable[tuple[int, int]]) -> None:
    """Add results of `list_source_names`. A name keeps its first id."""
    connection.executemany("INSERT OR IGNORE INTO source_names VALUES (?, ?)", names)


def replace_source_id(connection: sqlite3.Connection, name: str, source_id: int) -> None:
    """Make `source_id` the result of `find_source_id` for `name`."""
    connection.execute("REPLACE INTO source_names VALUES (?, ?)", (_hash_to_id(name), source_id))


def _load_listed_id(connection: sqlite3.Connection, name: str) -> int | None:
    row = connection.execute("SELECT source_id FROM source_names WHERE name_hash = ?", (_hash_to_id(name),)).fetchone()
    return int(row[0]) if row else None


def _hash_to_id(*values: object) -> int:
    return hash_values(*values) % 2**63
