"""How far a node's own labels can be trusted to judge a neighbour's projection."""

import numpy as np

from sheafmesh.sheaf.maps import Matrix

MAX_WEIGHT = 0.7
MIN_ERROR = 1e-12


def estimate_independence(targets: Matrix) -> float:
    """Return 1 for rows drawn independently, falling toward 0 for consecutive samples of one trajectory.

    Samples of one drive cover few scenes and predict each other, so their held-out errors overrate the node's own head.
    The result is the squared effective share of the rows, ((1 - r) / (1 + r))^2, for the labels' autocorrelation r
    at lag 1.
    """
    centred = targets - targets.mean(axis=0)
    autocorrelation = max((centred[1:] * centred[:-1]).sum(), 0) / max(np.square(centred).sum(), MIN_ERROR)
    return float((1 - autocorrelation) / (1 + autocorrelation)) ** 2


def compute_link_weight(
    targets: Matrix, held_out_outputs: Matrix, restriction_map: Matrix, neighbor_error: float, independence: float
) -> float:
    """Return a link's weight, from the neighbour's squared error on the node's labels in the link's space.

    With independent rows, it is 0 if the neighbour predicts no better than the labels' mean, and small if the node's
    leave-one-out outputs are better. With correlated rows, it is 0 only if the error exceeds the variance of all
    outputs together.
    """
    own_error = np.square((targets - held_out_outputs) @ restriction_map.T).sum()
    measured = _compute_explained_share(targets @ restriction_map.T, neighbor_error)
    measured *= min(float(own_error) / neighbor_error, 1.0) ** 2
    assumed = _compute_explained_share(targets, neighbor_error)
    return MAX_WEIGHT * (independence * measured + (1 - independence) * assumed)


def _compute_explained_share(labels: Matrix, error: float) -> float:
    return 1 - error / max(float(np.square(labels - labels.mean(axis=0)).sum()), error)
