"""What a node's own labels say about a neighbour's projection: which map fits it, and how much weight it deserves."""

import numpy as np
from scipy.special import softmax

from sheafmesh.model.heads import HeadFit
from sheafmesh.sheaf.maps import Matrix
from sheafmesh.sheaf.solver import MAX_HELD_OUT_ROWS, Constraint

MAP_EVIDENCE_PER_ROW = 0.5
MIN_MAP_INDEPENDENCE = 0.35  # Even the rows of one smooth drive locate a shift.
# As a share of the labels' variance. It keeps one drive's position error from passing as a shift.
MAP_ERROR_FLOOR = 0.1
MAX_INDEPENDENT_WEIGHT = 0.7
# One drive's labels share its position error and cover part of the road, so a good neighbour outweighs them.
MAX_CORRELATED_WEIGHT = 14.0
CORRELATED_WEIGHT_EXPONENT = 4
# Where a drive has no labels any weight decides, so a map that the labels do not locate must get almost none.
MAP_POSTERIOR_EXPONENT = 2.5
BLOCK_ERROR_FLOOR = 0.1  # As a share of the error in all outputs. Smaller errors in a link's space decide nothing.
MIN_ERROR = 1e-12


class LabelEvidence:
    """The second moments of a head fit's newest rows, computed once per round for all links.

    `candidates` (maps, rows, outputs) are the restriction maps among which each link's is chosen.
    """

    def __init__(self, fit: HeadFit, candidates: Matrix) -> None:
        self._features = fit.features[-MAX_HELD_OUT_ROWS:].astype(np.float64)
        self.targets = fit.targets[-MAX_HELD_OUT_ROWS:].astype(np.float64)
        centred = self.targets - self.targets.mean(axis=0)
        residuals = self.targets - fit.held_out_outputs[-MAX_HELD_OUT_ROWS:]
        self.candidates = candidates
        rows = candidates.reshape(-1, candidates.shape[-1])
        self._label_energies = np.vecdot(rows @ (self.targets.T @ self.targets), rows).reshape(candidates.shape[:2])
        self._centred_gram = centred.T @ centred
        self._residual_gram = residuals.T @ residuals
        block_residuals = _compute_block_residuals(fit)
        self._block_residual_gram = block_residuals.T @ block_residuals
        self.independence = _estimate_independence(centred)

    def fit_constraint(self, log_priors: Matrix, projection: Matrix) -> Constraint:
        """Choose among the candidates' leading rows for a neighbour's `projection` Z, and weight it.

        This is the Procrustes problem min_R sum_n |R y_n - Z x_n|^2 over the candidates, with a prior.
        """
        predictions = self._features @ projection.T
        candidates = self.candidates[:, : len(projection)]
        products = candidates.reshape(len(candidates), -1) @ (predictions.T @ self.targets).ravel()
        errors = self._label_energies[:, : len(projection)].sum(axis=1) - 2 * products + np.square(predictions).sum()
        errors = errors.clip(min=MIN_ERROR)
        row_count = max(self.independence, MIN_MAP_INDEPENDENCE) * len(self.targets)
        floor = MAP_ERROR_FLOOR * (1 - self.independence) * self._centred_gram.trace()
        posterior = softmax(log_priors - MAP_EVIDENCE_PER_ROW * row_count * np.log(errors + floor))
        index = posterior.argmax()
        restriction_map, error = candidates[index], float(errors[index])
        weight = self._compute_independent_weight(restriction_map, error)
        weight += self._compute_correlated_weight(restriction_map, error) * posterior[index] ** MAP_POSTERIOR_EXPONENT
        return Constraint(restriction_map, projection, float(weight))

    def _compute_independent_weight(self, restriction_map: Matrix, neighbor_error: float) -> float:
        """Return the weight that independent rows give a link, from the neighbour's squared error in the link's space.

        It is 0 if the neighbour predicts no better than the labels' mean, and small if the node's leave-one-out outputs
        are better.
        """
        own_error = float(np.vdot(restriction_map @ self._residual_gram, restriction_map))
        link_variance = float(np.vdot(restriction_map @ self._centred_gram, restriction_map))
        explained_share = 1 - neighbor_error / max(link_variance, neighbor_error)
        return MAX_INDEPENDENT_WEIGHT * self.independence * explained_share * min(own_error / neighbor_error, 1.0) ** 2

    def _compute_correlated_weight(self, restriction_map: Matrix, neighbor_error: float) -> float:
        """Return the weight that correlated rows give a link. They may have no variance at all in the link's space.

        It is 0 if the neighbour's error exceeds the variance of all outputs together, and small if the node's own head
        predicts held-out blocks of rows better.
        """
        own_error = float(np.vdot(restriction_map @ self._block_residual_gram, restriction_map))
        floor = BLOCK_ERROR_FLOOR * float(self._block_residual_gram.trace())
        error_ratio = min((own_error + floor) / (neighbor_error + floor), 1.0)
        explained_share = 1 - neighbor_error / max(float(self._centred_gram.trace()), neighbor_error)
        confidence = ((1 - self.independence) * error_ratio) ** CORRELATED_WEIGHT_EXPONENT
        return MAX_CORRELATED_WEIGHT * explained_share * confidence


def _compute_block_residuals(fit: HeadFit) -> Matrix:
    """Return the residuals of the newest `MAX_HELD_OUT_ROWS` rows, each half under the head fitted without it."""
    features, head = fit.features.astype(np.float64), fit.head.T.astype(np.float64)
    gram = features.T @ features + fit.ridge * np.eye(len(head))
    features = features[-MAX_HELD_OUT_ROWS:]
    residuals = fit.targets[-MAX_HELD_OUT_ROWS:] - features @ head
    for block in (slice(len(features) // 2), slice(len(features) // 2, None)):
        rows = features[block]
        residuals[block] += rows @ np.linalg.solve(gram - rows.T @ rows, rows.T @ residuals[block])
    return np.asarray(residuals)


def _estimate_independence(centred_targets: Matrix) -> float:
    """Return 1 for rows drawn independently, falling toward 0 for consecutive samples of one trajectory.

    Samples of one drive cover few scenes and predict each other, so their held-out errors overrate the node's own head.
    The result is the squared effective share of the rows, ((1 - r) / (1 + r))^2, for the autocorrelation r at lag 1.
    """
    autocovariance = max(float(np.vdot(centred_targets[1:], centred_targets[:-1])), 0.0)
    autocorrelation = autocovariance / max(float(np.vdot(centred_targets, centred_targets)), MIN_ERROR)
    return ((1 - autocorrelation) / (1 + autocorrelation)) ** 2
