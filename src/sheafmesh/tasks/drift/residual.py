"""Corrects old labels for a change of any form, such as a new obstacle. It needs more new rows than a rotation does.

Rows from a change point on follow the head W, and older rows follow W + D, with a Gaussian prior on D. For the old
rows' Gram matrix G, the ridge inverse A of all rows and the old rows' correlation b with the ridge residuals,

    E[D] = (G - G A G + I / variance)^-1 b.

The ridge head of all rows, after X E[D] is subtracted from the old labels, is exactly E[W]. The correction is averaged
over the change points and the hypothesis of no change, by their marginal likelihoods.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.drift.changepoints import ChangePoint
from sheafmesh.tasks.drift.randomness import has_random_labels
from sheafmesh.tasks.features import RIDGE, compute_ridge_projection

CHANGE_LOG_PRIOR = -3.0
MIN_NEW_ROWS = 16  # A residual head on fewer rows gains nothing on average, and costs some nodes 30 points.
MIN_PROBABILITY = 0.1
MIN_CORRELATION_Z = 2.0
MAX_REMAINING_ERROR = 0.9
MIN_AFFECTED_FRACTION = 0.5  # Of a row's squared change to their mean, in which each is its own weight.
# The constants of `_is_adjacent`, measured in journal/bug-adjacent-rows-cancel-correction.md.
SEPARATOR_INPUT_RMS = 3.0
MIN_OVERLAP_FRACTION = 1 / 6
MAX_ADJACENT_CHANGE_QUANTILE = 1 / 3


class ChangeModel(NamedTuple):
    """A task's prior on the residual head."""

    variance: float  # In units of the noise variance, in which a head's own prior variance is 1 / RIDGE.
    effective_output_count: float  # Adjacent outputs have nearly the same errors.


def remove_residual_change(
    model: ChangeModel, history: LabelHistory, change_points: Sequence[ChangePoint]
) -> FloatArray:
    """Return `history.labels` less the expected change, or the same array if no change is probable.

    Held-out rows are no evidence: the encoders fit them worse than the other rows, which would look like a change.
    """
    is_trained = ~history.is_held_out
    features, targets = history.features * is_trained[:, None], history.labels * is_trained[:, None]
    change_points = [point for point in change_points if is_trained[point.new.rows].sum() >= MIN_NEW_ROWS]
    if not change_points:
        return history.labels
    identity, variance = np.eye(features.shape[1]), model.variance
    segments = np.split(features, [old.rows.stop for old, _ in change_points])
    *old_grams, full_gram = np.cumsum([segment.T @ segment for segment in segments], axis=0)
    inverse = np.linalg.inv(full_gram + RIDGE * identity)
    residuals = targets - features @ (inverse @ (features.T @ targets)).astype(np.float32)
    energy = max(float(np.vdot(residuals, targets)), 1e-12)

    def fit_change(rows: slice, gram: FloatArray) -> tuple[NDArray[np.float64], float]:
        correlation = features[rows].T @ residuals[rows]
        precision = identity + variance * (gram - gram @ inverse @ gram)
        change = variance * np.linalg.solve(precision, correlation)
        gain = -is_trained.sum() * np.log(max(1 - np.vdot(change, correlation) / energy, 1e-12))
        return change, model.effective_output_count * (gain - np.linalg.slogdet(precision).logabsdet) / 2

    # D on all rows is no change, but a weaker ridge penalty, which many rows favour. A change must explain more.
    null_evidence = max(fit_change(slice(None), full_gram)[1], 0.0)
    changes, evidences = zip(*map(fit_change, (old.rows for old, _ in change_points), old_grams), strict=True)
    log_odds = (np.array(evidences) - null_evidence) * [new.independence for _, new in change_points]
    log_odds += CHANGE_LOG_PRIOR - np.log(len(changes))
    probabilities = np.exp(log_odds - np.logaddexp.reduce(log_odds, initial=0))
    new_rows = change_points[int(probabilities.argmax())].new.rows
    if probabilities.sum() < MIN_PROBABILITY or _is_noise(history.features[new_rows], history.labels[new_rows]):
        return history.labels
    if history.sketches is not None and has_random_labels(history.sketches, history.labels, new_rows.start):
        return history.labels
    if not _is_confirmed(history, new_rows, variance):
        return history.labels
    corrected = history.labels.copy()
    for probability, change, (old, _) in zip(probabilities, changes, change_points, strict=True):
        corrected[old.rows] -= history.features[old.rows] @ (probability * change).astype(np.float32)
    if is_refuted(history, corrected) or _is_undone(history, corrected, new_rows):
        return history.labels
    return corrected


