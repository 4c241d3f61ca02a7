"""A row is its stored sample, although release 0.3.0 read another id from its file."""

import sqlite3
from contextlib import closing

import msgspec
import pytest

from sheafmesh.storage import schema
from sheafmesh.storage.fingerprints import hash_bytes
from sheafmesh.storage.sample_encoding import encode_samples
from sheafmesh.storage.sample_ids import derive_sample_ids
from sheafmesh.storage.types import SampleLayout
from tests.data.support import build_batch
from tests.storage.test_disk import open_store

BATCH = build_batch([[0.5], [1.5], [1.5], [2.5], [2.5]])
DELETED_COUNT = 2


def write_format_version_3(directory, sample_ids):
    rows = list(zip(sample_ids, encode_samples(BATCH), strict=True))
    manifest = schema.Manifest(
        "", sample_count=len(rows) - DELETED_COUNT, sample_layouts=[SampleLayout(BATCH.array_names)]
    )
    with closing(sqlite3.connect(directory / schema.DATABASE_FILENAME)) as connection, connection:
        connection.executescript(";".join([schema.CREATE_TABLES, *schema.MIGRATIONS[1], *schema.MIGRATIONS[2]]))
        value = msgspec.msgpack.encode(manifest)
        connection.execute("INSERT INTO manifest VALUES (?, ?)", (schema.compute_checksum("", value), value))
        for key, value in rows[:DELETED_COUNT]:
            connection.execute(
                "INSERT INTO tombstones VALUES (?, ?, NULL)", (hash_bytes(key.encode()), hash_bytes(value))
            )
        for key, value in rows[DELETED_COUNT:]:
            row = key, schema.compute_checksum(key, value), value
            connection.execute("INSERT INTO samples VALUES (NULL, ?, ?, ?, 1)", row)


@pytest.mark.parametrize("id_format", ["{:.18e}", "{:.1f}", "{} ", None])
def test_repeated_ingest_adds_only_rows_with_new_ids(tmp_path, id_format):
    earlier_ids = list(map(id_format.format, range(5))) if id_format else derive_sample_ids(BATCH)
    write_format_version_3(tmp_path, earlier_ids)
    with open_store(tmp_path) as store:
        for _ in range(2):
            receipt = store.add_samples(list("01234"), BATCH)
            assert (receipt.previously_deleted_count, receipt.duplicate_count) == (2, 3)
        store.add_samples(list("56789"), BATCH)
        assert store.load_sample_ids() == earlier_ids[DELETED_COUNT:] + list("56789")
