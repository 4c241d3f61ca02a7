"""The embeddings on which a node's heads are fitted.

A light encoder computes all of them again whenever its weights change. A slow one computes as many as fit in the
round, the most outdated first, and moves the others by the linear map that best explains how those changed.

Embeddings are sufficient if no row lacks one, and the map's error is negligible. A pass continues beyond its deadline
until they are, or until the limit of its `PassUrgency` (journal/late-jobs.md).
"""

import copy
import math
from collections.abc import Callable, Mapping
from enum import Enum, auto
from functools import partial

import numpy as np
import torch
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.data.buffer import TrainingRows
from sheafmesh.data.held_out import Sequences
from sheafmesh.data.readings import has_variable_length
from sheafmesh.data.retention import (
    compute_recent_fraction,
    list_output_rows,
    list_sensor_rows,
    number_label_runs,
    select_rows,
)
from sheafmesh.model.failures import EncoderError, isolate_failures
from sheafmesh.model.fusion import fuse_embeddings, stack_embeddings
from sheafmesh.model.heads import solve_ridge
from sheafmesh.model.layers import LAYER_COUNT, run_encoder, sketch_rows
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.rows import SensorRows
from sheafmesh.model.scheduling import Scheduler
from sheafmesh.model.state import RowIndices
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import Task
from sheafmesh.tasks.features import RIDGE, TaskFeatures
from sheafmesh.tasks.isolation import USER_ERRORS

_PENDING = -1
_MIN_CHUNK_ROWS = 32
_MIN_PAIR_COUNT = 2  # Leave-one-out needs a second row.
_PROBE_ROW_COUNT = 16


class PassUrgency(Enum):
    """When a pass ends although its embeddings are insufficient."""

    DEFERRABLE = auto()  # Soon. It continues in the next round, and the last heads keep serving (`pending_fit.py`).
    REQUIRED = auto()  # After `first_embedding_deadline_rounds`. The job is late, and the last model keeps serving.
    IMMEDIATE = auto()  # With the round, since the served heads have learned deleted or corrected labels.

    def get_time_limit(self, start_time: float) -> float:
        """Return the scheduler's time at which a pass that began at `start_time` ends."""
        if self is PassUrgency.DEFERRABLE:
            return start_time + LIMITS.embedding_deadline_rounds
        return 1.0 if self is PassUrgency.IMMEDIATE else start_time + LIMITS.first_embedding_deadline_rounds


