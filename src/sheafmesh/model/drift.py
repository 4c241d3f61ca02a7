"""Detects that a site has changed, from its beam labels in order of arrival. It keeps no state.

For windows of the newest m rows, it compares their squared leave-one-out errors under a head fitted on all rows and
under one fitted on the window alone. Without a change, more rows can only help. The statistic is

    z(m) = independence * (error_all - error_window) / (sqrt(m) * label variance)

Consecutive rows of one drive predict each other, which favours any window. So independence is (1 - r) / (1 + r), the
effective share of rows for the features' lag-1 autocorrelation r, in all rows or in the window, whichever is lower: a
few new rows of one scene, such as a parked vehicle's, are no evidence. The old or the new rows must also be
predictable, because on an untrained encoder a window often wins by chance.
"""

import math

from torch import Tensor

from sheafmesh.model.heads import RIDGE, solve_ridge

MIN_ROW_COUNT = 10  # With fewer rows, the statistic is too noisy.
MIN_WINDOW_ROWS = 3
WINDOW_GROWTH = 1.4
CHANGE_THRESHOLD = 0.3  # Unchanged sites stay below this z (journal/drift.md).
INDEX_CHANGE_THRESHOLD = 1.5  # Errors on beam indices are far noisier than on power vectors.
MAX_RELATIVE_ERROR = 0.6


def count_current_rows(features: Tensor, targets: Tensor) -> int:
    """Return how many of the newest rows describe the site as it is now: all of them, unless it has changed."""
    label_variance = _compute_variance(targets)
    if len(features) < MIN_ROW_COUNT or label_variance == 0:
        return len(features)
    has_power_labels = bool((targets.count_nonzero(dim=1) > 1).all())
    feature_variance = _compute_variance(features)
    independence = _compute_independence(features, feature_variance)
    errors = _compute_held_out_errors(features, targets)
    best_statistic, row_count = CHANGE_THRESHOLD if has_power_labels else INDEX_CHANGE_THRESHOLD, len(features)
    # The more rows a false alarm would discard, the more new ones it takes.
    window_rows = max(MIN_WINDOW_ROWS, round(math.sqrt(len(features)) / 2))
    while window_rows < len(features):
        window = slice(-window_rows, None)
        window_independence = min(independence, _compute_independence(features[window], feature_variance))
        window_scale = window_independence / (label_variance * math.sqrt(window_rows))
        error = float(errors[window].sum())
        if window_scale * error > best_statistic:  # Otherwise not even a perfect fit would be significant.
            window_errors = _compute_held_out_errors(features[window], targets[window])
            statistic = window_scale * (error - float(window_errors.sum()))
            if statistic > best_statistic and (
                _is_predictable(window_errors, targets[window])
                or _is_predictable(errors[:-window_rows], targets[:-window_rows])
            ):
                best_statistic, row_count = statistic, window_rows
        window_rows = math.ceil(window_rows * WINDOW_GROWTH)
    return row_count


def _is_predictable(errors: Tensor, targets: Tensor) -> bool:
    return float(errors.mean()) < MAX_RELATIVE_ERROR * _compute_variance(targets)


def _compute_variance(values: Tensor) -> float:
    return float((values - values.mean(dim=0)).square().sum()) / len(values)


def _compute_independence(features: Tensor, variance: float) -> float:
    """Estimate 1 - r as the von Neumann ratio: independent neighbours differ by twice the variance."""
    mean_squared_step = float(features.diff(dim=0).square().sum()) / (len(features) - 1)
    ratio = min(mean_squared_step / max(2 * variance, 1e-12), 1.0)
    return ratio / (2 - ratio)


def _compute_held_out_errors(features: Tensor, targets: Tensor) -> Tensor:
    return (solve_ridge(features, targets, RIDGE)[1] - targets).square().sum(dim=1)
