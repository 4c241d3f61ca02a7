"""The exact minimiser of one node's share of the sheaf energy, with the neighbours' projections held fixed.

For features X (rows, d), targets Y (rows, outputs) and one constraint (R_j, Z_j, w_j) per link, the head W minimises

    |Y - X W^T|^2 + ridge |W|^2 + strength * sum_j w_j |R_j W - Z_j|^2.

The stationary point solves the Sylvester equation W (X^T X + ridge I) + strength * L W = Y^T X + strength * B, where
L = sum_j w_j R_j^T R_j is the node's diagonal block of the sheaf Laplacian and B = sum_j w_j R_j^T Z_j. It is diagonal
in the eigenvectors of X^T X and L, which also gives the exact leave-one-out error at every strength.

An output covariance K = S S^T replaces the norm on the outputs by |S^-1 .|. That leaves the uncoupled head unchanged,
and extends a constraint to the outputs that correlate with the constrained ones.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy.linalg import eigh

from sheafmesh.model.heads import HeadFit
from sheafmesh.sheaf.maps import Matrix

MAX_HELD_OUT_ROWS = 256
STRENGTH_BASE = 2.5
STRENGTH_EXPONENTS = np.arange(-3.0, 3.0)
STRENGTH_EVIDENCE_PER_ROW = 3.0


@dataclass(frozen=True)
class Constraint:
    """One link's term: `restriction_map` (rows, outputs) times the head should equal `projection` (rows, d)."""

    restriction_map: Matrix
    projection: Matrix
    weight: float


def compute_coupling_terms(constraints: Sequence[Constraint]) -> tuple[Matrix, Matrix]:
    """Return (L, B) for at least one constraint. L W - B is the node's block of the Laplacian times all heads."""
    maps = np.concatenate([item.restriction_map for item in constraints])
    weighted_maps = np.concatenate([item.weight * item.restriction_map for item in constraints])
    return weighted_maps.T @ maps, weighted_maps.T @ np.concatenate([item.projection for item in constraints])


def _whiten_constraint(constraint: Constraint, covariance_factor: Matrix) -> Constraint:
    """Rewrite a constraint on W as one on S^-1 W whose map has orthonormal rows."""
    restriction_map = constraint.restriction_map @ covariance_factor
    whitening = np.linalg.inv(np.linalg.cholesky(restriction_map @ restriction_map.T))
    return Constraint(whitening @ restriction_map, whitening @ constraint.projection, constraint.weight)


class CoupledProblem:
    """One head's coupled ridge problem, factorised once for all strengths."""

    def __init__(self, fit: HeadFit, constraints: Sequence[Constraint], covariance: Matrix) -> None:
        features, targets = fit.features.astype(np.float64), fit.targets.astype(np.float64)
        factor = np.linalg.cholesky(covariance).astype(np.float64)
        laplacian_block, pull = compute_coupling_terms([_whiten_constraint(item, factor) for item in constraints])
        feature_eigenvalues, self._feature_basis = np.linalg.eigh(features.T @ features)
        # A sum of projectors has clustered eigenvalues, on which the default driver can fail to converge.
        coupling_eigenvalues, eigenvectors = eigh(laplacian_block, driver="ev")
        self._output_basis = factor @ eigenvectors
        dual_basis = np.linalg.inv(self._output_basis)
        self._data_precision = feature_eigenvalues.clip(min=0) + fit.ridge
        self._coupling_precision = coupling_eigenvalues.clip(min=0)[:, None]
        self._data_term = dual_basis @ (targets.T @ features) @ self._feature_basis
        self._coupling_term = eigenvectors.T @ pull @ self._feature_basis
        self._features = features[-MAX_HELD_OUT_ROWS:] @ self._feature_basis
        self._targets = targets[-MAX_HELD_OUT_ROWS:] @ dual_basis.T

    def solve_head(self, strength: float) -> Matrix:
        """Return the head (outputs, d) that minimises the energy."""
        return np.asarray(self._output_basis @ self._solve_coefficients(strength)[0] @ self._feature_basis.T)

    def compute_held_out_error(self, strength: float) -> float:
        """Return the summed squared leave-one-out error over the newest `MAX_HELD_OUT_ROWS` rows."""
        coefficients, variances = self._solve_coefficients(strength)
        leverages = np.square(self._features) @ variances.T
        residuals = (self._targets - self._features @ coefficients.T) / (1 - leverages)
        return float(np.square(residuals @ self._output_basis.T).sum())

    def select_strength(self, independence: float) -> float:
        """Return the posterior geometric mean of the strength, from leave-one-out errors and a log-normal prior.

        Unlike the minimum of the error, the mean does not follow the noise of a few labels.
        `independence`, from 0 to 1, discounts the errors of correlated rows.
        """
        errors = np.array([self.compute_held_out_error(STRENGTH_BASE**exponent) for exponent in STRENGTH_EXPONENTS])
        evidence = -STRENGTH_EVIDENCE_PER_ROW * independence * len(self._features) * np.log(errors + 1e-12)
        log_posterior = evidence - np.square(STRENGTH_EXPONENTS) / 2
        return float(
            STRENGTH_BASE ** np.average(STRENGTH_EXPONENTS, weights=np.exp(log_posterior - log_posterior.max()))
        )

    def _solve_coefficients(self, strength: float) -> tuple[Matrix, Matrix]:
        variances = 1 / (self._data_precision + strength * self._coupling_precision)
        return (self._data_term + strength * self._coupling_term) * variances, variances
