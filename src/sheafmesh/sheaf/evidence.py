"""What a node's own labels say about a neighbour's projection: which map fits it, and how much weight it deserves."""

import numpy as np

from sheafmesh.model.heads import HeadFit
from sheafmesh.sheaf.maps import Matrix
from sheafmesh.sheaf.solver import MAX_HELD_OUT_ROWS, Constraint

MAP_EVIDENCE_PER_ROW = 0.5
MAX_WEIGHT = 0.7
MIN_ERROR = 1e-12


class LabelEvidence:
    """The second moments of a head fit's newest rows, computed once per round for all links."""

    def __init__(self, fit: HeadFit) -> None:
        self._features = fit.features[-MAX_HELD_OUT_ROWS:].astype(np.float64)
        self.targets = fit.targets[-MAX_HELD_OUT_ROWS:].astype(np.float64)
        centred = self.targets - self.targets.mean(axis=0)
        residuals = self.targets - fit.held_out_outputs[-MAX_HELD_OUT_ROWS:]
        self._target_gram = self.targets.T @ self.targets
        self._centred_gram = centred.T @ centred
        self._residual_gram = residuals.T @ residuals
        self.independence = _estimate_independence(centred)

    def fit_constraint(self, candidates: Matrix, log_priors: Matrix, projection: Matrix) -> Constraint:
        """Choose among the maps `candidates` (maps, rows, outputs) for a neighbour's `projection` Z, and weight it.

        This is the Procrustes problem min_R sum_n |R y_n - Z x_n|^2 over the candidates, with a prior.
        """
        predictions = self._features @ projection.T
        terms = (candidates.reshape(-1, candidates.shape[-1]) @ self._target_gram).reshape(candidates.shape)
        terms -= 2 * predictions.T @ self.targets
        errors = (np.einsum("mro,mro->m", terms, candidates) + np.square(predictions).sum()).clip(min=MIN_ERROR)
        index = np.argmax(log_priors - MAP_EVIDENCE_PER_ROW * self.independence * len(self.targets) * np.log(errors))
        return Constraint(candidates[index], projection, self._compute_weight(candidates[index], float(errors[index])))

    def _compute_weight(self, restriction_map: Matrix, neighbor_error: float) -> float:
        """Return a link's weight, from the neighbour's squared error on the labels in the link's space.

        With independent rows, it is 0 if the neighbour predicts no better than the labels' mean, and small if the
        node's leave-one-out outputs are better. With correlated rows, it is 0 only if the error exceeds the variance of
        all outputs together.
        """
        own_error = float(np.vdot(restriction_map @ self._residual_gram, restriction_map))
        link_variance = float(np.vdot(restriction_map @ self._centred_gram, restriction_map))
        measured = (1 - neighbor_error / max(link_variance, neighbor_error)) * min(own_error / neighbor_error, 1.0) ** 2
        assumed = 1 - neighbor_error / max(float(self._centred_gram.trace()), neighbor_error)
        return MAX_WEIGHT * (self.independence * measured + (1 - self.independence) * assumed)


def _estimate_independence(centred_targets: Matrix) -> float:
    """Return 1 for rows drawn independently, falling toward 0 for consecutive samples of one trajectory.

    Samples of one drive cover few scenes and predict each other, so their held-out errors overrate the node's own head.
    The result is the squared effective share of the rows, ((1 - r) / (1 + r))^2, for the autocorrelation r at lag 1.
    """
    autocovariance = max(float(np.vdot(centred_targets[1:], centred_targets[:-1])), 0.0)
    autocorrelation = autocovariance / max(float(np.vdot(centred_targets, centred_targets)), MIN_ERROR)
    return ((1 - autocorrelation) / (1 + autocorrelation)) ** 2
