"""Copies the data directory of a node that may be running."""

import shutil
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.storage.files import PRIVATE_MODE, sync_path
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.reserve import RESERVE_FILENAME
from sheafmesh.storage.schema import DATABASE_FILENAME, Manifest
from sheafmesh.storage.watermark import WATERMARK_FILENAME, write_watermark


def write_backup(config: NodeConfig, output_directory: Path) -> Manifest:
    """Create `output_directory` durably and whole, as of one transaction. Return that transaction's totals."""
    data_directory, output_directory = Path(config.data_directory).resolve(), output_directory.resolve()
    if output_directory.exists() and (output_directory.is_file() or any(output_directory.iterdir())):
        raise InputError(f"{output_directory} already exists; a backup overwrites nothing")
    if output_directory.is_relative_to(data_directory):
        raise InputError(f"{output_directory} is inside the data directory")
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(prefix=".sheafmesh-", dir=output_directory.parent) as temporary_name:
        (directory := Path(temporary_name, "backup")).mkdir(mode=0o700)
        (directory / DATABASE_FILENAME).touch(PRIVATE_MODE)
        with open_store_reader(config) as reader:
            reader.copy_database(directory / DATABASE_FILENAME)
        with open_reader(directory, config) as reader:
            reader.load_checkpoint()  # It verifies the checksums.
            manifest = reader.load_manifest()
        write_watermark(directory, manifest.transaction_count)
        for path in filter(_is_independent_file, list(data_directory.iterdir())):
            with suppress(FileNotFoundError):  # The node has deleted a saved model.
                shutil.copy(path, directory)
        for path in (*directory.iterdir(), directory):
            sync_path(path)
        directory.rename(output_directory)
    sync_path(output_directory.parent)
    return manifest


def _is_independent_file(path: Path) -> bool:
    """The node replaces each of these atomically, outside the database's transactions."""
    is_database_part = path.name.startswith(DATABASE_FILENAME) or path.name in (WATERMARK_FILENAME, RESERVE_FILENAME)
    return path.is_file() and not is_database_part and path.suffix != ".new"