class _SensorEmbeddings:
    """One sensor's layers (`layers.py`) of the samples at `indices`. An embedding is a unit vector, or 0 if absent."""

    def __init__(self, embedding_size: int, is_variable_length: bool, records_failures: bool) -> None:
        self.values = np.zeros((0, LAYER_COUNT, embedding_size), np.float32)
        self._is_variable_length, self._records_failures = is_variable_length, records_failures
        self.is_present = np.zeros(0, np.bool_)
        self.versions = np.zeros(0, np.intp)  # That of the weights behind each embedding.
        self._keys, self._indices = np.zeros(0, np.uint64), np.zeros(0, np.intp)
        self._version = self._refreshed_row_count = 0
        self._min_row_time = math.inf  # The least of any chunk, so that a busy moment does not count.
        self._map_error = math.inf  # That of `_move_rows`, in each outdated row.
        self._weights: FloatArray | None = None
        self._state: FloatArray | None = None
        self._is_adopted = False  # Another trainer has computed the rows, with its own array of `_state`.

    def copy_rows(self) -> "_SensorEmbeddings":
        """Return a copy for another trainer."""
        other = copy.copy(self)
        other.values, other.is_present = self.values.copy(), self.is_present.copy()
        other.versions, other._is_adopted = self.versions.copy(), True
        return other

    def select_rows(self, rows: SensorRows, indices: RowIndices) -> None:
        """Keep what is known of the rows at `indices`, unless the input stage has changed."""
        keys, self._indices = rows.keys[indices], indices
        if self._is_adopted and rows.state is not None and self._state is not None:
            self._state = rows.state if np.array_equal(rows.state, self._state, equal_nan=True) else self._state
        self._is_adopted = False
        if rows.state is self._state and np.array_equal(keys, self._keys):
            return
        known_keys = self._keys if rows.state is self._state else keys[:0]
        _, new, old = np.intersect1d(keys, known_keys, assume_unique=True, return_indices=True)
        values = np.zeros((len(indices), *self.values.shape[1:]), np.float32)
        is_present, versions = np.zeros(len(indices), np.bool_), np.full(len(indices), _PENDING)
        values[new], is_present[new], versions[new] = self.values[old], self.is_present[old], self.versions[old]
        versions[~rows.is_usable[indices]] = self._version
        self.values, self.is_present, self.versions = values, is_present, versions
        self._keys, self._state = keys, rows.state

    @property
    def is_sufficient(self) -> bool:
        """Whether heads on these embeddings are as good as on exact ones."""
        outdated_count = np.count_nonzero(self._find_outdated_rows())
        max_error = LIMITS.max_embedding_error * np.count_nonzero(self.is_present)
        is_accurate = not outdated_count or self._map_error * outdated_count <= max_error
        return bool(is_accurate and (self.versions != _PENDING).all())

    @property
    def user_pass_time(self) -> float:
        """The time of a whole pass through user code, as measured so far, or 0."""
        return self._min_row_time * np.count_nonzero(self.is_present) if self._min_row_time < math.inf else 0.0

    def refresh_rows(
        self,
        rows: SensorRows,
        weights: FloatArray,
        scheduler: Scheduler,
        deadline: float,
        time_limit: float,
        has_timed_chunks: bool,
    ) -> None:
        """Compute embeddings for `weights` until `deadline`, and until `time_limit` while they are insufficient.

        The operator count may miss any part of the time of user code, which therefore `has_timed_chunks`.
        """
        if weights is not self._weights:
            self._version, self._weights, self._map_error = self._version + 1, weights, math.inf
        indices = self._indices
        is_due = rows.is_usable[indices] & ((self.versions != self._version) | ~self.is_present)
        # Any prefix of this order is spread over all rows, so that the map fitted on it holds for all.
        due = np.flatnonzero(is_due)
        due = due[np.lexsort((indices[due] * np.float64(0.618034) % 1, self.versions[due]))]
        old_values, was_present = self.values.copy(), self.is_present.copy()
        has_pending_rows = (self.versions[due] == _PENDING).any()
        max_chunk_rows = (rows.uncached_cost if has_pending_rows else rows.cost).get_chunk_rows()
        row_count = 0
        while row_count < len(due):
            chunk_rows = self._choose_chunk_rows(row_count) if has_timed_chunks else max_chunk_rows
            chunk = due[row_count:][: min(chunk_rows, max_chunk_rows)]
            start_time = scheduler.get_time()
            scheduler.record_work(rows.count_flops(indices[chunk]))
            self._compute_rows(rows, weights, indices, chunk)
            if rows.has_user_code:
                self._min_row_time = min(self._min_row_time, (scheduler.get_time() - start_time) / len(chunk))
            row_count += len(chunk)
            if scheduler.get_time() >= deadline:
                self._correct_outdated_rows(old_values, is_due & was_present)
                if self.is_sufficient or scheduler.get_time() >= time_limit:
                    break
        self._refreshed_row_count = row_count if has_timed_chunks else 0

    def _choose_chunk_rows(self, finished_row_count: int) -> int:
        """A pass starts with half the rows of the last one. Later chunks have a quarter of the finished rows."""
        return max(finished_row_count // 4 if finished_row_count else self._refreshed_row_count // 2, _MIN_CHUNK_ROWS)

    def _find_outdated_rows(self) -> NDArray[np.bool_]:
        return np.asarray(self.is_present & (self.versions != self._version))

    def _correct_outdated_rows(self, old_values: FloatArray, was_outdated: NDArray[np.bool_]) -> None:
        """Move the outdated rows from `old_values`, which are from the start of this round, like the refreshed ones."""
        is_outdated = self._find_outdated_rows()
        is_pair = was_outdated & self.is_present & ~is_outdated
        if is_outdated.any() and np.count_nonzero(is_pair) >= _MIN_PAIR_COUNT:
            moved, error = _move_rows(old_values[is_outdated], old_values[is_pair], self.values[is_pair])
            if error < self._map_error:
                self.values[is_outdated], self._map_error = moved, error

    def measure_change(self, rows: SensorRows, weights: FloatArray) -> float:
        """Return the RMS distance by which `weights` move some embeddings, or infinity if any is outdated or failed."""
        if rows.failures or ((self.versions != self._version) | ~self.is_present)[rows.is_usable[self._indices]].any():
            return np.inf
        if weights is self._weights or not len(present := np.flatnonzero(self.is_present)):
            return 0.0
        probes = present[:: -(-len(present) // _PROBE_ROW_COUNT)]
        squared_distance = 0.0
        for batch in rows.split_chunks(self._indices[probes], rows.cost):
            try:
                values = _embed_rows(rows, weights, batch)[:, 0]
            except USER_ERRORS:  # The refit records the failure.
                return np.inf
            squared_distance += float(np.square(values - self.values[self._indices.searchsorted(batch), 0]).sum())
        return float(np.sqrt(squared_distance / len(probes)))

    def _compute_rows(self, rows: SensorRows, weights: FloatArray, indices: RowIndices, chunk: RowIndices) -> None:
        self.values[chunk, :-1], self.is_present[chunk], self.versions[chunk] = 0, False, self._version
        embed_rows = partial(_embed_rows, rows, weights)
        add_failure = rows.add_failure if self._records_failures else lambda *_: None
        batches = rows.split_chunks(indices[chunk], rows.cost)
        for part, values in (item for batch in batches for item in isolate_failures(embed_rows, batch, add_failure)):
            is_finite = np.isfinite(values).all(axis=(1, 2))
            positions = indices.searchsorted(part[is_finite])
            self.values[positions, :-1], self.is_present[positions] = values[is_finite], True
            unsketched = positions[~self.values[positions, -1].any(axis=1)]
            if len(unsketched) and not self._is_variable_length:
                sketches = sketch_rows(rows.load_inputs(indices[unsketched]).nan_to_num(), values.shape[2])
                self.values[unsketched, -1] = sketches.cpu().numpy()
            add_failure(part[~is_finite], "the outputs are not finite")


def _move_rows(outdated: FloatArray, old: FloatArray, new: FloatArray) -> tuple[FloatArray, float]:
    """Return the `outdated` rows after the linear map that best explains the change from the `old` to the `new` rows.

    Also return the map's mean squared leave-one-out error, as a fraction of the variance, in the worse layer.
    """
    changes, moved = torch.from_numpy(new - old), torch.tensor(outdated)
    change_map, held_out_changes = solve_ridge(torch.from_numpy(old[:, 0]), changes.flatten(1), RIDGE)
    moved += (moved[:, 0] @ change_map.T).view_as(moved)
    moved[:, 0] = stack_embeddings([moved[:, 0]])[:, 0]
    layer_errors = (held_out_changes.view_as(changes) - changes).square().sum(dim=2).mean(dim=0).numpy()
    layer_variances = new.var(axis=0).sum(axis=1)
    return moved.numpy(), float((layer_errors / (layer_variances + 1e-30))[:-1].max())  # The readings do not change.


class EmbeddingCache:
    """The embeddings of each task's newest labelled rows. It belongs to the thread that fits the heads."""

    def __init__(self, config: NodeConfig, records_failures: bool = True) -> None:
        """If it `records_failures`, a row on which the weights fail is also left out of the training."""
        self._sensors = {
            sensor: _SensorEmbeddings(
                config.fleet.embedding_size, has_variable_length(config, sensor), records_failures
            )
            for sensor in config.sensors
        }
        self._round_flops, self._pass_flops = config.fleet.round_seconds * LIMITS.nominal_flops_per_second, 0.0

    def copy_rows(self) -> "EmbeddingCache":
        """Return a copy, with which another trainer of the same encoders and samples saves its first pass."""
        other = copy.copy(self)
        other._sensors = {sensor: item.copy_rows() for sensor, item in self._sensors.items()}
        return other

    def is_slow(self) -> bool:
        """Return whether a whole pass misses `embedding_deadline_rounds`, by its counted cost or in user code."""
        return self._pass_flops > LIMITS.embedding_deadline_rounds * self._round_flops or self.is_user_code_slow()

    @property
    def is_sufficient(self) -> bool:
        """Whether heads on the last result of `compute_task_features` are as good as on exact features."""
        return all(item.is_sufficient for item in self._sensors.values())

    def is_user_code_slow(self) -> bool:
        """Return whether a whole pass through user code misses `embedding_deadline_rounds` even at its best speed."""
        return sum(item.user_pass_time for item in self._sensors.values()) > LIMITS.embedding_deadline_rounds

    def measure_change(self, sensors: Mapping[str, SensorRows], encoders: Mapping[str, FloatArray]) -> float:
        """Return how far `encoders` move the unit embeddings of the last `compute_task_features`. It may be NaN."""
        changes = [item.measure_change(sensors[name], encoders[name]) for name, item in self._sensors.items()]
        return float(np.max(changes))

    def compute_task_features(
        self,
        sensors: Mapping[str, SensorRows],
        task_rows: Mapping[str, RowIndices],
        encoders: Mapping[str, FloatArray],
        fusion: FloatArray,
        scheduler: Scheduler,
        urgency: PassUrgency = PassUrgency.REQUIRED,
    ) -> dict[str, TaskFeatures]:
        """Return the features of each task that has `task_rows` with an embedding."""
        indices = np.unique(np.concatenate(list(task_rows.values())))
        by_cost = sorted(sensors, key=lambda sensor: sensors[sensor].cost.flops)
        self._pass_flops = len(indices) * sum(rows.cost.flops for rows in sensors.values())
        time_limit = urgency.get_time_limit(scheduler.get_time())
        for position, sensor in enumerate(by_cost):
            embeddings, sensor_rows, time = self._sensors[sensor], sensors[sensor], scheduler.get_time()
            embeddings.select_rows(sensor_rows, indices)
            deadline = time + (LIMITS.embedding_deadline_rounds - time) / (len(by_cost) - position)
            has_timed_chunks = sensor_rows.has_user_code and urgency is not PassUrgency.REQUIRED
            embeddings.refresh_rows(sensor_rows, encoders[sensor], scheduler, deadline, time_limit, has_timed_chunks)
        parts = self._sensors.values()
        is_present = np.stack([part.is_present for part in parts], axis=1)
        is_complete = is_present.any(axis=1) & np.all([part.versions != _PENDING for part in parts], axis=0)
        layers = torch.from_numpy(np.stack([part.values for part in parts], axis=1))
        features = fuse_embeddings(layers[:, :, 0], torch.from_numpy(is_present), torch.tensor(fusion))
        result = {}
        for task, rows in task_rows.items():
            if len(rows := rows[is_complete[indices.searchsorted(rows)]]):
                positions = slice(None) if len(rows) == len(indices) else torch.from_numpy(indices.searchsorted(rows))
                result[task] = TaskFeatures(rows, features[positions], layers[positions])
        return result


def select_head_rows(
    tasks: Mapping[str, Task],
    sensors: Mapping[str, SensorRows],
    labels: Mapping[str, FloatArray],
    repeat_ranks: RowIndices,
    sequences: Sequences,
) -> dict[str, RowIndices]:
    """Return the indices of each task's retained labelled rows, as many as the cost of the encoders allows."""
    head_rows = {}
    for task, values in labels.items():
        select_output_rows = _create_row_selector(sensors, values, repeat_ranks, sequences)
        output_rows = list_output_rows(tasks[task].find_labelled_outputs(values))
        head_rows[task] = np.unique(np.concatenate(list(map(select_output_rows, output_rows))))
    return head_rows


def add_sensor_rows(
    tasks: Mapping[str, Task],
    sensors: Mapping[str, SensorRows],
    rows: TrainingRows,
    head_rows: Mapping[str, RowIndices],
) -> dict[str, RowIndices]:
    """Return `head_rows` and the newest rows of each sensor, which are older than those after its outage."""
    masks, result = [sensor_rows.is_usable for sensor_rows in sensors.values()], dict(head_rows)
    for task in head_rows:
        for indices in list_sensor_rows(tasks[task].find_labelled_outputs(rows.samples.labels[task]), masks):
            if np.isin(indices, head_rows[task]).sum() < LIMITS.sensor_head_rows:
                runs = number_label_runs(rows.samples.labels[task][indices])
                newest = select_rows(rows.repeat_ranks[indices], runs, rows.sequences[indices], LIMITS.sensor_head_rows)
                result[task] = np.union1d(result[task], indices[newest])
    return result


def remove_outdated_labels(
    tasks: Mapping[str, Task], sensors: Mapping[str, SensorRows], rows: TrainingRows
) -> TrainingRows:
    """Return `rows`, in which an old row that a head takes for one output has no label for those with newer rows."""
    labels = dict(rows.samples.labels)
    for task, values in rows.samples.labels.items():
        if len(output_rows := list_output_rows(is_labelled := tasks[task].find_labelled_outputs(values))) > 1:
            select_output_rows = _create_row_selector(sensors, values, rows.repeat_ranks, rows.sequences)
            own_rows = {indices.tobytes(): select_output_rows(indices) for indices in output_rows}
            head_rows, labels[task] = np.unique(np.concatenate(list(own_rows.values()))), values.copy()
            for column, mask in zip(labels[task].T, is_labelled.T, strict=True):
                column[np.setdiff1d(head_rows, own_rows[np.flatnonzero(mask).tobytes()], assume_unique=True)] = np.nan
    return rows._replace(samples=SampleBatch(rows.samples.inputs, labels))


def _create_row_selector(
    sensors: Mapping[str, SensorRows], labels: FloatArray, repeat_ranks: RowIndices, sequences: Sequences
) -> Callable[[RowIndices], RowIndices]:
    """Return the function that selects a head's rows from those that have one output of a task's `labels`."""
    low, high = LIMITS.head_row_range
    row_count = int(min(max(LIMITS.head_flops / sum(rows.cost.flops for rows in sensors.values()), low), high))
    recent_fraction = compute_recent_fraction(labels) if len(labels) > row_count else 1.0
    has_reading = np.stack([rows.is_usable for rows in sensors.values()], axis=1)

    def select_output_rows(rows: RowIndices) -> RowIndices:
        # An old row with a sensor that the newest rows lack would decide that sensor's answers, even if it is outdated.
        is_usual = 2 * has_reading[rows[-row_count:]].sum(axis=0) > min(len(rows), row_count)
        is_history = (has_reading[rows] <= is_usual).all(axis=1) | (np.arange(len(rows)) >= len(rows) - row_count)
        runs = number_label_runs(labels[rows])
        return rows[select_rows(repeat_ranks[rows], runs, sequences[rows], row_count, recent_fraction, is_history)]

    return select_output_rows


def _embed_rows(rows: SensorRows, weights: FloatArray, indices: RowIndices) -> FloatArray:
    encoder = rows.get_encoder()
    encoder.bind(weights)
    with torch.no_grad():
        run = partial(encoder.resume_pass, rows.load_features(indices), len(indices))
        outputs, hidden = run_encoder(run, encoder.module, encoder.prototype.last_layer)
    if outputs.shape != (expected_shape := (len(indices), rows.embedding_size)):
        raise EncoderError(f"the outputs have shape {tuple(outputs.shape)}, expected {expected_shape}")
    return torch.cat([stack_embeddings([outputs]), hidden[:, None]], dim=1).cpu().numpy()
