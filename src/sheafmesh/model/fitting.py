"""Fits a node's private parameters on its own samples, for fixed encoders."""

import math
from collections.abc import Mapping

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.data.normalization import fit_input_states
from sheafmesh.model.embeddings import EmbeddingCache, select_head_rows
from sheafmesh.model.encoders import get_encoder
from sheafmesh.model.rows import SensorRows
from sheafmesh.model.scheduling import NominalScheduler
from sheafmesh.model.state import RowIndices
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks.features import TaskFeatures


def create_initial_fusion(config: NodeConfig) -> FloatArray:
    """Return fusion parameters that weight all present sensors equally."""
    return np.zeros((len(config.sensors), config.fleet.embedding_size + 1), np.float32)


def fit_input_stages(
    config: NodeConfig, samples: SampleBatch, private: Mapping[str, FloatArray], rows: RowIndices | None = None
) -> dict[str, FloatArray]:
    """Return `private` with the state of each input stage fitted to `samples`, or to their `rows`."""
    encoders = {sensor: get_encoder(config.fleet, sensor) for sensor in config.sensors}
    for encoder in encoders.values():
        encoder.bind(encoder.prototype.initial_weights)  # Training must not change which inputs an encoder gets.
    modules = {sensor: encoder.module for sensor, encoder in encoders.items()}
    new_cnn_sensors = [sensor for sensor, encoder in encoders.items() if encoder.prototype.is_convolutional]
    pretrained_sensors = [sensor for sensor, encoder in encoders.items() if encoder.prototype.is_fine_tuned]
    return fit_input_states(config, samples, private, modules, new_cnn_sensors, rows, pretrained_sensors)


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
    task_rows = select_head_rows(sensors, samples.labels, np.zeros(len(samples), np.intp))
    return cache.compute_task_features(sensors, task_rows, encoders, fusion, NominalScheduler(math.inf))
