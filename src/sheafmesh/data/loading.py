"""Loads the stored samples that a node trains on: a superset of those that its buffer would have kept.

Decoding a whole store takes many rounds. So evenly spaced rows show which parts of it hold only surplus repeats.
"""

import logging
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from itertools import takewhile
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.config.classes import find_class_index, format_declared_id, index_class_ids, list_class_ids
from sheafmesh.data import retention
from sheafmesh.data.buffer import MAX_BUFFERED_ROWS
from sheafmesh.data.duplicates import rank_rows
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.data.scenes import Indices, find_scenes
from sheafmesh.data.sketches import compute_label_sketches
from sheafmesh.data.subsampling import select_spread_indices
from sheafmesh.storage.reader import StoreReader
from sheafmesh.storage.sample_encoding import ClassLabel, StoredSample, stack_samples
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import find_labelled_rows, get_tasks

logger = logging.getLogger(__name__)

# For each task. It is more than the buffer holds, since the probed rows only estimate which ones it drops.
MAX_LOADED_ROWS = 2 * MAX_BUFFERED_ROWS
MAX_CHUNK_ROWS = 1_024
MAX_CHUNK_BYTES = 2**23

# Calls its argument with the store, and returns the result.
StoreAccess = Callable[[Callable[[StoreReader], Any]], Any]


def load_training_samples(config: NodeConfig, store: StoreReader) -> SampleBatch:
    """Return the samples that fill the buffer, as a replacement of its content.

    A reading or a label that does not fit the configuration counts as missing, and stays in the store.
    """
    return load_samples_in_steps(config, lambda read: read(store))


