"""Loading of sample files into a node, whether it is running or not."""

import hashlib
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig, check_unique, prefix_input_errors
from sheafmesh.runtime.client import NodeClient, NodeRequestError
from sheafmesh.runtime.samples import MAX_ID_LENGTH, read_npz, summarize_receipt, validate_samples
from sheafmesh.storage.schema import encode_sample
from sheafmesh.storage.store import Store
from sheafmesh.storage.types import SampleBatch

REQUEST_SIZE_BYTES = 4 * 2**20


def read_sample_files(config: NodeConfig, paths: Sequence[Path]) -> list[tuple[list[str], SampleBatch]]:
    """Return the ids and samples of each `.npz` file, and of all `.npy` files together, which their stems name."""
    array_paths = [path for path in paths if path.suffix.lower() == ".npy"]
    check_unique(".npy files", (path.stem for path in array_paths))
    groups = [[path] for path in paths if path not in array_paths] + [array_paths] * bool(array_paths)
    sample_sets = []
    for group in groups:
        with prefix_input_errors(", ".join(map(str, group))):
            if group is array_paths:
                arrays = {path.stem: _read_npy(path) for path in group}
            else:
                arrays = read_npz(group[0].read_bytes())
            sample_sets.append(_validate_arrays(config, arrays))
    return sample_sets


def _read_npy(path: Path) -> NDArray[Any]:
    with path.open("rb") as file:
        try:
            return np.lib.format.read_array(file, allow_pickle=False)
        except Exception as error:  # NumPy's header parser has no single exception type.
            raise InputError(f"{path.name} is not an .npy file of numbers or strings: {error!s:.200}") from error


def _validate_arrays(config: NodeConfig, arrays: Mapping[str, NDArray[Any]]) -> tuple[list[str], SampleBatch]:
    """Without an `id` array, a row's id is a digest of its content and the count of equal rows up to it."""
    if "id" in arrays:
        return validate_samples(config, arrays)
    row_count = next((len(array) for array in arrays.values() if array.ndim and array.size), 0)
    if not row_count:
        raise InputError("there are no rows")
    _, batch = validate_samples(config, {"id": np.arange(row_count), **arrays})
    occurrences: Counter[str] = Counter()
    sample_ids = []
    for row_index in range(row_count):
        digest = hashlib.blake2b(encode_sample(batch, row_index), digest_size=16).hexdigest()
        occurrences[digest] += 1
        sample_ids.append(f"{digest}-{occurrences[digest]}")
    return sample_ids, batch


def store_samples(store: Store, config: NodeConfig, sample_ids: list[str], batch: SampleBatch) -> Counter[str]:
    """Write samples to a stopped node's store in one transaction, and return the counts of `POST /v1/samples`."""
    return Counter(summarize_receipt(batch, store.add_samples(sample_ids, batch, config.settings.storage)))


def upload_samples(client: NodeClient, sample_ids: list[str], batch: SampleBatch) -> Counter[str]:
    """Send samples in requests of about `REQUEST_SIZE_BYTES`, and return the summed counts."""
    row_bytes = sum(array[0].nbytes for array in (*batch.inputs.values(), *batch.labels.values())) + 4 * MAX_ID_LENGTH
    rows_per_request = max(1, REQUEST_SIZE_BYTES // row_bytes)
    counts: Counter[str] = Counter()
    for start in range(0, len(batch), rows_per_request):
        rows = slice(start, start + rows_per_request)
        try:
            counts.update(client.add_samples(sample_ids[rows], batch.select_rows(rows)))
        except NodeRequestError as error:
            progress = f"{start} of {len(batch)} rows are stored, and repeating the command is safe"
            raise NodeRequestError(f"{error} ({progress})", error.status) from error
    return counts
