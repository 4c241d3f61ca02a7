"""The production store on an in-memory database, for simulation."""

from sheafmesh.storage.reader import connect_database
from sheafmesh.storage.store import Store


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
