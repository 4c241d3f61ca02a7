"""Loads the stored samples that a node trains on."""

import logging
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import replace
from functools import partial
from itertools import compress, takewhile

import numpy as np

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data.buffer import MAX_BUFFERED_ROWS
from sheafmesh.data.duplicates import MAX_CONSTANT_REPEATS, find_informative_rows
from sheafmesh.data.readings import matches_input_shape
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

    ragged_sensors = {sensor for sensor, shape in input_shapes.items() if shape[0] == VARIABLE_LENGTH}
    with store.read_newest_samples() as stored_samples:
        selected = (
            StoredSample(select_arrays(inputs, input_shapes), select_arrays(labels, label_shapes))
            for inputs, labels in stored_samples
        )
        samples = _take_samples(selected, partial(_Capacity, config, ragged_sensors))[::-1]
    for (name, shape, expected_shape), count in mismatch_counts.items():
        message = "%d stored samples have %s of shape %s, not %s: those arrays are kept but not used for training"
        logger.warning(message, count, name, shape, expected_shape)
    batch = stack_samples(samples, input_shapes.keys() - ragged_sensors)
    return replace(batch, is_replacement=True, withdrawn_count=store.load_manifest().withdrawn_sample_count)


class _Capacity:
    """Adds up the size of a batch, in which an array of fixed shape takes its bytes in every row, even if missing."""

    def __init__(self, config: NodeConfig, ragged_names: Collection[str]) -> None:
        self._limit_bytes, self._ragged_names = config.settings.storage.buffer_limit_bytes, ragged_names
        self._row_count = self._ragged_bytes = 0
        self._row_bytes: Counter[str] = Counter()

    def reserve_row(self, sample: StoredSample) -> bool:
        """Add `sample`, and return whether the batch is still within the limits."""
        for name, array in (sample.inputs | sample.labels).items():
            if name in self._ragged_names:
                self._ragged_bytes += len(array.data)
            else:
                self._row_bytes[name] = max(self._row_bytes[name], len(array.data))
        self._row_count += 1
        byte_count = self._row_count * self._row_bytes.total() + self._ragged_bytes
        return self._row_count == 1 or (self._row_count <= MAX_LOADED_ROWS and byte_count <= self._limit_bytes)


def _take_samples(samples: Iterable[StoredSample], create_capacity: Callable[[], _Capacity]) -> list[StoredSample]:
    """Return the first samples with a reading and a label that fit, without uninformative repeats."""
    taken: list[StoredSample] = []
    distinct_samples: dict[frozenset[tuple[str, StoredArray]], StoredSample] = {}
    repeat_counts: Counter[int] = Counter()  # By the `id` of the one object that stands for all equal samples.
    capacity = create_capacity()
    for sample in samples:
        if sample.inputs and sample.labels:
            sample = distinct_samples.setdefault(frozenset((sample.inputs | sample.labels).items()), sample)
            repeat_counts[id(sample)] += 1
            if repeat_counts[id(sample)] <= MAX_CONSTANT_REPEATS and not capacity.reserve_row(sample):
                break
            taken.append(sample)
    reading_hashes = {id(sample): hash(frozenset(sample.inputs.items())) for sample in distinct_samples.values()}
    sample_ids = list(map(id, taken))
    reading_digests = np.array([reading_hashes[key] for key in sample_ids], np.int64).view(np.uint64)
    is_informative = find_informative_rows(reading_digests, np.array(sample_ids, np.uint64))
    return list(takewhile(create_capacity().reserve_row, compress(taken, is_informative)))
