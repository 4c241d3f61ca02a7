"""Finds each row's previous frame where the frames of several users are interleaved.

Consecutive rows of two users are as far apart as independent rows, but each user's frames share their errors. So a row
is compared with the nearest of the `w` rows before it. If a fraction `f` of all rows is that near, then

    p = 1 - (1 - f)^w

is uniform for independent rows, and small if those `w` rows hold a frame of the same user. A hidden Markov model
selects `w`, or independence, for each run of rows.
journal/bugs/interleaved-users-rotate-labels.md has the measurements.
"""

from collections.abc import Sequence
from math import gamma

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.features import compute_squared_distances

WINDOW_SIZES = np.array([1, 2, 4, 8, 16, 32, 64])
MIN_SEARCH_SIZE = 16  # In a random order, a user's previous frame may precede the window that fits best.
PROBE_COUNT = 512
TIE_DISTANCE = 1e-6  # Squared, for points of about unit length.
BETA_SHAPES = ((0.5, 3.0), (0.75, 1.0))  # The distributions of p among the frames of a few users, and of many.
OUTLIER_PROBABILITY = 0.03  # Of a user's first frame.
INTERLEAVING_COST = 0.005  # Per row, in nats. One slow user fits every window size equally well.
SWITCH_COST = 10.0  # In nats.
CHUNK_ROW_COUNT = 4  # These rows share a state.
BATCH_ROW_COUNT = 512

Indices = NDArray[np.intp]
Matrix = NDArray[np.float64]


def find_frame_lags(spaces: Sequence[FloatArray]) -> Indices:
    """Return how many rows before each row but the first its user's previous frame is. It is 1 without interleaving.

    `spaces` are alternative coordinates of the rows.
    """
    rows = np.arange(len(spaces[0]))
    lags, ratios = [np.ones((len(rows), 1), np.intp)], [np.zeros((len(rows), 1))]  # The state of independent rows.
    for points in spaces:
        nearest_lags, fractions = _find_nearest_rows(points)
        searched_lags = nearest_lags[:, WINDOW_SIZES.searchsorted(WINDOW_SIZES.clip(min=MIN_SEARCH_SIZE))]
        searched_lags[:, 0] = 1
        probabilities = 1 - (1 - fractions) ** _count_window_rows(len(rows))
        for a, b in BETA_SHAPES:
            densities = probabilities ** (a - 1) * (1 - probabilities) ** (b - 1) * gamma(a + b) / gamma(a) / gamma(b)
            densities = OUTLIER_PROBABILITY + (1 - OUTLIER_PROBABILITY) * densities
            for lag_ratios in (1, _compute_random_order_ratios(nearest_lags)):
                lags.append(searched_lags)
                ratios.append(np.log(densities * lag_ratios) - INTERLEAVING_COST * (WINDOW_SIZES > 1))
    states = _find_best_states(np.add.reduceat(np.hstack(ratios), rows[::CHUNK_ROW_COUNT]))
    return np.asarray(np.hstack(lags)[rows, states[rows // CHUNK_ROW_COUNT]][1:])


def _find_nearest_rows(points: FloatArray) -> tuple[Indices, Matrix]:
    """Return the (rows, window sizes) lags of the nearest earlier rows, and the fractions of all rows as near."""
    rng = np.random.default_rng(0)
    probes = points[rng.permutation(len(points))[:PROBE_COUNT]]
    lags, fractions = np.ones((len(points), len(WINDOW_SIZES)), np.intp), np.ones((len(points), len(WINDOW_SIZES)))
    for start in range(1, len(points), BATCH_ROW_COUNT):
        rows, first_row = np.arange(start, min(start + BATCH_ROW_COUNT, len(points))), max(start - WINDOW_SIZES[-1], 0)
        distances = compute_squared_distances(points[rows], np.vstack([probes, points[first_row : rows[-1]]]))
        columns = len(probes) + (rows[:, None] - 1 - np.arange(WINDOW_SIZES[-1]) - first_row).clip(min=0)
        # The noise exceeds rounding errors. So all equal readings are as near, and any of them may be the nearest.
        recent = np.take_along_axis(distances, columns, axis=1) + TIE_DISTANCE * rng.uniform(1, 2, columns.shape)
        for index, size in enumerate(WINDOW_SIZES):
            lags[rows, index] = np.minimum(1 + recent[:, :size].argmin(axis=1), rows)
            radii = recent[:, :size].min(axis=1, keepdims=True)
            fractions[rows, index] = ((distances[:, : len(probes)] <= radii).sum(axis=1) + 1) / (len(probes) + 1)
    return lags, fractions


def _compute_random_order_ratios(lags: Indices) -> Matrix:
    """Return the likelihood ratios of (rows, window sizes) `lags` for `w` / 2 users in random order, to uniform."""
    decays = np.where(WINDOW_SIZES > 2, 1 - 2 / WINDOW_SIZES, 0.5)
    sizes = _count_window_rows(len(lags))
    return np.asarray(sizes * (1 - decays) * decays ** (lags - 1) / (1 - decays**sizes))


def _count_window_rows(row_count: int) -> Indices:
    """Return the (rows, window sizes) numbers of earlier rows."""
    return np.asarray(np.minimum(WINDOW_SIZES, np.arange(row_count).clip(min=1)[:, None]))


def _find_best_states(ratios: Matrix) -> Indices:
    """Return the Viterbi path through the (steps, states) log likelihood `ratios`. It starts from the state 0."""
    totals = ratios.copy()
    totals[0, 1:] -= SWITCH_COST
    for step in range(1, len(totals)):
        totals[step] += np.maximum(totals[step - 1], totals[step - 1].max() - SWITCH_COST)
    states = totals.argmax(axis=1)
    for step in reversed(range(len(totals) - 1)):
        if totals[step, states[step + 1]] >= totals[step, states[step]] - SWITCH_COST:
            states[step] = states[step + 1]
    return np.asarray(states)
