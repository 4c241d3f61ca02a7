"""The production store on an in-memory database, for simulation."""

from sheafmesh.storage.reader import connect_database
from sheafmesh.storage.store import Store

MAX_PAGE_COUNT = 2**30


class MemoryStore(Store):
    """An empty store, or a copy of another if `image` is the result of its `copy_image`."""

    def __init__(self, image: bytes | None = None) -> None:
        super().__init__(connect_database(":memory:"), "in-memory database")
        if image is None:
            self._create_tables()
        else:
            self._connection.deserialize(image)

    def copy_image(self) -> bytes:
        """Return the whole database, as a backup of the disk would hold it."""
        return self._connection.serialize()

    def set_size_limit(self, size_bytes: int | None) -> None:
        """Make a write that grows the database past `size_bytes` raise `StorageFullError`; None removes the limit."""
        page_size = self._connection.execute("PRAGMA page_size").fetchone()[0]
        page_count = MAX_PAGE_COUNT if size_bytes is None else max(1, size_bytes // page_size)
        self._connection.execute(f"PRAGMA max_page_count = {page_count}")
