"""Detects a writer of a database that is read without SQLite's locks.

A lock on the data directory would exclude the writer instead, but then a slow backup would prevent a node's start.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from sheafmesh.storage.errors import ConcurrentWriteError
from sheafmesh.storage.schema import translate_errors
from sheafmesh.storage.watermark import read_watermark


class WriteDetector:
    """Create it before the connection to the database at `path`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._initial_state = self._read_state()

    @contextmanager
    def guard_read(self) -> Iterator[None]:
        """Raise `ConcurrentWriteError` if the files have changed. That replaces any error that a torn read caused."""
        try:
            yield
        finally:
            with translate_errors(str(self._path)):
                if self._read_state() != self._initial_state:
                    raise ConcurrentWriteError(f"another process wrote {self._path} during the read; try again")

    def _read_state(self) -> list[object]:
        """A writer creates the index, and raises the watermark before it deletes that. So coarse times hide none."""
        state: list[object] = []
        for suffix in ("-shm", "-wal", ""):
            with suppress(FileNotFoundError):
                status = Path(f"{self._path}{suffix}").stat()
                state.append((suffix, status.st_ino, status.st_size, status.st_mtime_ns))
        return [*state, read_watermark(self._path.parent)]
