"""Joins the small batches of a stream, so that the buffer's cost follows their rows and not their number."""

from collections.abc import Hashable, Iterable, Iterator, Sequence

import numpy as np

from sheafmesh.storage.types import SampleBatch

MAX_MERGED_BYTES = 2**23  # Bounds the memory of the copy.


def merge_batches(batches: Iterable[SampleBatch]) -> Iterator[SampleBatch]:
    """Yield batches that have the effect of `batches` on a `SampleBuffer`."""
    run, run_format, run_bytes = list[SampleBatch](), None, 0
    for batch in batches:
        batch_format, size_bytes = _describe_format(batch), batch.count_bytes()
        if run and (batch_format is None or batch_format != run_format or run_bytes + size_bytes > MAX_MERGED_BYTES):
            yield _concatenate_batches(run)
            run, run_bytes = [], 0
        run.append(batch)
        run_format, run_bytes = batch_format, run_bytes + size_bytes
    if run:
        yield _concatenate_batches(run)


def _describe_format(batch: SampleBatch) -> Hashable:
    """Return None for a batch that must stay separate."""
    if batch.is_replacement or batch.sequences is None:
        return None
    arrays = (*batch.inputs.items(), *batch.labels.items())
    return tuple((name, rows.shape[1:], rows.dtype) for name, rows in arrays)


def _concatenate_batches(batches: Sequence[SampleBatch]) -> SampleBatch:
    if len(batches) == 1:
        return batches[0]
    return SampleBatch(
        {sensor: np.concatenate([batch.inputs[sensor] for batch in batches]) for sensor in batches[0].inputs},
        {task: np.concatenate([batch.labels[task] for batch in batches]) for task in batches[0].labels},
        sequences=np.concatenate([batch.sequences for batch in batches if batch.sequences is not None]),
        first_stored_sequence=max(batch.first_stored_sequence for batch in batches),
    )