def _is_undone(history: LabelHistory, corrected: FloatArray, new_rows: slice) -> bool:
    """Return whether some newest part of `new_rows` fits the old rows' head significantly better uncorrected.

    Only rows that the change affects count. Those from other parts of the site always lose a little.
    """
    projection, features = compute_ridge_projection(history.features[: new_rows.start]), history.features[new_rows]
    before, after = (
        history.labels[new_rows] - features @ (projection @ labels[: new_rows.start])
        for labels in (history.labels, corrected)
    )
    changes = np.square(after - before).sum(axis=1)
    errors = np.square(before).sum(axis=1)
    losses = np.square(after).sum(axis=1) - errors
    min_change = MIN_AFFECTED_FRACTION * np.vdot(changes, changes) / max(changes.sum(), 1e-30)
    rows = np.flatnonzero(changes >= min_change)[::-1]
    z_scores = losses[rows].cumsum() / np.sqrt(np.square(losses[rows]).cumsum()).clip(min=1e-30)
    if not (z_scores > MIN_CORRELATION_Z).any():
        return False
    rows = rows[: z_scores.argmax() + 1]
    # The newest rows reduce the head's change around them, so the earlier ones are selected by their own labels.
    changed_rows = np.flatnonzero(((errors >= min_change) & (losses < 0))[: rows[-1]])
    points = features if history.sketches is None else history.sketches[new_rows]
    return not _is_adjacent(points, changes, rows[losses[rows] > 0], changed_rows)


def _is_adjacent(
    points: FloatArray, changes: FloatArray, unchanged_rows: NDArray[np.intp], changed_rows: NDArray[np.intp]
) -> bool:
    """Return whether `unchanged_rows` lie beside the area of `changed_rows`, beyond which the smooth head extends.

    They do if their predicted `changes` are small, and a linear function of their `points` separates all but one of
    them from nearly all `changed_rows`. Each row is left out of that fit.
    """
    if not len(changed_rows):
        return False
    if np.median(changes[unchanged_rows]) >= np.quantile(changes[changed_rows], MAX_ADJACENT_CHANGE_QUANTILE):
        return False
    inputs = points[np.concatenate([unchanged_rows, changed_rows])].astype(np.float64)
    inputs = (inputs - inputs.mean(axis=0))[:, inputs.all(axis=0)]  # A missing sensor's zeros would separate them too.
    inputs *= SEPARATOR_INPUT_RMS / max(inputs.var(axis=0).sum(), 1e-30) ** 0.5
    is_unchanged = np.arange(len(inputs)) < len(unchanged_rows)
    scores = _predict_held_out(np.column_stack([inputs, np.ones(len(inputs))]), is_unchanged[:, None].astype(float))
    limit = np.quantile(scores[~is_unchanged], 1 - MIN_OVERLAP_FRACTION)
    return bool(np.count_nonzero(scores[is_unchanged] <= limit) <= 1)


def is_refuted(history: LabelHistory, corrected: FloatArray) -> bool:
    """Return whether a head on the `corrected` labels fails to predict the held-out rows after the change.

    Encoders can memorise random labels, which then look like a change on every row that has trained.
    """
    changes = np.cumsum(np.square(corrected - history.labels).sum(axis=1, dtype=np.float64))
    is_tested, is_trained = history.is_held_out & (changes >= 0.99 * changes[-1]), ~history.is_held_out
    if is_tested.sum() < MIN_NEW_ROWS:
        return False
    centered = corrected - corrected.mean(axis=0)
    head = compute_ridge_projection(history.features[is_trained]) @ centered[is_trained]
    products = (history.features[is_tested] @ head * centered[is_tested]).sum(axis=1)
    return bool(products.sum() <= MIN_CORRELATION_Z * np.linalg.norm(products))


def _is_confirmed(history: LabelHistory, new_rows: slice, variance: float) -> bool:
    """Return whether a residual head removes part of the old head's error on `new_rows`, each left out of its fit.

    The encoders also fit rows worse that have only begun to train, but those errors have little in common.
    """
    old_rows, features = slice(new_rows.start), history.features[new_rows]
    old_head = compute_ridge_projection(history.features[old_rows]) @ history.labels[old_rows]
    errors = history.labels[new_rows] - features @ old_head
    remaining = errors - _predict_held_out(features * (RIDGE * variance) ** 0.5, errors)
    return bool(np.vdot(remaining, remaining) < MAX_REMAINING_ERROR * np.vdot(errors, errors))


def _predict_held_out(features: NDArray[np.floating], targets: NDArray[np.floating]) -> NDArray[np.floating]:
    projection = compute_ridge_projection(features)
    leverages = np.einsum("ij,ji->i", features, projection)[:, None]
    return np.asarray((features @ (projection @ targets) - leverages * targets) / (1 - leverages))


def _is_noise(features: FloatArray, labels: FloatArray) -> bool:
    """Return whether leave-one-out predictions of `labels` have no significant correlation with them.

    Random labels differ from the old ones too, and a correction would replace those with their mean.
    """
    centered = labels - labels.mean(axis=0)
    products = (centered * _predict_held_out(features, centered)).sum(axis=1)
    products = products[len(products) // 2 :]  # The change point may precede the change.
    return bool(products.sum() <= MIN_CORRELATION_Z * np.linalg.norm(products))
