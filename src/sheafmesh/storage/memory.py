"""The production store on an in-memory database, for simulation."""

import sqlite3
import tempfile
from contextlib import closing
from pathlib import Path

from sheafmesh.storage.reader import connect_database
from sheafmesh.storage.store import Store


class MemoryStore(Store):
    """An empty store, or a copy of another if `image` is the result of its `copy_image`."""

    def __init__(self, image: bytes | None = None) -> None:
        super().__init__(connect_database(":memory:"), "in-memory database")
        if image is None:
            self._create_tables()
            return
        # Images go through a file, because SQLite before 3.36 lacks `serialize` and `deserialize`.
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(image)
            with closing(sqlite3.connect(file.name)) as source:
                source.backup(self._connection)
        self.manifest = self.load_manifest()

    def write_copy(self, path: Path) -> None:
        """Write the whole database to the empty file `path`, without syncing it."""
        with closing(sqlite3.connect(path)) as target:
            target.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")
            self._connection.backup(target)

    def copy_image(self) -> bytes:
        """Return the whole database, as a backup of the disk would hold it."""
        with tempfile.NamedTemporaryFile() as file:
            self.write_copy(Path(file.name))
            return file.read()
