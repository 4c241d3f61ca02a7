"""Corrects beam labels for drift: the rotation estimator, followed by the change-point filter.

The estimator reads all powers, so it needs the fewest labels and follows gradual rotations. The filter reads only the
best beams. It finds the other changes, and the rotations that the estimator misses or fits badly, as on a few drives.
Only full sweeps with a best beam are evidence, since a partial sweep may have missed the best beam.
"""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import CorrectedLabels, LabelHistory
from sheafmesh.tasks.beam import outcomes
from sheafmesh.tasks.beam.confirmation import has_angular_order
from sheafmesh.tasks.beam.extent import compute_change_ratio, is_rotation_widespread
from sheafmesh.tasks.beam.ordering import estimate_beam_order
from sheafmesh.tasks.beam.rotation import Alignment, align_beam_powers
from sheafmesh.tasks.drift.changepoints import MIN_OLD_ROWS, list_change_points
from sheafmesh.tasks.drift.earlier_changes import filter_history
from sheafmesh.tasks.drift.filter import FilteredLabels, OutcomeModel, RotationModel
from sheafmesh.tasks.drift.reports import RotationPrior
from sheafmesh.tasks.features import compute_squared_distances

DONOR_ROW_COUNT = 64  # A partial sweep follows the most similar of this many full sweeps before it,
REFERENCE_ROW_COUNT = 4  # if it then agrees better with this many of the most similar full sweeps.
MAX_CHANGE_POINT_ERROR = 8  # In full sweeps.


def correct_beam_labels(
    history: LabelHistory, prior: RotationPrior, is_numbered_by_angle: bool = False
) -> CorrectedLabels:
    """Correct `history.labels`, in which NaN marks an unmeasured beam. Without a change, return the same array."""
    labels = history.labels
    rows = np.flatnonzero(np.ptp(labels, axis=1) > 0)
    if len(rows) <= MIN_OLD_ROWS:
        return CorrectedLabels(labels)
    sweeps = history.select_rows(rows)
    result = _correct_full_sweeps(sweeps, prior.select_rows(rows), is_numbered_by_angle)
    if result.labels is not sweeps.labels:
        labels = labels.copy()
        labels[rows] = result.labels
        _shift_partial_sweeps(history, rows[~result.is_invalid], labels)
    return CorrectedLabels(labels, result.is_rotated, result.rotation_probability)


def _correct_full_sweeps(history: LabelHistory, prior: RotationPrior, is_numbered_by_angle: bool) -> FilteredLabels:
    labels, beam_count = history.labels, history.labels.shape[1]
    order, is_index = np.arange(beam_count), np.count_nonzero(labels, axis=1) == 1
    order = order if is_index.all() else estimate_beam_order(labels.astype(np.float64), order)
    ordered = labels[:, order]

    def create_model(rows: NDArray[np.intp]) -> OutcomeModel:
        part = history._replace(labels=ordered).select_rows(rows)
        weights = {row: weight for row, weight in prior.report_weights.items() if row <= rows[-1]}
        part_prior = prior if len(rows) == len(labels) else prior._replace(report_weights=weights).select_rows(rows)
        return _create_outcome_model(part, part_prior, is_numbered_by_angle)

    result = filter_history(create_model, history._replace(labels=ordered))
    is_unchanged = result.labels is ordered
    return result._replace(
        labels=labels if is_unchanged else _round_indices(result.labels, is_index)[:, order.argsort()]
    )


def _round_indices(powers: FloatArray, is_index: NDArray[np.bool_]) -> FloatArray:
    """The task would take a mixture of beam indices for measured powers."""
    return np.where(is_index[:, None], np.arange(powers.shape[1]) == powers.argmax(axis=1, keepdims=True), powers)


def _create_outcome_model(history: LabelHistory, prior: RotationPrior, is_numbered_by_angle: bool) -> OutcomeModel:
    """The labels of `history` are in angular order, if that is known."""
    features, beam_count = history.features, history.labels.shape[1]
    is_index = np.count_nonzero(history.labels, axis=1) == 1

    def estimate_rotation(powers: FloatArray) -> Alignment:
        values = _round_indices(powers, is_index) if is_index.any() else powers
        change_points, calibration_rows = list_change_points(features, values), history.find_calibration_rows()
        alignment = align_beam_powers(features, values, change_points, prior, calibration_rows, is_numbered_by_angle)
        return alignment._replace(powers=powers) if alignment.powers is values else alignment

    # A report concerns an axis of angles, which beam indices and a flattened grid of beams do not confirm.
    filter_prior = prior if has_angular_order(history.labels) else RotationPrior()
    transitions = outcomes.build_rotation_transitions(beam_count)
    rotation = RotationModel(
        transitions, outcomes.rotate_powers, estimate_rotation, partial(is_rotation_widespread, features), filter_prior
    )
    return OutcomeModel(
        outcomes.find_best_sectors,
        outcomes.build_confusions(beam_count),
        rotation,
        compute_change_ratio=partial(compute_change_ratio, features),
    )


def _shift_partial_sweeps(history: LabelHistory, full_rows: NDArray[np.intp], corrected: FloatArray) -> None:
    """Shift each partial sweep of `corrected` as far as the best beam of a similar one of `full_rows` has moved.

    The full sweeps do not show which of the partial ones between them follow the change. Those already fit, and stay.
    """
    shifts = corrected[full_rows].argmax(axis=1) - history.labels[full_rows].argmax(axis=1)
    # The change is near the last full sweep that has moved.
    stop_index = np.flatnonzero(shifts).max(initial=-1) + 1 + MAX_CHANGE_POINT_ERROR
    stop = full_rows[stop_index] if stop_index < len(full_rows) else len(corrected)
    rows = np.flatnonzero(np.isnan(history.labels[:stop]).any(axis=1))
    ages = full_rows.searchsorted(rows).clip(min=1)[:, None] - np.arange(len(full_rows))
    distances = compute_squared_distances(history.features[rows], history.features[full_rows])
    donors = np.where((ages > 0) & (ages <= DONOR_ROW_COUNT), distances, np.inf).argmin(axis=1)
    beams = (np.arange(corrected.shape[1]) - shifts[donors, None]) % corrected.shape[1]
    shifted = np.take_along_axis(corrected[rows], beams, axis=1)
    count = min(REFERENCE_ROW_COUNT, len(full_rows))
    references = corrected[full_rows[distances.argpartition(count - 1, axis=1)[:, :count]]].mean(axis=1)
    is_improved = np.nansum(shifted * references, axis=1) > np.nansum(corrected[rows] * references, axis=1)
    corrected[rows[is_improved]] = shifted[is_improved]
