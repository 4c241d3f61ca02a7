"""The stepped weights: a moving average of where the node's local steps end.

The steps are taken for the shared encoders anyway. A second kernel head on their result adds what the fleet has not
learned from this node, and costs no bytes and no privacy (journal/kernel-head.md).
"""

from collections.abc import Mapping

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.model.embeddings import EmbeddingCache, select_head_rows
from sheafmesh.model.kernel import count_tuning_steps
from sheafmesh.model.kernel_head import KERNEL_KEY_PREFIX, STEPPED_KEY_PREFIX
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.rows import SensorRows
from sheafmesh.model.scheduling import Scheduler
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.features import TaskFeatures

# A delta has a fixed norm, so a node with little left to learn would overfit. It is scaled by this factor times the
# unexplained fraction of the variance, up to `MAX_DELTA_SCALE`.
DELTA_SCALE = 3.5
MAX_DELTA_SCALE = 1.7
# A round enters the average at the rate n / (n + age), for this n, and at least at `MIN_AVERAGING_RATE`.
AVERAGED_ROUND_COUNT = 5
MIN_AVERAGING_RATE = 0.05
# Each prediction reads the stepped weights too, and each checkpoint writes them.
MAX_PARAMETER_COUNT = 2**19


class SteppedEncoders:
    """Only the result of `compute_weights` is durable. It belongs to the thread that fits the heads."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._served: Mapping[str, FloatArray] = {}
        self._averages: dict[str, FloatArray] = {}
        self._embeddings: EmbeddingCache | None = None

    def record_steps(
        self,
        served: Mapping[str, FloatArray],
        start_weights: Mapping[str, FloatArray],
        deltas: Mapping[str, FloatArray],
        age_rounds: int,
        unexplained_fraction: float,
    ) -> None:
        """Average the `deltas` in. `age_rounds` is 0 after a start or an edit, which discards the earlier ones."""
        if not deltas or sum(weights.size for weights in served.values()) > MAX_PARAMETER_COUNT:
            return
        rate = np.float32(max(AVERAGED_ROUND_COUNT / (AVERAGED_ROUND_COUNT + age_rounds), MIN_AVERAGING_RATE))
        scale = np.float32(min(DELTA_SCALE * unexplained_fraction, MAX_DELTA_SCALE))
        for sensor, weights in served.items():
            stepped = start_weights[sensor] + scale * deltas.get(sensor, 0)
            average, previous = self._averages.get(sensor, stepped), self._served.get(sensor, weights)
            # Weights from before a jump of the shared encoder, as after a lost fork, cannot be averaged with it.
            has_jumped = np.linalg.norm(weights - previous) > np.linalg.norm(average - previous)
            self._averages[sensor] = stepped if has_jumped else average + rate * (stepped - average)
        self._served = served

    def compute_weights(self, private: Mapping[str, FloatArray], age_rounds: int) -> dict[str, FloatArray]:
        """Return the entries of `ModelState.private`, or none if no kernel is due after the previous `private`.

        Without steps, as in a frozen model, the stored weights remain.
        """
        keys = {sensor: STEPPED_KEY_PREFIX + sensor for sensor in self._config.sensors}
        if count_tuning_steps(age_rounds, any(key.startswith(KERNEL_KEY_PREFIX) for key in private)) is None:
            return {}
        if self._averages:
            return {key: self._averages[sensor].astype("float16") for sensor, key in keys.items()}
        return {key: private[key] for key in keys.values()} if private.keys() >= set(keys.values()) else {}

    def compute_task_features(
        self,
        sensors: Mapping[str, SensorRows],
        labels: Mapping[str, FloatArray],
        arrays: Mapping[str, FloatArray],
        fusion: FloatArray,
        scheduler: Scheduler,
    ) -> dict[str, TaskFeatures]:
        """Return the features under the result of `compute_weights`, or none if a pass would delay the round."""
        row_count = max(map(len, select_head_rows(sensors, labels).values()))
        round_flops = self._config.fleet.round_seconds * LIMITS.nominal_flops_per_second
        pass_flops = row_count * sum(rows.uncached_cost.flops for rows in sensors.values())
        if not arrays or pass_flops > LIMITS.step_deadline_rounds * round_flops:
            self._embeddings = None
            return {}
        self._embeddings = self._embeddings or EmbeddingCache(self._config, records_failures=False)
        weights = {sensor: arrays[STEPPED_KEY_PREFIX + sensor].astype(np.float32) for sensor in sensors}
        return self._embeddings.compute_task_features(sensors, labels, weights, fusion, scheduler)
