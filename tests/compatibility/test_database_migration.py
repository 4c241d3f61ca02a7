import itertools
import os
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import migrate_database, open_store, open_store_reader
from sheafmesh.storage import schema
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.types import SampleSelection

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


def test_only_the_owner_migrates(nodes):
    config, _ = nodes["roof"]
    with open_store_reader(config) as reader:
        assert {sample.arrival_time for sample in reader.list_samples(SampleSelection())} == {0}
    with pytest.raises(StorageError, match="belongs to node roof"):
        open_store(replace(config, id="other"))
    assert read_format_version(config) == 1
