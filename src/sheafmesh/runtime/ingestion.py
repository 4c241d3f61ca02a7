"""Changes to a node's samples from files, whether the node is running or not."""

import http
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from sheafmesh.config import InputError, NodeConfig, prefix_input_errors
from sheafmesh.config.paths import get_external_path
from sheafmesh.migrations.database import open_store, open_store_reader
from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.runtime.daemon.recovery_file import RecoveryFile
from sheafmesh.runtime.node_location import connect_verified, find_remote_node
from sheafmesh.runtime.samples.batches import summarize_receipt, validate_labels, validate_samples
from sheafmesh.runtime.samples.file_sources import add_file_id, list_fallback_sources, list_path_names
from sheafmesh.runtime.samples.files import ArraySpecification, read_array_files
from sheafmesh.runtime.samples.merged_classes import encode_label_ids, find_label_ids
from sheafmesh.runtime.samples.normalized_powers import mark_normalized_labels
from sheafmesh.storage.correction_file import CORRECTIONS_EXTENSION, CorrectionFile
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import AmbiguousSampleError, DatabaseGrowthError, DirectoryLockedError, StorageError
from sheafmesh.storage.ragged import is_ragged
from sheafmesh.storage.sample_encoding import decode_sample, encode_samples
from sheafmesh.storage.schema import DATABASE_FILENAME
from sheafmesh.storage.sources import SampleKeys, Source, slice_keys
from sheafmesh.storage.types import NO_LABEL_IDS, FloatArray, LabelIds, Readings, SampleBatch, SampleSelection

if TYPE_CHECKING:
    from sheafmesh.runtime.daemon.erasure import Erasure

logger = logging.getLogger(__name__)

SPLIT_PART_COUNT = 32
LOCK_TIMEOUT_SECONDS = 30.0
LOCK_POLL_SECONDS = 0.25


class SampleFile(NamedTuple):
    """The validated samples of a file. `fallback_sources` are the keys to try if the node refuses `sample_ids`."""

    name: str
    sample_ids: SampleKeys
    batch: SampleBatch
    fallback_sources: Sequence[Source] = ()


def read_sample_files(
    config: NodeConfig,
    paths: Sequence[Path],
    columns: Sequence[str] = (),
    is_growing: bool = False,
    source: Source | None = None,
) -> list[SampleFile]:
    """Read and validate all files. The other parameters are the options of `sheafmesh ingest`."""
    files: list[SampleFile] = []
    source = source or Source()
    specification = ArraySpecification.from_config(config, columns, is_growing)
    for name, arrays in read_array_files(paths, replace(specification, is_continuation=source.first_row_index > 0)):
        if files and (source.name is not None or source.first_row_index or source.skipped_row_count):
            raise InputError(
                f"--source, --first-row-index and --skip-rows describe one file, but got {files[0].name} and {name}"
            )
        file_source, file_paths = source, []
        if source.name is None and "id" not in arrays:
            # `name` is one path, or lists all `.npy` files.
            file_paths = [path for path in paths if str(path) == name]
            file_paths = file_paths or [path for path in paths if path.suffix.lower() == ".npy"]
            file_source = replace(source, name=list_path_names(file_paths)[0])
        with prefix_input_errors(name):
            keys, batch = validate_samples(config, arrays, file_source)
        fallback_sources = []
        if file_paths:
            keys = add_file_id(file_source, min(file_paths), batch)
            fallback_sources = list_fallback_sources(keys, list_path_names(file_paths), batch)
        files.append(SampleFile(name, keys, batch, fallback_sources))
        _log_incomplete_values(name, arrays, batch)
    return files


def _log_incomplete_values(filename: str, arrays: Mapping[str, Readings], batch: SampleBatch) -> None:
    """Warn about the readings and labels of `arrays` that have values, but are stored as missing because of a NaN."""
    for name in (*batch.inputs, *batch.labels):
        if (array := arrays[name]).dtype.kind not in "fcO":
            continue
        if is_ragged(array):
            nan_fractions = np.array([np.mean(row != row) if row.size else 0 for row in array])
        else:
            nan_fractions = np.isnan(array).reshape(len(array), -1).mean(axis=1) if array.size else np.zeros(0)
        rows = np.flatnonzero((nan_fractions > 0) & (nan_fractions < 1))
        samples = map(decode_sample, encode_samples(batch.select_rows(rows)))
        if len(rows) and len(lost_rows := rows[[name not in sample.inputs | sample.labels for sample in samples]]):
            message = "note: %s: %s counts as missing in %d rows, from row %d, because a part of it is NaN or empty"
            logger.warning(message, filename, name, len(lost_rows), lost_rows[0])


