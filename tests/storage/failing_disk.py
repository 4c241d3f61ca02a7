"""Makes a store's commits fail as a disk would, at the connection, since a test cannot fail SQLite's system calls."""

import sqlite3
from contextlib import contextmanager
from pathlib import Path

# Two copies of the header that tells readers which frames are committed (sqlite.org/walformat.html).
INDEX_HEADER_BYTES = 96


class FailingConnection:
    """After a failed sync, the log holds the whole transaction, but its index does not list it."""

    def __init__(self, connection, index_path, error_code):
        self._connection, self._index_path, self._error_code = connection, index_path, error_code
        self._change_count = connection.total_changes

    def __getattr__(self, name):
        return getattr(self._connection, name)

    def commit(self):
        if self._connection.total_changes == self._change_count:
            return self._connection.commit()
        if self._error_code == sqlite3.SQLITE_IOERR_FSYNC:
            (page_count,) = self._connection.execute("PRAGMA wal_autocheckpoint").fetchone()
            self._connection.execute("PRAGMA wal_autocheckpoint = 0")
            with self._index_path.open("r+b") as index:
                header = index.read(INDEX_HEADER_BYTES)
                self._connection.commit()
                index.seek(0)
                index.write(header)
            self._connection.execute(f"PRAGMA wal_autocheckpoint = {page_count}")
        error = sqlite3.OperationalError("disk I/O error")
        error.sqlite_errorcode = self._error_code
        raise error


@contextmanager
def fail_commits(store, directory, error_code=sqlite3.SQLITE_IOERR_FSYNC):
    with store._begin_write():  # The failing transaction must not restart the log, which also changes the header.
        pass
    connection = store._connection
    store._connection = FailingConnection(connection, Path(directory, "node.sqlite-shm"), error_code)
    try:
        yield
    finally:
        store._connection = connection
