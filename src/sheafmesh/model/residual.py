"""Corrects old labels for a change of any form, such as a new obstacle. It needs more new rows than a rotation does.

Rows from a change point on follow the head W, and older rows follow W + D, with a Gaussian prior on D. For the old
rows' Gram matrix G, the ridge inverse A of all rows and the old rows' correlation b with the ridge residuals,

    E[D] = (G - G A G + I / variance)^-1 b.

The ridge head of all rows, after X E[D] is subtracted from the old labels, is exactly E[W]. The correction is averaged
over the change points and the hypothesis of no change, by their marginal likelihoods.
"""

import numpy as np
from scipy.linalg import cho_factor, cho_solve

from sheafmesh.model.changepoints import compute_independence, list_change_points
from sheafmesh.model.heads import RIDGE
from sheafmesh.storage.types import FloatArray

# In units of the noise variance, in which a head's own prior variance is 1 / RIDGE.
CHANGE_VARIANCES = {"beam": 1.2, "blockage": 5.0}
# Neighbouring beams and horizons have nearly the same errors.
EFFECTIVE_OUTPUT_COUNTS = {"beam": 1.0, "blockage": 2.0}
CHANGE_LOG_PRIOR = -3.0
MIN_PROBABILITY = 0.1


def remove_residual_change(task: str, features: FloatArray, targets: FloatArray) -> FloatArray:
    """Return `targets` (rows, outputs) less the expected change, or the same array if no change is probable."""
    inputs, identity = features.astype(np.float64), np.eye(features.shape[1])
    inverse = np.linalg.inv(inputs.T @ inputs + RIDGE * identity)
    residuals = targets - inputs @ (inverse @ (inputs.T @ targets))
    energy = max(float(np.vdot(residuals, targets)), 1e-12)
    gram, correlation, start = 0 * identity, np.zeros((len(identity), targets.shape[1])), 0
    variance, changes, evidences = CHANGE_VARIANCES[task], [], []
    for change_point in list_change_points(len(inputs)):
        rows, start = slice(start, change_point), change_point
        gram, correlation = gram + inputs[rows].T @ inputs[rows], correlation + inputs[rows].T @ residuals[rows]
        factor = cho_factor(identity + variance * (gram - gram @ inverse @ gram), check_finite=False)
        change = variance * cho_solve(factor, correlation, check_finite=False)
        gain = -len(inputs) * np.log(max(1 - np.vdot(change, correlation) / energy, 1e-12))
        weight = EFFECTIVE_OUTPUT_COUNTS[task] / 2 * compute_independence(features, slice(change_point, None))
        evidences.append(weight * (gain - 2 * np.log(factor[0].diagonal()).sum()))
        changes.append((change_point, change))
    log_odds = np.array(evidences) + CHANGE_LOG_PRIOR - np.log(len(evidences))
    probabilities = np.exp(log_odds - np.logaddexp.reduce(log_odds, initial=0))
    if probabilities.sum() < MIN_PROBABILITY:
        return targets
    corrected = targets.copy()
    for probability, (change_point, change) in zip(probabilities, changes, strict=True):
        corrected[:change_point] -= probability * inputs[:change_point] @ change
    return corrected