def load_samples_in_steps(config: NodeConfig, read_store: StoreAccess) -> SampleBatch:
    """Like `load_training_samples`, for a store that others use between the reads. Its samples must not change."""
    loader, samples = _Loader(config, read_store), dict[int, StoredSample]()
    for task in config.tasks:
        sequences = loader.list_sequences(task)
        retained, is_full = loader.load_distinct_samples(task, sequences)
        output_sequences = loader.find_rows_of_missing_outputs(task, sequences, retained) if is_full else []
        for older in output_sequences:  # The outputs share the buffer, which bounds the memory here too.
            samples |= loader.load_first_samples(task, older[::-1][: -(-2 * len(retained) // len(output_sequences))])[0]
        for sensor in config.sensors if is_full else ():
            samples |= loader.load_rows_of_rare_sensor(task, sensor, sequences, retained)
        samples = retained | samples
    for (name, shape, expected_shape), count in Counter(loader.mismatches.values()).items():
        message = "%d stored samples have %s of shape %s, not %s: those arrays are kept but not used for training"
        logger.warning(message, count, name, shape, expected_shape)
    _log_unlisted_labels(config, loader.unlisted_labels)
    batch = stack_samples([samples[sequence] for sequence in sorted(samples)], loader.dense_sensors)
    manifest = read_store(StoreReader.load_manifest)
    return replace(
        batch,
        sequences=np.array(sorted(samples), np.int64),
        is_replacement=True,
        withdrawn_count=manifest.withdrawn_sample_count,
        unrelated_withdrawal_counts={name: manifest.count_unrelated_withdrawals(name) for name in config.sensors},
    )


def load_extended_samples(config: NodeConfig, store: StoreReader, sequences: list[int]) -> SampleBatch:
    """Return the stored samples of the ascending `sequences`, with their arrays that fit the configuration."""
    loader = _Loader(config, lambda read: read(store))
    samples = list(map(loader.select_matching_arrays, sequences, store.load_stored_samples(sequences)))
    return replace(stack_samples(samples, loader.dense_sensors), sequences=np.array(sequences, np.int64))


def _log_unlisted_labels(config: NodeConfig, labels: Mapping[tuple[int, str], ClassLabel]) -> None:
    indices = {task: index_class_ids(ids) for task, ids in list_class_ids(config.fleet.tasks).items()}
    counts = Counter((task, class_id) for (_, task), label in labels.items() for class_id in label.ids)
    for (task, class_id), count in sorted(counts.items()):
        if find_class_index(indices.get(task, {}), class_id) is None:
            message = (
                "%d stored samples have labels of task %s with the class id %s, which no class has: they are kept but "
                "not used for training; if the class was renamed, declare that id in tasks.%s.arguments.class_ids"
            )
            logger.warning(message, count, task, format_declared_id(class_id), task)


def _compute_probe_stride(row_count: int, fitting_count: int) -> int:
    return -(-row_count // min(4 * fitting_count, MAX_BUFFERED_ROWS))


class _Loader:
    """`mismatches` has the name, shape and expected shape of each unusable array, by its sample's sequence and name."""

    def __init__(self, config: NodeConfig, read_store: StoreAccess) -> None:
        self._config, self._read_store = config, read_store
        self._input_shapes = {sensor: config.get_input_shape(sensor) for sensor in config.sensors}
        self._label_shapes = {name: (task.label_size,) for name, task in get_tasks(config).items()}
        self.dense_sensors = {sensor for sensor, shape in self._input_shapes.items() if shape[0] != VARIABLE_LENGTH}
        self.mismatches: dict[tuple[int, str], tuple[str, tuple[int, ...], tuple[int, ...]]] = {}
        self.unlisted_labels: dict[tuple[int, str], ClassLabel] = {}  # By sequence and task.

    def list_sequences(self, name: str) -> Indices:
        """Return those of the samples that may have the task or sensor `name`."""
        return np.array(self._read_store(lambda store: store.list_labelled_sequences(name)), np.intp)

    def load_first_samples(self, task: str, sequences: Indices) -> tuple[dict[int, StoredSample], bool]:
        """Return the first of `sequences` on which `task` can train that fit the limits, and whether more exist."""
        capacity = _Capacity(self._config, self._input_shapes.keys() - self.dense_sensors)
        rows = (row for samples, _ in self._read_chunks(task, sequences) for row in samples.items())
        return dict(takewhile(lambda row: capacity.reserve_row(row[1]), rows)), capacity.is_exceeded

    def load_distinct_samples(
        self, task: str, sequences: Indices, has_history: bool = True
    ) -> tuple[dict[int, StoredSample], bool]:
        """Like `load_first_samples` for ascending `sequences`, with those that the buffer retains if not all fit."""
        newest, is_full = self.load_first_samples(task, sequences[::-1])
        if not is_full:
            return newest, False
        labels = np.array([sample.labels[task].decode_values() for sample in reversed(newest.values())], np.float32)
        del newest  # It may be as large as the buffer.
        remaining = self.skip_surplus_repeats(task, sequences, len(labels))
        if not has_history:
            return self.load_first_samples(task, remaining[::-1])[0], True
        limit, recent_fraction = min(len(labels), MAX_BUFFERED_ROWS), retention.compute_recent_fraction(labels)
        return self.load_first_samples(task, remaining[retention.order_rows(remaining, limit, recent_fraction)])[
            0
        ], True

    def skip_surplus_repeats(self, task: str, sequences: Indices, fitting_count: int) -> Indices:
        """Return `sequences` without those between probed rows that a buffer of `fitting_count` drops as repeats."""
        stride = _compute_probe_stride(len(sequences), fitting_count)
        probes, summaries, batches = list[int](), [], []
        probed_sequences = sequences[select_spread_indices(len(sequences), stride)]
        for samples, batch in self._read_chunks(task, probed_sequences):
            probes += samples
            summaries.append(retention.summarize_readings(batch.inputs))
            batches.append(batch.labels)
        if not probes:
            return sequences
        sketches = [np.concatenate([item.sketches[sensor] for item in summaries]) for sensor in self._config.sensors]
        labels = {name: np.concatenate([item[name] for item in batches]) for name in self._config.tasks}
        digests = np.concatenate([item.row_digests for item in summaries])
        ranks = rank_rows(find_scenes(digests, sketches, compute_label_sketches(labels.values())))
        limit = min(fitting_count, MAX_BUFFERED_ROWS) // stride
        surplus = np.array(probes)[retention.find_surplus_rows(ranks, retention.number_label_runs(labels[task]), limit)]
        is_surplus = np.isin(probed_sequences, surplus)
        # The probes of a drive through a scene may count as its repeats, so those beside other probes are not skipped.
        is_skipped = np.repeat(sliding_window_view(np.pad(is_surplus, (2, 3)), 6).all(axis=1), stride)
        return sequences[np.flatnonzero(~is_skipped[: len(sequences)])]

    def find_rows_of_missing_outputs(
        self, task: str, sequences: Indices, loaded: dict[int, StoredSample]
    ) -> list[Indices]:
        """Return the parts of `sequences` whose probed row has a label value that most of `loaded` lack.

        Each value has its own parts, so that the rows of one do not displace those of another.
        """
        find_outputs = get_tasks(self._config)[task].find_labelled_outputs
        loaded_labels = np.array([sample.labels[task].decode_values() for sample in loaded.values()], np.float32)
        is_rare = find_outputs(loaded_labels).mean(axis=0) < 0.5
        if not is_rare.any():
            return []
        stride, probes, outputs = _compute_probe_stride(len(sequences), len(loaded)), list[int](), []
        probed_sequences = sequences[select_spread_indices(len(sequences), stride)]
        for samples, batch in self._read_chunks(task, probed_sequences):
            probes += samples
            outputs.append(find_outputs(batch.labels[task])[:, is_rare])
        output_rows = retention.list_output_rows(np.concatenate(outputs)) if outputs else []
        masks = (np.isin(probed_sequences, np.array(probes)[rows]) for rows in output_rows)
        return [sequences[np.repeat(mask, stride)[: len(sequences)]] for mask in masks]

    def load_rows_of_rare_sensor(
        self, task: str, sensor: str, sequences: Indices, loaded: dict[int, StoredSample]
    ) -> dict[int, StoredSample]:
        """Return the newest of `sequences` with `sensor`, unless `loaded` has as many as the buffer keeps for it."""
        if sum(sensor in sample.inputs for sample in loaded.values()) >= retention.MIN_SENSOR_FRACTION * len(loaded):
            return {}
        return self.load_distinct_samples(task, np.intersect1d(sequences, self.list_sequences(sensor)), False)[0]

    def _read_chunks(self, task: str, sequences: Indices) -> Iterator[tuple[dict[int, StoredSample], SampleBatch]]:
        """Yield the samples of `sequences` on which `task` can train, by their sequences and as a batch."""
        start, row_count = 0, 1
        while chunk := sequences[start : (start := start + row_count)].tolist():
            stored = self._read_store(lambda store: store.load_stored_samples(chunk))
            size_bytes = sum(len(array.data) for sample in stored for array in sample.inputs.values())
            row_count = min(MAX_CHUNK_BYTES * len(chunk) // max(size_bytes, 1) + 1, 4 * len(chunk), MAX_CHUNK_ROWS)
            samples = list(map(self.select_matching_arrays, chunk, stored))
            rows, batch = retention.select_trainable_samples(self._config, stack_samples(samples, self.dense_sensors))
            if len(labelled := np.flatnonzero(find_labelled_rows(batch.labels[task]))):
                yield {chunk[row]: samples[row] for row in rows[labelled].tolist()}, batch.select_rows(labelled)

    def select_matching_arrays(self, sequence: int, sample: StoredSample) -> StoredSample:
        """Return `sample` without the arrays that do not fit the configuration."""
        matching = StoredSample({}, {})
        for sensor in sample.inputs.keys() & self._input_shapes.keys():
            reading, shape = sample.inputs[sensor], self._input_shapes[sensor]
            if reading.shape == shape or matches_input_shape(reading.shape, shape):
                matching.inputs[sensor] = reading
            else:
                self.mismatches[sequence, sensor] = sensor, reading.shape, shape
        for task in sample.labels.keys() & self._label_shapes.keys() if matching.inputs else ():
            label, shape = sample.labels[task], self._label_shapes[task]
            if isinstance(label, ClassLabel):
                self.unlisted_labels[sequence, task] = label
            elif label.shape == shape:
                matching.labels[task] = label
            else:
                self.mismatches[sequence, task] = task, label.shape, shape
        return matching


class _Capacity:
    """Adds up the size of a batch, in which an array of fixed shape takes its bytes in every row, even if missing."""

    def __init__(self, config: NodeConfig, ragged_names: set[str]) -> None:
        self._limit_bytes, self._ragged_names = config.settings.storage.buffer_limit_bytes, ragged_names
        self._row_count = self._ragged_bytes = 0
        self._row_bytes: Counter[str] = Counter()
        self.is_exceeded = False

    def reserve_row(self, sample: StoredSample) -> bool:
        """Add `sample`, and return whether the batch is still within the limits."""
        for name, array in (sample.inputs | sample.labels).items():
            if name in self._ragged_names:
                self._ragged_bytes += len(array.data)
            else:
                self._row_bytes[name] = max(self._row_bytes[name], len(array.data))
        self._row_count += 1
        byte_count = self._row_count * self._row_bytes.total() + self._ragged_bytes
        self.is_exceeded = self._row_count > 1 and (self._row_count > MAX_LOADED_ROWS or byte_count > self._limit_bytes)
        return not self.is_exceeded
