"""The published update (Sheaf-FMTL, arXiv 2502.01145), kept as a baseline.

The stalk is the flattened head w, a map P is dense, and both descend the same energy sum_j |P_j w - z_j|^2 with a fixed
weight. The maps absorb the disagreement, so little transfers. A map takes 1.8 MB at 32 beams and 49 features, so the
maps are not checkpointed: they start again from the link's seed after a restart.
"""

from collections.abc import Mapping

import numpy as np

from sheafmesh.config import Task
from sheafmesh.model.heads import HeadFit
from sheafmesh.sheaf.maps import Matrix
from sheafmesh.sheaf.messages import Projection
from sheafmesh.sheaf.stalks import CoupledHead
from sheafmesh.storage.types import FloatArray

LINK_WEIGHT = 0.1
MAP_LEARNING_RATE = 0.01
MAX_SQUARED_MAP_NORM = 2.25  # A Gaussian map with at most a quarter as many rows as columns has norm (1 + 1/2).


class VectorStalk:
    """Sends `row_count` x d values per link, as many as a matrix stalk does."""

    def __init__(self, task: Task, row_count: int) -> None:
        self._task = task
        self._row_count = row_count
        self._maps: dict[int, FloatArray] = {}
        self._used_seeds: set[int] = set()
        self._head: FloatArray | None = None

    def project_head(self, head: Matrix, link_seed: int, label_count: int) -> Projection:
        values = self._get_map(link_seed, head.shape) @ head.astype(np.float32).ravel()
        return Projection(self._task, len(head), label_count, values.reshape(self._row_count, -1).astype(np.float64))

    def couple_head(self, fit: HeadFit, projections: Mapping[int, Projection]) -> CoupledHead:
        """Take a gradient step on each map, and a proximal gradient step on the head."""
        self._maps = {seed: self._maps[seed] for seed in self._used_seeds}
        self._used_seeds = set()
        previous_head = fit.head if self._head is None else self._head
        stalk, gradient, weights = previous_head.ravel(), np.zeros(previous_head.size), {}
        for seed, projection in projections.items():
            if (projection.output_count, len(projection.values)) == (len(fit.head), self._row_count):
                restriction_map = self._get_map(seed, fit.head.shape)
                residual = restriction_map @ stalk - projection.values.astype(np.float32).ravel()
                gradient += LINK_WEIGHT * (residual @ restriction_map)
                restriction_map -= np.outer(MAP_LEARNING_RATE / (stalk @ stalk + 1e-6) * residual, stalk)
                weights[seed] = LINK_WEIGHT
        features = fit.features.astype(np.float64)
        curvature = MAX_SQUARED_MAP_NORM * sum(weights.values())
        gram = features.T @ features + (fit.ridge + curvature) * np.eye(features.shape[1])
        right_side = fit.targets.T @ features + curvature * previous_head - gradient.reshape(fit.head.shape)
        head = np.linalg.solve(gram, right_side.T).T.astype(np.float64)
        self._head = head.astype(np.float32)
        return CoupledHead(head, weights)

    def _get_map(self, link_seed: int, head_shape: tuple[int, ...]) -> FloatArray:
        """Return a link's map. It is discarded after a round in which nothing used it."""
        self._used_seeds.add(link_seed)
        if link_seed not in self._maps:
            shape = (self._row_count * head_shape[1], head_shape[0] * head_shape[1])
            self._maps[link_seed] = (
                np.random.default_rng(link_seed).standard_normal(shape, np.float32) / shape[1] ** 0.5
            )
        return self._maps[link_seed]
