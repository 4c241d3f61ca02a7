"""Copies the data directory of a node that may be running."""

import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.paths import get_identity_path
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.runtime.node_location import check_installed_config, find_running_copy
from sheafmesh.storage.errors import ConcurrentWriteError
from sheafmesh.storage.files import PRIVATE_MODE, copy_owner, lock_directory, replace_file, sync_path
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.reserve import RESERVE_BYTES, RESERVE_FILENAME
from sheafmesh.storage.schema import DATABASE_FILENAME, Manifest
from sheafmesh.storage.watermark import WATERMARK_FILENAME, write_watermark

COPY_RETRY_COUNT = 2
_STAGING_PREFIX = ".sheafmesh-backup-"


def write_backup(config: NodeConfig, output_directory: Path, is_installed: bool = False) -> Manifest:
    """Fill `output_directory` durably and whole, as of one transaction. Return that transaction's totals."""
    data_directory, output_directory = Path(config.data_directory).resolve(), output_directory.resolve()
    is_existing = output_directory.exists()
    if is_existing and (output_directory.is_file() or not all(map(_is_ignored_entry, output_directory.iterdir()))):
        raise InputError(f"{output_directory} already exists; a backup overwrites nothing")
    if output_directory.is_relative_to(data_directory):
        raise InputError(f"{output_directory} is inside the data directory")
    if (identity_directory := get_identity_path(config).parent.resolve()).is_relative_to(data_directory):
        raise InputError(
            f"identity_file in {identity_directory} is inside data_directory, so a restore would replace the node's "
            "last round and its record of deletions; stop the node, and move that file and those whose names begin "
            "with it out of data_directory, or the other files into a new data_directory below it"
        )
    if client := find_running_copy(config):
        raise InputError(f"the node at {client.url} does not use {data_directory}; give its installed node.toml")
    if not is_installed:
        check_installed_config(config)
    is_filled_in_place = is_existing and not _is_replaceable(output_directory)
    with _open_staging_directory(output_directory if is_filled_in_place else output_directory.parent) as directory:
        _copy_database(config, directory / DATABASE_FILENAME)
        with open_reader(directory, config) as reader:
            reader.check_contents()
            manifest = reader.load_manifest()
        write_watermark(directory, manifest.transaction_count)
        # A restored node needs it to repeat later corrections on a full disk. Written zeros stay allocated in a copy.
        replace_file(directory / RESERVE_FILENAME, bytes(RESERVE_BYTES), PRIVATE_MODE)
        for path in filter(_is_independent_file, list(data_directory.iterdir())):
            with suppress(FileNotFoundError):  # The node has deleted a saved model.
                status = path.stat()  # A saved model's time is that of its file.
                os.utime(shutil.copy(path, directory), ns=(status.st_atime_ns, status.st_mtime_ns))
        if is_existing and not is_filled_in_place:
            copy_owner(output_directory, directory)
            shutil.copymode(output_directory, directory)
        for path in (*directory.iterdir(), directory):
            sync_path(path)
        if is_filled_in_place:
            _move_files(directory, output_directory)
        else:
            directory.rename(output_directory)
    sync_path(output_directory if is_filled_in_place else output_directory.parent)
    return manifest


def _is_replaceable(directory: Path) -> bool:
    """Return whether a rename can replace `directory`. It cannot for a mount point, or in a read-only parent.

    It would also leave the caller's shell in a deleted working directory.
    """
    if any(directory.iterdir()) or directory.samefile(os.curdir):
        return False
    try:
        probe_path = directory.rename(directory.with_name(f"{_STAGING_PREFIX}{secrets.token_hex(8)}"))
    except OSError:
        return False
    probe_path.rename(directory)
    return True


@contextmanager
def _open_staging_directory(parent: Path) -> Iterator[Path]:
    """Yield a hidden directory in `parent`, and first delete those that killed commands have left there."""
    parent.mkdir(parents=True, exist_ok=True)
    for path in parent.glob(f"{_STAGING_PREFIX}*/backup"):  # Its command locks the parent before it creates this.
        with suppress(OSError):
            if (descriptor := lock_directory(path.parent)) is not None:
                os.close(descriptor)
                shutil.rmtree(path.parent)
    with ExitStack() as cleanup:
        locked_directory = Path(cleanup.enter_context(TemporaryDirectory(prefix=_STAGING_PREFIX, dir=parent)))
        with suppress(OSError):  # A network file system may have no locks.
            if (descriptor := lock_directory(locked_directory)) is not None:
                cleanup.callback(os.close, descriptor)
        (directory := locked_directory / "backup").mkdir(mode=0o700)
        yield directory


def _copy_database(config: NodeConfig, path: Path, retry_count: int = COPY_RETRY_COUNT) -> None:
    """A node that starts during the copy provides the locks for the next attempt."""
    path.unlink(missing_ok=True)
    path.touch(PRIVATE_MODE)
    try:
        with open_store_reader(config) as reader:
            reader.copy_database(path)
    except ConcurrentWriteError:
        if not retry_count:
            raise
        _copy_database(config, path, retry_count - 1)


def _move_files(directory: Path, output_directory: Path) -> None:
    """Move the watermark first and the database last, since no node starts from a watermark without a database."""
    outer_names = (WATERMARK_FILENAME, DATABASE_FILENAME)
    other_names = [path.name for path in directory.iterdir() if path.name not in outer_names]
    for names in ([WATERMARK_FILENAME], other_names, [DATABASE_FILENAME]):
        for name in names:
            (directory / name).rename(output_directory / name)
        sync_path(output_directory)


def _is_ignored_entry(path: Path) -> bool:
    """A new ext4 file system has `lost+found`."""
    return path.name == "lost+found" or path.name.startswith(_STAGING_PREFIX)


def _is_independent_file(path: Path) -> bool:
    """The node replaces each of these atomically, outside the database's transactions."""
    is_database_part = path.name.startswith(DATABASE_FILENAME) or path.name in (WATERMARK_FILENAME, RESERVE_FILENAME)
    return path.is_file() and not is_database_part and path.suffix != ".new"
