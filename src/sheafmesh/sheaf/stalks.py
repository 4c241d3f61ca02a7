"""Matrix stalks: how each task's head is projected into a link's space and pulled toward the neighbours'.

Invariants that keep a head private (docs/sheaf.md):

- A beam head is projected onto one outer sector per link. The sector's inner edge only ever moves outward.
- A blockage head is projected onto fixed high-frequency contrasts between its horizons.
- The map that is fitted to a neighbour's projection is used for the pull only, never for sending.
"""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import Struct
from scipy.linalg import toeplitz

from sheafmesh.model.heads import HeadFit
from sheafmesh.sheaf import maps
from sheafmesh.sheaf.maps import Matrix
from sheafmesh.sheaf.messages import Projection
from sheafmesh.sheaf.ordering import estimate_beam_order
from sheafmesh.sheaf.solver import MAX_HELD_OUT_ROWS, Constraint, CoupledProblem
from sheafmesh.storage.types import FloatArray

# Lengths along the beam axis are fractions of the beam count.
SECTOR_WIDTH = 10 / 32
SECTOR_MARGIN = 3.5 / 32  # From the mean best beam to a sector's inner edge. It trades gain for privacy.
SECTOR_POSITION_DEVIATION = 3 / 32
REVERSED_ORDER_LOG_PRIOR = -2.0
MAP_EVIDENCE_PER_ROW = 0.5
COVARIANCE_JITTER = 0.02
MIN_SECTOR_LABELS = 8  # With fewer labels the beam order and the mean best beam are too uncertain to place a sector.
REORDERING_GROWTH = 1.2
BASE_WEIGHT = 0.7


class CoupledHead(NamedTuple):
    """A head after the pull, and the weight of each link that pulled, by link seed."""

    head: Matrix
    weights: dict[int, float]


class Stalk(Protocol):
    """One task's head as a stalk of the sheaf. A link is identified by the seed that both of its ends derive."""

    def couple_head(self, fit: HeadFit, projections: Mapping[int, Projection]) -> CoupledHead:
        """Return the head that the node's labels and the neighbours' `projections` give together."""

    def project_head(self, head: Matrix, link_seed: int) -> Matrix | None:
        """Return the (rows, d) values to send over a link, or None if nothing may be sent."""


def get_sector_side(link_seed: int) -> int:
    """Return the side of the beam axis, 1 or -1, that a link's space covers."""
    return 1 if link_seed % 2 else -1


class MatrixStalk(ABC):
    """A stalk whose restriction maps act on the head's outputs."""

    @abstractmethod
    def get_sending_map(self, link_seed: int) -> Matrix | None:
        """Return the restriction map of the link's messages, or None if nothing may be sent."""

    @abstractmethod
    def _list_candidate_maps(self, link_seed: int) -> tuple[Matrix, Matrix]:
        """Return the maps (candidates, rows, outputs) among which the pull's is chosen, and their log priors."""

    def _compute_covariance(self, targets: Matrix) -> Matrix:
        return np.eye(targets.shape[1])

    def project_head(self, head: Matrix, link_seed: int) -> Matrix | None:
        sending_map = self.get_sending_map(link_seed)
        return None if sending_map is None else sending_map @ head

    def couple_head(self, fit: HeadFit, projections: Mapping[int, Projection]) -> CoupledHead:
        if not projections:
            return CoupledHead(fit.head.astype(np.float64), {})
        constraints = {seed: self.fit_constraint(fit, seed, projection) for seed, projection in projections.items()}
        covariance = self._compute_covariance(fit.targets[-MAX_HELD_OUT_ROWS:].astype(np.float64))
        problem = CoupledProblem(fit, list(constraints.values()), covariance)
        strength = problem.select_strength()
        weights = {seed: strength * constraint.weight for seed, constraint in constraints.items()}
        return CoupledHead(problem.solve_head(strength), weights)

    def fit_constraint(self, fit: HeadFit, link_seed: int, projection: Projection) -> Constraint:
        """Fit a link's map and weight to the node's labels, from this one projection."""
        rows = slice(-MAX_HELD_OUT_ROWS, None)
        targets = fit.targets[rows].astype(np.float64)
        candidates, log_priors = self._list_candidate_maps(link_seed)
        candidates = candidates[:, : len(projection.values)]
        values = projection.values[: candidates.shape[1]] * np.sqrt(targets.shape[1] / projection.output_count)
        errors = maps.compute_map_errors(candidates, targets, fit.features[rows] @ values.T).clip(min=1e-12)
        index = np.argmax(log_priors - MAP_EVIDENCE_PER_ROW * len(targets) * np.log(errors))
        fitted_map = candidates[index]
        weight = _compute_weight(targets @ fitted_map.T, fit.held_out_outputs[rows] @ fitted_map.T, errors[index])
        return Constraint(fitted_map, values, weight)


def _compute_weight(labels: Matrix, held_out_outputs: Matrix, neighbor_error: float) -> float:
    """Return a link's weight, from the node's labels and leave-one-out outputs in the link's space.

    It is 0 if the neighbour predicts the labels no better than their mean does, and small if the node itself is better.
    """
    explained_share = 1 - neighbor_error / max(np.square(labels - labels.mean(axis=0)).sum(), neighbor_error)
    error_ratio = min(np.square(labels - held_out_outputs).sum() / neighbor_error, 1.0)
    return float(BASE_WEIGHT * explained_share * error_ratio**2)


