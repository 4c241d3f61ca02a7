"""The stalks of `sheaf.mode = "frozen"` and `"gradient"`. Both gain less than the default, and neither is private."""

from collections.abc import Mapping, Sequence

import numpy as np

from sheafmesh.model.heads import HeadFit
from sheafmesh.sheaf.messages import MAX_VALUE_COUNT, Projection, Space
from sheafmesh.sheaf.spaces import HarmonicSpace, LinkSpace, resize_rows
from sheafmesh.sheaf.stalks import SectionStalk, StalkContext
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.stalk import Matrix

LINK_WEIGHT = 0.1
MAP_LEARNING_RATE = 0.01
MAX_SQUARED_MAP_NORM = 2.25  # A Gaussian map with at most a quarter as many rows as columns has norm (1 + 1/2).
MAX_MAP_SIZE = 2**20
HEAD_VALUES_PER_ROW = 5


class _FrozenSpace(HarmonicSpace):
    def align_section(self, values: Matrix, frame: Matrix | None) -> Matrix:
        return resize_rows(values, self.rank)

    def fit_heads(self, section: Matrix, basis: Matrix, products: Matrix) -> Matrix:
        return np.broadcast_to(basis @ section, products.shape)


class FrozenStalk(SectionStalk):
    """A common head for every task, with maps that are never learned: the leading cosines over the output indices."""

    def __init__(self, context: StalkContext) -> None:
        super().__init__(context._replace(label_stalk=None, antenna_peer_ids=()))

    def create_spaces(self, max_rank: int) -> dict[Space, LinkSpace]:
        return {"harmonics": _FrozenSpace(super().create_spaces(max_rank)["harmonics"].rank)}

    def compute_harmonics(self, labels: FloatArray, output_count: int) -> Matrix:
        return build_cosine_basis(output_count)


def build_cosine_basis(size: int) -> Matrix:
    """Return the orthonormal DCT-II basis of `size` points, as columns."""
    basis = np.cos(np.pi * np.outer(np.arange(size) + 0.5, np.arange(size)) / size)
    return np.asarray(basis / np.linalg.norm(basis, axis=0))


class GradientStalk:
    """The published update (Sheaf-FMTL, arXiv 2502.01145).

    The stalk is the flattened head w, a map P is dense, and both descend the energy sum_j |P_j w - z_j|^2 with a fixed
    weight. The maps absorb the disagreement, so little transfers. A map takes 2 MB at 32 beams, so nothing is
    checkpointed: the maps start again from the links' seeds.
    """

    def __init__(self, context: StalkContext) -> None:
        self._task = context.task
        self._seeds: Mapping[str, int] = {}
        self._maps: dict[int, FloatArray] = {}
        self._received: dict[str, Matrix] = {}
        self._weights: dict[str, float] = {}
        self._head: FloatArray | None = None

    def start_round(self, link_seeds: Mapping[str, int], received: Mapping[str, Sequence[Projection]]) -> None:
        latest = self._received | {peer_id: items[0].values for peer_id, items in received.items() if items}
        self._received = {peer_id: values for peer_id, values in latest.items() if peer_id in link_seeds}
        self._maps = {seed: self._maps[seed] for seed in link_seeds.values() if seed in self._maps}
        self._seeds = link_seeds

    def couple_head(self, fit: HeadFit, labels: FloatArray) -> Matrix:
        """Take a gradient step on each map, and a proximal gradient step on the head."""
        previous_head = fit.head if self._head is None else self._head
        stalk, gradient, self._weights = previous_head.ravel(), np.zeros(previous_head.size), {}
        for peer_id, values in self._received.items():
            restriction_map = self._get_map(peer_id, stalk.size)
            if values.size == len(restriction_map):
                residual = restriction_map @ stalk - values.astype(np.float32).ravel()
                gradient += LINK_WEIGHT * (residual @ restriction_map)
                restriction_map -= np.outer(MAP_LEARNING_RATE / (stalk @ stalk + 1e-6) * residual, stalk)
                self._weights[peer_id] = LINK_WEIGHT
        curvature = MAX_SQUARED_MAP_NORM * sum(self._weights.values())
        right_side = fit.targets.T @ fit.features + curvature * previous_head - gradient.reshape(fit.head.shape)
        head = np.linalg.solve(fit.gram + curvature * np.eye(len(fit.gram)), right_side.T).T.astype(np.float64)
        self._head = head.astype(np.float32)
        return head

    def couple_labels(self, labels: FloatArray) -> None:
        return None

    def get_projections(self, peer_id: str) -> Sequence[Projection]:
        if self._head is None or peer_id not in self._seeds:
            return []
        values = self._get_map(peer_id, self._head.size) @ self._head.ravel()
        return [Projection(self._task, "features", 1.0, values[None].astype(np.float64))]

    def get_link_weights(self) -> Mapping[str, float]:
        return self._weights

    def get_state(self) -> Sequence[Projection]:
        return []

    def _get_map(self, peer_id: str, head_size: int) -> FloatArray:
        seed = self._seeds[peer_id]
        if seed not in self._maps:
            row_count = max(min(head_size // HEAD_VALUES_PER_ROW, MAX_VALUE_COUNT, MAX_MAP_SIZE // head_size), 1)
            self._maps[seed] = np.random.default_rng(seed).standard_normal((row_count, head_size), np.float32)
            self._maps[seed] /= head_size**0.5
        return self._maps[seed]
