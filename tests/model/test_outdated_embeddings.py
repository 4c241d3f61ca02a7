"""A cached embedding ends with its reading, even if the input stage stays."""

import math

import numpy as np

from sheafmesh.model.embeddings import EmbeddingCache
from sheafmesh.model.fitting import create_initial_fusion
from sheafmesh.model.rows import SensorRows
from sheafmesh.model.scheduling import NominalScheduler
from sheafmesh.storage.types import SampleBatch
from tests.model.support import build_config, create_encoders, render_samples


def test_reading_that_stops_training_leaves_the_features_and_can_return():
    config = build_config(tasks=("beam",))
    cache, encoders, samples = EmbeddingCache(config), create_encoders(config), render_samples(config, 40)

    for missing_count in (0, 30, 0):
        positions = samples.inputs["position"].copy()
        positions[:missing_count] = np.nan
        batch = SampleBatch({**samples.inputs, "position": positions}, samples.labels)
        sensors = {name: SensorRows(config, name, batch, {}) for name in config.sensors}

        features = cache.compute_task_features(
            sensors, {"beam": np.arange(40)}, encoders, create_initial_fusion(config), NominalScheduler(math.inf)
        )

        assert features["beam"].find_readings().sum(dim=0).tolist() == [40, 40 - missing_count]
