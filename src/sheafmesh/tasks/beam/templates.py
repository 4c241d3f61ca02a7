"""Completes a partial sweep from the node's full sweeps that have the same powers on its measured beams.

An interpolation peaks near a measured beam. On a fixed grid of beams that error is a bias, which would outvote the full
sweeps of the same positions. journal/bugs/coarse-sweeps-override-full-sweeps.md has the measurements.
"""

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

TEMPLATE_COUNT = 4
MAX_CANDIDATE_COUNT = 1024  # The newest full sweeps. It bounds the cost.
MAX_UNEXPLAINED_FRACTION = 0.25  # Of the variance of a row's measured amplitudes.
MIN_COMMON_PEAK = 0.7  # The templates' mean power on one beam. Those of a sweep that missed the main lobe disagree.


def copy_similar_sweeps(labels: FloatArray) -> FloatArray:
    """Return `labels`, in which each partial sweep that may have missed its best beam is complete if templates fit it.

    Such a row gets a maximum of 1 again.
    """
    if not (is_missing := np.isnan(labels)).any():
        return labels
    candidates = labels[~is_missing.any(axis=1) & (np.count_nonzero(labels, axis=1) > 1)][-MAX_CANDIDATE_COUNT:]
    if len(candidates) < TEMPLATE_COUNT or not len(rows := _list_unresolved_rows(labels)):
        return labels
    candidates = candidates.clip(min=0) / candidates.max(axis=1, keepdims=True).clip(min=1e-30)
    amplitudes, is_measured = np.sqrt(np.nan_to_num(labels[rows]).clip(min=0)), ~is_missing[rows]
    explained = np.square(amplitudes @ np.sqrt(candidates).T) / (is_measured @ candidates.T).clip(min=1e-30)
    indices = (-explained).argpartition(TEMPLATE_COUNT - 1, axis=1)[:, :TEMPLATE_COUNT]
    templates, energies = candidates[indices].mean(axis=1), np.square(amplitudes).sum(axis=1)
    errors = energies - np.take_along_axis(explained, indices, axis=1).mean(axis=1)
    variances = energies - np.square(amplitudes.sum(axis=1)) / is_measured.sum(axis=1)
    is_matched = (errors < MAX_UNEXPLAINED_FRACTION * variances) & (templates.max(axis=1) >= MIN_COMMON_PEAK)
    # The scale is free, so a report of the strongest beams would also fit the side lobes of any template.
    offsets = np.abs(np.arange(labels.shape[1]) - amplitudes.argmax(axis=1, keepdims=True))
    spacings = np.where(is_measured & (offsets > 0), offsets, labels.shape[1]).min(axis=1)
    is_matched &= offsets[np.arange(len(rows)), templates.argmax(axis=1)] < spacings
    scales = energies / np.vecdot(templates, is_measured).clip(min=1e-30)
    powers = np.where(is_measured, labels[rows], scales[:, None] * templates)[is_matched]
    completed = labels.copy()
    completed[rows[is_matched]] = powers / powers.max(axis=1, keepdims=True)
    return completed


def _list_unresolved_rows(labels: FloatArray) -> NDArray[np.intp]:
    """Return the labelled rows in which a beam beside the strongest one is unmeasured."""
    rows = np.flatnonzero(~np.isnan(labels).all(axis=1))
    beams = (np.nanargmax(labels[rows], axis=1)[:, None] + [-1, 1]).clip(0, labels.shape[1] - 1)
    return np.asarray(rows[np.isnan(labels[rows[:, None], beams]).any(axis=1)])