class BlockageStalk(MatrixStalk):
    """Horizons mean the same on every node, so both ends of a link keep the map that its seed determines."""

    def __init__(self, horizon_count: int, row_count: int) -> None:
        self._horizon_count = horizon_count
        self._row_count = row_count

    def get_sending_map(self, link_seed: int) -> Matrix:
        return maps.build_contrast_map(self._row_count, self._horizon_count, link_seed)

    def _list_candidate_maps(self, link_seed: int) -> tuple[Matrix, Matrix]:
        return self.get_sending_map(link_seed)[None], np.zeros(1)


class BeamAxis(Struct, kw_only=True):
    """What a node has learned about its beams. It is durable, since `inner_edges` must never move inward.

    `order` lists the beam indices by angle, as estimated from `label_count` labels. `inner_edges` maps a side to the
    position in `order` at which its sector starts.
    """

    order: list[int]
    label_count: int = 0
    inner_edges: dict[int, int] = {}


class BeamStalk(MatrixStalk):
    """Sector maps. Unless `is_frozen`, the beam order and the sectors' positions are learned from the labels."""

    def __init__(self, axis: BeamAxis, row_count: int, is_frozen: bool) -> None:
        self._beam_count = len(axis.order)
        self._is_frozen = is_frozen
        self._axis = BeamAxis(order=list(range(self._beam_count))) if is_frozen else axis
        self._width = round(SECTOR_WIDTH * self._beam_count)
        self._row_count = row_count
        self._positions = np.argsort(self._axis.order)
        self._centre = (self._beam_count - 1) / 2
        if is_frozen:
            self._move_edges()

    def couple_head(self, fit: HeadFit, projections: Mapping[int, Projection]) -> CoupledHead:
        if not self._is_frozen:
            self._learn_axis(fit.targets)
        return super().couple_head(fit, projections)

    def get_sending_map(self, link_seed: int) -> Matrix | None:
        side = get_sector_side(link_seed)
        if side not in self._axis.inner_edges:
            return None
        sector_map = maps.build_sector_map(
            self._row_count, self._width, self._beam_count, self._axis.inner_edges[side], side
        )
        return sector_map[:, self._positions]

    def _learn_axis(self, powers: FloatArray) -> None:
        axis, has_enough_labels = self._axis, len(powers) >= MIN_SECTOR_LABELS
        if has_enough_labels and len(powers) >= REORDERING_GROWTH * axis.label_count:
            order = estimate_beam_order(powers.astype(np.float64), np.array(axis.order))
            self._positions = np.argsort(order)
            rotation = round(np.median(self._positions[axis.order] - np.arange(len(order))))
            axis.inner_edges = {side: edge + rotation for side, edge in axis.inner_edges.items()}
            axis.order, axis.label_count = order.tolist(), len(powers)
        self._centre = float(self._positions[powers.argmax(axis=1)].mean())
        if has_enough_labels:
            self._move_edges()

    def _move_edges(self) -> None:
        for side in (-1, 1):
            edge = round(self._get_expected_edge(side))
            self._axis.inner_edges[side] = side * max(side * edge, side * self._axis.inner_edges.get(side, edge))

    def _get_expected_edge(self, side: int) -> float:
        return self._centre + side * SECTOR_MARGIN * self._beam_count

    def _list_candidate_maps(self, link_seed: int) -> tuple[Matrix, Matrix]:
        """List every shift of the link's sector, and of its mirror image for a neighbour whose order is reversed."""
        if self._is_frozen:
            return np.array([self.get_sending_map(link_seed)]), np.zeros(1)
        link_side = get_sector_side(link_seed)
        positions = np.arange(maps.SECTOR_POSITION_COUNT) / maps.SECTOR_POSITION_COUNT
        candidates, log_priors = [], []
        for side, side_log_prior in ((link_side, 0.0), (-link_side, REVERSED_ORDER_LOG_PRIOR)):
            offsets = (positions - self._get_expected_edge(side) / self._beam_count + 0.5) % 1 - 0.5
            log_priors.append(side_log_prior - np.square(offsets / SECTOR_POSITION_DEVIATION) / 2)
            candidates.append(maps.build_shifted_sector_maps(self._row_count, self._width, self._beam_count, side))
        return np.concatenate(candidates)[..., self._positions], np.concatenate(log_priors)

    def _compute_covariance(self, targets: Matrix) -> Matrix:
        """Return the stationary covariance along the beam axis that the labels' autocorrelation gives."""
        spectra = np.fft.rfft(targets[:, self._axis.order], 2 * self._beam_count)
        autocorrelation = np.fft.irfft(np.square(np.abs(spectra)).sum(axis=0))[: self._beam_count]
        covariance = toeplitz(autocorrelation / max(autocorrelation[0], 1e-12))
        return np.asarray(covariance[self._positions][:, self._positions] + COVARIANCE_JITTER * np.eye(len(covariance)))
