"""A hidden Markov model of the antenna's orientation over consecutive segments of a node's rows.

The state is an offset along the beam axis, on the grid `OFFSETS`, and a mode: at rest, turning up or turning down.
At change point k an antenna at rest starts to turn with probability `hazards[k]`, by an exponential distance of mean
`FIRST_STEP_SCALE`. A turn continues in its direction with `CONTINUATION_PROBABILITY`, by a distance of mean
`NEXT_STEP_SCALE`, so that one hypothesis covers a gradual rotation. The first offset has a flat prior.

In a fourth mode the labels are random, and the offset stays. Without it, some turn would always fit them best.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

FIRST_STEP_SCALE = 0.1
NEXT_STEP_SCALE = 0.03
CONTINUATION_PROBABILITY = 0.2
RANDOM_START_PROBABILITY = 1e-4
RANDOM_END_PROBABILITY = 0.05
UTILITY_SCALE = 0.06
MIN_LIKELIHOOD = 1e-30  # Relative to a segment's best offset. It prevents underflow.
OFFSETS = np.linspace(-0.625, 0.625, 161, dtype=np.float32)

Matrix = NDArray[np.float64]


class Orientation(NamedTuple):
    """Each segment's estimated offset, and each change point's posterior probability of a turn."""

    offsets: Matrix
    turn_probabilities: Matrix


def _build_step_matrix(scale: float) -> Matrix:
    """Return the probabilities [from, to] of an upward step. The transpose has those of a downward one."""
    distances = (OFFSETS - OFFSETS[:, None]).astype(np.float64)
    densities = np.exp(-np.abs(distances) / scale) * (distances > 0)
    return np.asarray(densities / densities[0].sum())


_FIRST_STEPS, _NEXT_STEPS = _build_step_matrix(FIRST_STEP_SCALE), _build_step_matrix(NEXT_STEP_SCALE)
_UTILITIES = np.exp(-np.square(OFFSETS - OFFSETS[:, None], dtype=np.float64) / (2 * UTILITY_SCALE**2))


def infer_orientation(
    log_likelihoods: NDArray[np.floating],
    hazards: Matrix,
    random_log_likelihoods: NDArray[np.floating] | float = -np.inf,
) -> Orientation:
    """Run the forward-backward algorithm on `log_likelihoods` (segments, offsets) and `hazards` (segments - 1).

    `random_log_likelihoods` are those of the mode of random labels.
    """
    by_mode = np.stack(np.broadcast_arrays(*[log_likelihoods] * 3, random_log_likelihoods), axis=1)
    likelihoods = np.exp(by_mode - by_mode.max(axis=(1, 2), keepdims=True), dtype=np.float64)
    likelihoods[:, :3] += MIN_LIKELIHOOD
    posteriors = np.zeros_like(likelihoods)
    posteriors[0, 0] = likelihoods[0, 0]
    for index, hazard in enumerate(hazards):
        joint = _propagate_modes_forward(posteriors[index], hazard) * likelihoods[index + 1]
        posteriors[index + 1] = joint / joint.sum()
    message = np.ones_like(posteriors[0])
    for index, hazard in reversed(list(enumerate(hazards))):
        message = _propagate_modes_backward(message * likelihoods[index + 1], hazard)
        message /= message.max()
        posteriors[index] *= message
    posteriors /= posteriors.sum(axis=(1, 2), keepdims=True)
    return Orientation(_select_offsets(posteriors.sum(axis=1)), posteriors[1:, 1:3].sum(axis=(1, 2)))


def _select_offsets(posteriors: Matrix) -> Matrix:
    """Return, for each row of `posteriors`, the mean around the offset with the largest expected utility.

    The utility is a Gaussian of the error. So two close hypotheses are averaged, which bounds the loss under either,
    while an improbable distant one, such as a single outlier suggests, moves nothing.
    """
    weights = posteriors * _UTILITIES[(posteriors @ _UTILITIES).argmax(axis=1)]
    return np.asarray(weights @ OFFSETS / weights.sum(axis=1))


def _propagate_modes_forward(probabilities: Matrix, hazard: float) -> Matrix:
    """Like `_propagate_forward`, with the mode of random labels as the last row."""
    measured, random = probabilities[:-1].copy(), probabilities[-1]
    measured[0] += RANDOM_END_PROBABILITY * random
    random = (1 - RANDOM_END_PROBABILITY) * random + RANDOM_START_PROBABILITY * measured.sum(axis=0)
    return np.vstack([(1 - RANDOM_START_PROBABILITY) * _propagate_forward(measured, hazard), random])


def _propagate_modes_backward(likelihoods: Matrix, hazard: float) -> Matrix:
    """Like `_propagate_backward`, with the mode of random labels as the last row."""
    measured, random = _propagate_backward(likelihoods[:-1], hazard), likelihoods[-1]
    measured = (1 - RANDOM_START_PROBABILITY) * measured + RANDOM_START_PROBABILITY * random
    return np.vstack([measured, (1 - RANDOM_END_PROBABILITY) * random + RANDOM_END_PROBABILITY * measured[0]])


def _propagate_forward(probabilities: Matrix, hazard: float) -> Matrix:
    """Multiply the row vector `probabilities` (modes, offsets) by the transition matrix."""
    resting, upward, downward = probabilities
    stopped = resting + (1 - CONTINUATION_PROBABILITY) * (upward + downward)
    starting = hazard / 2 * stopped
    return np.array(
        [
            (1 - hazard) * stopped,
            starting @ _FIRST_STEPS + CONTINUATION_PROBABILITY * (upward @ _NEXT_STEPS),
            _FIRST_STEPS @ starting + CONTINUATION_PROBABILITY * (_NEXT_STEPS @ downward),
        ]
    )


def _propagate_backward(likelihoods: Matrix, hazard: float) -> Matrix:
    """Multiply the transition matrix by the column vector `likelihoods` (modes, offsets)."""
    resting, upward, downward = likelihoods
    stopped = (1 - hazard) * resting + hazard / 2 * (_FIRST_STEPS @ upward + downward @ _FIRST_STEPS)
    continued = CONTINUATION_PROBABILITY * np.array([_NEXT_STEPS @ upward, downward @ _NEXT_STEPS])
    return np.vstack([stopped, continued + (1 - CONTINUATION_PROBABILITY) * stopped])
