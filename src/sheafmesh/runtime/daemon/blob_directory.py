"""Blobs on disk, each as one file of its blocks."""

import io
import os
from collections.abc import Collection
from pathlib import Path

from sheafmesh.mesh.blobs import BLOCK_BYTES


class BlobDirectory:
    """Implements `BlobStore`. A failed write raises `OSError`. The directory is created by the first one."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def read_block(self, blob_id: bytes, index: int) -> bytes:
        try:
            with io.FileIO(self._get_blob_path(blob_id)) as file:
                return os.pread(file.fileno(), BLOCK_BYTES, index * BLOCK_BYTES)
        except OSError:
            return b""

    def write_block(self, blob_id: bytes, index: int, block: bytes) -> None:
        if index == 0:
            self._directory.mkdir(exist_ok=True)
        with os.fdopen(os.open(self._get_blob_path(blob_id), os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
            file.seek(index * BLOCK_BYTES)
            file.write(block)

    def delete_other_blobs(self, blob_ids: Collection[bytes]) -> None:
        kept_names = {blob_id.hex() for blob_id in blob_ids}
        for path in self._directory.glob("*.blocks"):
            if path.stem not in kept_names:
                path.unlink()

    def _get_blob_path(self, blob_id: bytes) -> str:
        """A `Path` would take longer than the read of a block."""
        return f"{self._directory}/{blob_id.hex()}.blocks"
