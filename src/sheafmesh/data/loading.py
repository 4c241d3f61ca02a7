"""Loads the stored samples that a node trains on."""

import logging
from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data.buffer import MAX_BUFFERED_ROWS
from sheafmesh.data.duplicates import MAX_CONSTANT_REPEATS, find_informative_rows
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.storage.ragged import build_ragged
from sheafmesh.storage.reader import StoreReader
from sheafmesh.storage.sample_encoding import StoredArray, StoredSample, stack_samples
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks

logger = logging.getLogger(__name__)

# More than the buffer holds, since it drops rows with huge values or with labels that their task refuses.
MAX_LOADED_ROWS = 2 * MAX_BUFFERED_ROWS


def load_training_samples(config: NodeConfig, store: StoreReader) -> SampleBatch:
    """Return the newest samples that can fill the buffer, as a replacement of its content.

    A reading or a label that does not fit the configuration counts as missing, and stays in the store.
    """
    input_shapes = {sensor: config.get_input_shape(sensor) for sensor in config.sensors}
    label_shapes = {name: (task.label_size,) for name, task in get_tasks(config).items()}
    mismatch_counts: Counter[tuple[str, tuple[int, ...], tuple[int, ...]]] = Counter()

    def select_arrays(
        arrays: Mapping[str, StoredArray], shapes: Mapping[str, tuple[int, ...]]
    ) -> dict[str, StoredArray]:
        selected = {}
        for name in arrays.keys() & shapes.keys():
            if arrays[name].shape == shapes[name] or matches_input_shape(arrays[name].shape, shapes[name]):
                selected[name] = arrays[name]
            else:
                mismatch_counts[name, arrays[name].shape, shapes[name]] += 1
        return selected

    limit_bytes = config.settings.storage.buffer_limit_bytes
    with store.read_newest_samples() as stored_samples:
        samples = _take_samples(
            (
                StoredSample(select_arrays(inputs, input_shapes), select_arrays(labels, label_shapes))
                for inputs, labels in stored_samples
            ),
            limit_bytes,
        )[::-1]
    for (name, shape, expected_shape), count in mismatch_counts.items():
        message = "%d stored samples have %s of shape %s, not %s: those arrays are kept but not used for training"
        logger.warning(message, count, name, shape, expected_shape)
    ragged_inputs = {}
    for sensor, shape in input_shapes.items():
        if shape[0] == VARIABLE_LENGTH:
            missing = np.empty((0, *shape[1:]), np.float16)
            arrays = [sample.inputs.get(sensor) for sample in samples]
            ragged_inputs[sensor] = build_ragged([array.decode_values() if array else missing for array in arrays])
    fixed_sensors = input_shapes.keys() - ragged_inputs.keys()
    batch = stack_samples(
        [
            StoredSample({name: inputs[name] for name in inputs.keys() & fixed_sensors}, labels)
            for inputs, labels in samples
        ]
    )
    return SampleBatch({**batch.inputs, **ragged_inputs}, batch.labels, is_replacement=True)


def _take_samples(samples: Iterable[StoredSample], limit_bytes: int) -> list[StoredSample]:
    """Return the first samples with a reading and a label that are within the limits, without uninformative repeats."""
    taken: list[StoredSample] = []
    distinct_samples: dict[frozenset[tuple[str, StoredArray]], StoredSample] = {}
    repeat_counts: Counter[int] = Counter()  # By the `id` of the one object that stands for all equal samples.
    row_count = byte_count = 0
    for sample in samples:
        if sample.inputs and sample.labels:
            taken.append(distinct_samples.setdefault(frozenset((sample.inputs | sample.labels).items()), sample))
            repeat_counts[id(taken[-1])] += 1
            if repeat_counts[id(taken[-1])] <= MAX_CONSTANT_REPEATS:
                row_count, byte_count = row_count + 1, byte_count + _count_bytes(sample)
                if row_count >= MAX_LOADED_ROWS or byte_count >= limit_bytes:
                    break
    reading_hashes = {id(sample): hash(frozenset(sample.inputs.items())) for sample in distinct_samples.values()}
    sample_ids = list(map(id, taken))
    reading_digests = np.array([reading_hashes[key] for key in sample_ids], np.int64).view(np.uint64)
    rows = np.flatnonzero(find_informative_rows(reading_digests, np.array(sample_ids, np.uint64)))
    taken = [taken[row] for row in rows[:MAX_LOADED_ROWS]]
    return taken[: np.searchsorted(np.cumsum(list(map(_count_bytes, taken))), limit_bytes) + 1]


def _count_bytes(sample: StoredSample) -> int:
    return sum(len(array.data) for arrays in sample for array in arrays.values())
