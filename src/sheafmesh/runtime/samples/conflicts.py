"""Finds the ids that name different samples within one command's files."""

import sys
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.runtime.ingestion import SampleFile
from sheafmesh.storage.errors import SampleConflictError
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source


def check_repeated_ids(config: NodeConfig, files: Sequence[SampleFile]) -> None:
    """Raise `InputError` if an empty store would refuse a row of `files`."""
    id_files = [(name, keys, batch) for name, keys, batch, _ in files if not isinstance(keys, Source)]
    counts = Counter(sample_id for _, sample_ids, _ in id_files for sample_id in sample_ids)
    settings = replace(config.settings.storage, sample_limit_bytes=sys.maxsize)
    with MemoryStore() as store:
        for name, sample_ids, batch in id_files:
            if not (indices := [index for index, sample_id in enumerate(sample_ids) if counts[sample_id] > 1]):
                continue
            try:
                store.add_samples([sample_ids[index] for index in indices], batch.select_rows(indices), settings, 0.0)
            except SampleConflictError as error:
                row_index = indices[error.row_index]
                raise InputError(f"{name}: {SampleConflictError(row_index, sample_ids[row_index])}") from error
