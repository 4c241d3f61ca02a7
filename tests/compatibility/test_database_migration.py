import itertools
import os
import re
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import migrate_database, open_store, open_store_reader
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage import schema
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import connect_database
from sheafmesh.storage.types import SampleSelection
from tests.compatibility import samples

KILLED_STATUS = 9


def read_format_version(config):
    with closing(sqlite3.connect(Path(config.data_directory, schema.DATABASE_FILENAME))) as connection:
        return connection.execute("PRAGMA user_version").fetchone()[0]


def exit_during_migration(config, statement_count):
    """End the process at once, before the migration's statement at index `statement_count`, counting each kind once."""
    kinds = set()

    def record_statement(statement):
        kinds.add(statement.strip().partition("VALUES")[0][:30])
        if len(kinds) > statement_count:
            os._exit(KILLED_STATUS)

    def migrate(connection, manifest):
        connection.set_trace_callback(record_statement)
        migrate_database(config, connection, manifest)

    DiskStore(config, migrate)


@pytest.mark.parametrize(("release", "version"), [(f"0.{version}.0", version) for version in range(1, 5)])
def test_crash_at_any_statement_leaves_a_whole_database_of_either_version(nodes, version):
    config, expected = nodes["bus"]
    for statement_count in itertools.count():
        if (pid := os.fork()) == 0:
            try:
                exit_during_migration(config, statement_count)
            finally:
                os._exit(0)
        assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == KILLED_STATUS
        with open_store_reader(config) as reader:
            assert reader.load_checkpoint().round == expected["round"]
            assert reader.load_sample_ids() == expected["sample_ids"]
        if read_format_version(config) != version:
            break

    assert read_format_version(config) == schema.FORMAT_VERSION
    assert statement_count > 20
    with DiskStore(config) as store:
        assert store.delete_samples(SampleSelection(since=0)) == 120


@pytest.mark.parametrize("release", [f"0.{version}.0" for version in range(1, 5)])
def test_migration_without_room_for_a_copy_leaves_the_samples_in_place(nodes, monkeypatch):
    (config, expected), statements = nodes["roof"], []
    usage = shutil.disk_usage(".")._replace(free=2**18)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)

    def migrate(connection, manifest):
        connection.set_trace_callback(statements.append)
        migrate_database(config, connection, manifest)

    DiskStore(config, migrate).close()

    assert not [item for item in statements if re.match(r"(INSERT INTO|UPDATE|DELETE FROM) (old_)?samples", item)]
    arrays = samples.load_test_arrays(10) | {"id": np.arange(120, 130)}
    with DiskStore(config) as store:
        assert store.load_sample_ids() == expected["sample_ids"]
        store.add_samples(*validate_samples(config, arrays))
        store.relabel_samples(["20"], {"blockage": np.ones((1, 8), np.float32)})
        assert store.delete_samples(SampleSelection(ids=["0"])) == 1
    with DiskStore(config) as store:
        store.check_contents()
        assert store.list_labelled_sequences("blockage") == [*range(2, 22), *range(41, 131)]


def test_reader_without_room_for_its_temporary_copy_names_the_remedies(nodes, monkeypatch):
    def connect_limited(uri, first_statement=""):
        return connect_database(uri, first_statement if uri else "PRAGMA max_page_count = 2")

    monkeypatch.setattr("sheafmesh.storage.reader.connect_database", connect_limited)

    with pytest.raises(StorageError, match=r"temporary copy.*TMPDIR.*start the node.*is full"):
        open_store_reader(nodes["roof"][0])


def test_only_the_owner_migrates(nodes):
    config, _ = nodes["roof"]
    with open_store_reader(config) as reader:
        assert {sample.arrival_time for sample in reader.list_samples(SampleSelection())} == {0}
    with pytest.raises(StorageError, match="belongs to node roof"):
        open_store(replace(config, id="other"))
    assert read_format_version(config) == 1