class StoppedNode:
    """Changes the samples in a node's data directory as `NodeClient` does over HTTP."""

    def __init__(self, config: NodeConfig, store: DiskStore) -> None:
        self._config = config
        self._store = store
        self.location = config.data_directory

    def add_samples(self, keys: SampleKeys, batch: SampleBatch, restore_deleted: bool = False) -> Any:
        """Store samples, and return the counts of `POST /v1/samples`.

        A transaction needs twice its size free, so a batch that fits the disk only once is stored in parts.
        """
        settings, totals = self._config.settings.storage, Counter[str]()
        start, row_count = 0, len(batch)
        while start < len(batch):
            stop = start + row_count
            part, part_keys = batch.select_rows(slice(start, stop)), slice_keys(keys, start, stop)
            try:
                receipt = self._store.add_samples(
                    part_keys, part, settings, time.time(), restore_deleted, evicts_added=True
                )
            except StorageError as error:
                if isinstance(error, DatabaseGrowthError) and row_count > 1:
                    if isinstance(keys, Source) and row_count == len(batch):
                        keys = self._store.check_rows(keys, batch, restore_deleted)
                    row_count = math.ceil(row_count / SPLIT_PART_COUNT)
                    continue
                if start:
                    raise StorageError(f"{error} (the first {start} rows are stored)") from error
                raise
            del totals["sample_count"]
            totals.update(summarize_receipt(self._config, part, receipt))
            start += row_count
        return dict(totals)

    def delete_samples(self, selection: SampleSelection) -> int:
        """Delete the selected samples, and return their number."""
        deleted_count = self._store.begin_deletion(selection)
        self._erase_old_copies()
        return deleted_count

    def relabel_samples(self, sample_ids: Sequence[str], labels: Mapping[str, FloatArray]) -> int:
        """Replace the labels of the tasks in `labels`, and return the number of samples that changed."""
        arrays = {"id": np.array(sample_ids, dtype=str), **labels}
        labels, label_ids = validate_labels(self._config, arrays)[1], find_label_ids(self._config, arrays)
        _run_steps(self._create_erasure().poll_readers)
        changed_count = self._store.relabel_samples(sample_ids, labels, self._config.settings.storage, label_ids)
        try:
            self._erase_old_copies(waits_for_readers=True)
        except StorageError as error:  # A failure would claim that no label has changed.
            logger.warning("%s", error)
        return changed_count

    def _erase_old_copies(self, waits_for_readers: bool = False) -> None:
        _run_steps(partial(self._create_erasure().run_step, waits_for_readers))

    def _create_erasure(self) -> "Erasure":
        # These import PyTorch, unlike `add_samples`.
        from sheafmesh.runtime.daemon.erasure import Erasure
        from sheafmesh.runtime.daemon.model_archive import ModelArchive

        return Erasure(self._store, ModelArchive(self._config))


def add_file_samples(node: StoppedNode | NodeClient, file: SampleFile, restore_deleted: bool) -> Any:
    """Return `node.add_samples` for the first keys of `file` that the node accepts, or raise the first refusal."""
    refusals: list[Exception] = []
    for keys in (file.sample_ids, *file.fallback_sources):
        try:
            return node.add_samples(keys, file.batch, restore_deleted)
        except (AmbiguousSampleError, NodeRequestError) as error:
            if isinstance(error, NodeRequestError) and error.status != http.HTTPStatus.CONFLICT:
                raise
            refusals.append(error)
    raise refusals[0]


def apply_labels(
    config: NodeConfig,
    node: StoppedNode | NodeClient,
    sample_ids: Sequence[str],
    labels: Mapping[str, FloatArray],
    label_ids: LabelIds = NO_LABEL_IDS,
) -> int:
    """Return `node.relabel_samples` for `labels` that the tasks of `config` have converted."""
    arrays = mark_normalized_labels(config, labels) | encode_label_ids(label_ids)
    if isinstance(node, NodeClient):
        return node.relabel_samples(sample_ids, arrays, is_converted=True)
    return node.relabel_samples(sample_ids, arrays)


def _run_steps(run_step: Callable[[], float | None]) -> None:
    while (delay_seconds := run_step()) is not None:
        time.sleep(delay_seconds)


def apply_missing_corrections(config: NodeConfig) -> None:
    """Before a command reads a restored store, repeat in it the deletions and relabellings since its backup."""
    if not (path := get_external_path(config, CORRECTIONS_EXTENSION)).exists():
        return
    with open_store_reader(config) as reader:
        owner, database_path = reader.load_manifest().owner, Path(config.data_directory, DATABASE_FILENAME)
        # A running node writes its store before the file, so the file is read first.
        file = CorrectionFile(path, owner, database_path, verifies_records=False)
        is_current = reader.load_manifest().has_records_of(file.state_id)
    if not is_current:
        with open_node(config, may_create=False, is_installed=True):
            pass


@contextmanager
def open_node(
    config: NodeConfig, url: str | None = None, may_create: bool = True, is_installed: bool = False
) -> Iterator[StoppedNode | NodeClient]:
    """Yield a client of the running node, or else its data directory. A missing database needs `may_create`."""
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    corrections_path = get_external_path(config, CORRECTIONS_EXTENSION)
    while (client := find_remote_node(config, url, is_installed)) is None:
        if not may_create and not (path := Path(config.data_directory, DATABASE_FILENAME)).exists():
            raise StorageError(f"{path} does not exist, and no node answers at {config.http_address}")
        try:
            store = open_store(config)
        except DirectoryLockedError as lock_error:
            try:
                client = connect_verified(config)
                break
            except NodeRequestError as error:
                # A starting node has the lock before its port is open, and another command never opens it.
                if error.status is not None or time.monotonic() >= deadline:
                    raise NodeRequestError(f"{lock_error}; {error}", error.status) from error
            time.sleep(LOCK_POLL_SECONDS)
        else:
            with store:
                RecoveryFile(config).remove_file()  # It has sketches of samples that the caller may delete.
                store.attach_corrections(corrections_path)
                yield StoppedNode(config, store)
                with suppress(StorageError):  # The changes are stored, and the node's start continues this.
                    while store.save_corrections():
                        pass
            return
    yield client
