"""The readings of prediction requests, as unlabelled rows for the consistency loss (`consistency.py`).

Invariants:
- No request is stored, and `clear_rows` drops all of them.
- Requests train in generations of at least `MIN_SCENE_COUNT` distinct scenes for each sensor, from which on a holder
  needs no privacy budget. Successive generations share no row, so no difference between updates isolates one.
- `extend_batch` may run on another thread than the other methods.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import torch

from sheafmesh.config import NodeConfig
from sheafmesh.data.clusters import PARAMETERS as CLUSTER_PARAMETERS
from sheafmesh.data.clusters import estimate_scene_count, find_scene_clusters
from sheafmesh.data.dependence import Matrix, score_rank_dependence
from sheafmesh.data.duplicates import Digests
from sheafmesh.data.overlap import count_resolvable_scenes, standardize_columns
from sheafmesh.data.retention import summarize_readings
from sheafmesh.data.scenes import find_first_rows
from sheafmesh.data.stage import get_state_key
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.objective import TaskTargets
from sheafmesh.model.rows import Batch, SensorRows
from sheafmesh.storage.types import Readings, SampleBatch

MIN_SCENE_COUNT = 350
MAX_GENERATION_ROW_COUNT = 512
MAX_STEP_ROW_COUNT = 64
MAX_ROW_RATE_HZ = 10.0  # At which a driver offers rows. Frames that follow faster are nearly equal.
# A node has no reservoir if a generation would exceed this fraction of `storage.buffer_limit_bytes`.
_MAX_BUFFER_FRACTION = 0.25
# A request does not train if it has an input above this multiple of the largest in the step's labelled rows.
_MAX_MAGNITUDE_RATIO = 2.0


class _Generation(NamedTuple):
    """`rows` is a cache by sensor."""

    samples: SampleBatch
    digests: Digests
    rows: dict[str, SensorRows]


def list_reservoir_sensors(config: NodeConfig) -> list[str]:
    """Return the sensors that a request must have to train. The list is empty if the node trains on no requests."""
    sensors = [sensor for sensor in config.sensors if min(config.get_input_shape(sensor)) > 0]
    size_bytes = 4 * MAX_GENERATION_ROW_COUNT * sum(math.prod(config.get_input_shape(sensor)) for sensor in sensors)
    if len(sensors) < 2 or size_bytes > _MAX_BUFFER_FRACTION * config.settings.storage.buffer_limit_bytes:
        return []
    cnn_count = sum(get_prototype(config.fleet, sensor).is_convolutional for sensor in sensors)
    return sensors if cnn_count > 1 and config.settings.encoder.trains_on_requests else []


class RequestReservoir:
    """Holds the generation that trains, and the candidates for the next one."""

    def __init__(self, config: NodeConfig) -> None:
        self._config, self._sensors = config, list_reservoir_sensors(config)
        self._candidates: list[Mapping[str, Readings]] = []
        self._generation: _Generation | None = None

    def add_rows(self, rows: Sequence[Mapping[str, Readings]]) -> None:
        """Add requests of one row, which each have all of `list_reservoir_sensors`.

        Those of another shape are dropped. The previous model has answered them during a reload.
        """
        shapes = {sensor: (1, *self._config.get_input_shape(sensor)) for sensor in self._sensors}
        rows = [row for row in rows if all(row[sensor].shape == shape for sensor, shape in shapes.items())]
        self._candidates = [*self._candidates, *rows][-MAX_GENERATION_ROW_COUNT:]
        if len(self._candidates) == MAX_GENERATION_ROW_COUNT:
            self._select_generation(self._candidates)

    def clear_rows(self) -> None:
        """Drop all requests. Any of them may be the reading of a deleted sample."""
        self._candidates, self._generation = [], None

    def extend_batch(self, batch: Batch, rng: np.random.Generator) -> Batch:
        """Return `batch` with up to as many unlabelled rows again."""
        generation = self._generation
        if not generation or len(names := [name for name in batch.sensors if name in generation.samples.inputs]) < 2:
            return batch
        indices = rng.choice(len(generation.samples), min(len(batch.is_present), MAX_STEP_ROW_COUNT), replace=False)
        features, is_kept = {}, torch.ones(len(indices), dtype=torch.bool)
        for name in names:
            source, labelled = batch.sensors[name]
            if name not in generation.rows or generation.rows[name].state is not source.state:
                states = {} if source.state is None else {get_state_key(name): source.state}
                generation.rows[name] = SensorRows(self._config, name, generation.samples, states)
            features[name] = generation.rows[name].load_features(indices)
            is_kept &= (features[name].flatten(1).abs().amax(1) <= _MAX_MAGNITUDE_RATIO * labelled.abs().max()).cpu()
        row_count, has_reading = int(is_kept.sum()), torch.tensor([name in names for name in batch.sensors])
        sensors = {
            name: part._replace(features=torch.cat([part.features, features[name][is_kept]])) if name in names else part
            for name, part in batch.sensors.items()
        }
        padding = (0, 0), (0, row_count), (0, 0)
        targets = [
            TaskTargets(np.pad(values, padding), np.pad(scales, padding), harmonics)
            for values, scales, harmonics in batch.targets
        ]
        is_present = torch.cat([batch.is_present, has_reading.expand(row_count, -1)])
        return batch._replace(sensors=sensors, is_present=is_present, targets=targets)

    def _select_generation(self, candidates: Sequence[Mapping[str, Readings]]) -> None:
        """Drop the candidates that lack a CNN's reading or repeat its scene. The rest train if they are enough."""
        inputs = {sensor: np.concatenate([row[sensor] for row in candidates]) for sensor in self._sensors}
        summary, generation, labels = summarize_readings(inputs), self._generation, np.zeros((len(candidates), 1))
        cnn_sensors = [name for name in inputs if get_prototype(self._config.fleet, name).is_convolutional]
        rows = np.arange(len(candidates))
        for sensor in cnn_sensors:
            rows = rows[np.isfinite(summary.sketches[sensor][rows]).all(axis=1)]
            rows = rows[np.unique(find_first_rows(summary.digests[sensor][rows]))]
            rows = rows[~np.isin(summary.digests[sensor][rows], generation.digests)] if generation else rows
            sketches = summary.sketches[sensor][rows]
            rows = rows[find_scene_clusters(sketches, labels[rows]).compute_scene_sizes(sketches) == 1]
        distinct_inputs = {
            sensor: inputs[sensor][rows]
            for sensor in inputs
            if np.isfinite(sketches := summary.sketches[sensor][rows]).all()
            and estimate_scene_count(sketches, find_scene_clusters(sketches, labels[rows], (inputs[sensor], rows)))
            >= MIN_SCENE_COUNT
        }
        if distinct_inputs.keys() >= set(cnn_sensors) and _are_scenes_moving(
            [summary.sketches[sensor][rows] for sensor in cnn_sensors]
        ):
            digests = np.concatenate([summary.digests[sensor][rows] for sensor in cnn_sensors])
            self._candidates, self._generation = [], _Generation(SampleBatch(distinct_inputs, {}), digests, {})
        else:
            self._candidates = [candidates[row] for row in rows[-MIN_SCENE_COUNT:]]


def _are_scenes_moving(sketches: Sequence[Matrix]) -> bool:
    """Return whether each sensor's frames differ by more than noise, and vary with another sensor's.

    The noisy frames of a lone scene form no cluster. Without labels, only another sensor shows that they have content.
    """
    points = [standardize_columns(values) for values in sketches]
    return all(
        count_resolvable_scenes(values) >= MIN_SCENE_COUNT
        and any(
            score_rank_dependence(values, others) > CLUSTER_PARAMETERS.min_dependence_score
            for others in points
            if others is not values
        )
        for values in points
    )
