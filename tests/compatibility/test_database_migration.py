import itertools
import os
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from sheafmesh.storage import schema
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.store import Store
from sheafmesh.storage.types import SampleSelection

KILLED_STATUS = 9
# With BEGIN, COMMIT, two for the manifest, and 11 reads. Of those that write the histories, one counts.
MIGRATION_STATEMENT_COUNT = sum(map(len, schema.MIGRATIONS.values())) + 16
COUNTED_HISTORY_WRITE_INDEX = 60


def read_format_version(config):
    with closing(sqlite3.connect(Path(config.data_directory, schema.DATABASE_FILENAME))) as connection:
        return connection.execute("PRAGMA user_version").fetchone()[0]


def exit_during_migration(config, statement_count):
    """End the process at once, before the migration's statement at index `statement_count` or after its last."""
    migrate_tables, statements, history_write_indices = Store._migrate_tables, [], itertools.count()

    def record_statement(statement):
        is_history_write = statement.startswith(("REPLACE INTO histories", "INSERT INTO reading_hashes"))
        if not is_history_write or next(history_write_indices) == COUNTED_HISTORY_WRITE_INDEX:
            statements.append(statement)
        if len(statements) > statement_count:
            os._exit(KILLED_STATUS)

    def migrate_and_exit(store, *arguments):
        store._connection.set_trace_callback(record_statement)
        migrate_tables(store, *arguments)
        os._exit(KILLED_STATUS)

    Store._migrate_tables = migrate_and_exit
    DiskStore(config)


@pytest.mark.parametrize("statement_count", range(MIGRATION_STATEMENT_COUNT + 1))
def test_crash_at_any_statement_leaves_a_whole_database_of_either_version(nodes, statement_count):
    config, expected = nodes["bus"]
    if (pid := os.fork()) == 0:
        try:
            exit_during_migration(config, statement_count)
        finally:
            os._exit(0)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == KILLED_STATUS

    assert read_format_version(config) == (4 if statement_count == MIGRATION_STATEMENT_COUNT else 1)
    with DiskStore(config) as store:
        assert (store.load_checkpoint().round, store.load_sample_ids()) == (expected["round"], expected["sample_ids"])
        assert store.delete_samples(SampleSelection(until=1)) == 120


def test_only_the_owner_migrates(nodes):
    config, _ = nodes["roof"]
    with open_reader(config.data_directory) as reader:
        assert {sample.arrival_time for sample in reader.list_samples(SampleSelection())} == {0}
    with pytest.raises(StorageError, match="belongs to node roof"):
        DiskStore(replace(config, id="other"))
    assert read_format_version(config) == 1
