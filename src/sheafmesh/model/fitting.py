"""Fits a node's private parameters on its own samples, for fixed encoders."""

import math
from collections.abc import Mapping

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.data.normalization import fit_input_state
from sheafmesh.data.stage import get_state_key
from sheafmesh.model.embeddings import EmbeddingCache, select_head_rows
from sheafmesh.model.encoders import get_prototype
from sheafmesh.model.rows import SensorRows
from sheafmesh.model.scheduling import NominalScheduler
from sheafmesh.model.state import RowIndices
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.features import TaskFeatures


def create_initial_fusion(config: NodeConfig) -> FloatArray:
    """Return fusion parameters that weight all present sensors equally."""
    return np.zeros((len(config.sensors), config.fleet.embedding_size + 1), np.float32)


def fit_input_stages(
    config: NodeConfig, samples: SampleBatch, private: Mapping[str, FloatArray], rows: RowIndices | None = None
) -> dict[str, FloatArray]:
    """Return `private` with the state of each input stage fitted to `samples`, or to their `rows`."""
    fitted = dict(private)
    for sensor in config.sensors:
        prototype, key = get_prototype(config.fleet, sensor), get_state_key(sensor)
        flags = {"is_rounded": prototype.manifest.rules.rounds_frames, "is_rescaled": prototype.is_convolutional}
        if (state := fit_input_state(config, sensor, samples, fitted.pop(key, None), rows, **flags)) is not None:
            fitted[key] = state
    return fitted


def load_sensor_rows(config: NodeConfig, samples: SampleBatch) -> dict[str, SensorRows]:
    """Return each sensor's readings, behind an input stage that is fitted to them."""
    private = fit_input_stages(config, samples, {})
    return {sensor: SensorRows(config, sensor, samples, private) for sensor in config.sensors}


def compute_task_features(
    config: NodeConfig,
    encoders: Mapping[str, FloatArray],
    fusion: FloatArray,
    samples: SampleBatch,
    sensors: Mapping[str, SensorRows] | None = None,
) -> dict[str, TaskFeatures]:
    """Encode the newest labelled rows of each task that has any, with no deadline.

    `sensors` is the result of `load_sensor_rows`, for a caller that reuses it.
    """
    cache = EmbeddingCache(config)
    sensors = sensors or load_sensor_rows(config, samples)
    repeat_ranks, sequences = np.zeros(len(samples), np.intp), np.arange(len(samples))
    task_rows = select_head_rows(get_tasks(config), sensors, samples.labels, repeat_ranks, sequences)
    return cache.compute_task_features(sensors, task_rows, encoders, fusion, NominalScheduler(math.inf))
