"""Recognises random labels by the readings themselves, since an encoder's features may have memorised them.

Rows with similar readings have similar labels. After a change of the site, that still holds among the new rows, or
between them and the old ones. For random labels it holds in neither way.
"""

from typing import NamedTuple

import numpy as np

from sheafmesh.storage.types import FloatArray

NEIGHBOR_COUNT = 4
MAX_WINDOW_ROWS = 512
MIN_REFERENCE_Z = 3.0  # Below it, the sketches do not predict the old labels either.
MIN_AGREEMENT_RATIO = 0.4  # Of the new rows' agreement to the old rows'.


class _Rows(NamedTuple):
    sketches: FloatArray
    labels: FloatArray


def has_random_labels(sketches: FloatArray, labels: FloatArray, first_new_row: int) -> bool:
    """Return whether `sketches` of the readings predict the labels before `first_new_row`, but not the later ones."""
    is_shared = sketches[:first_new_row].any(axis=0) & sketches[first_new_row:].any(axis=0)
    if not is_shared.any():
        return False

    def select_rows(start: int, stop: int) -> _Rows:
        return _Rows(sketches[start:stop, is_shared], labels[start:stop] - labels[start:stop].mean(axis=0))

    # Agreement grows with the density of the rows, so the reference for the new rows is windows of as many old ones.
    size = min(len(labels) - first_new_row, first_new_row, MAX_WINDOW_ROWS)
    windows = [select_rows(stop - size, stop) for stop in range(first_new_row, size - 1, -size)]
    old = select_rows(max(first_new_row - MAX_WINDOW_ROWS, 0), first_new_row)
    new = select_rows(max(len(labels) - MAX_WINDOW_ROWS, first_new_row), len(labels))
    old_agreements = _compute_agreements(old, old)
    window_agreement = np.mean([_compute_agreements(window, window) for window in windows])
    return bool(
        old_agreements.sum() > MIN_REFERENCE_Z * np.linalg.norm(old_agreements)
        and _compute_agreements(new, old).mean() < MIN_AGREEMENT_RATIO * old_agreements.mean()
        and _compute_agreements(new, new).mean() < MIN_AGREEMENT_RATIO * window_agreement
    )


def _compute_agreements(rows: _Rows, others: _Rows) -> FloatArray:
    """Return each row's part of the correlation between its centred labels and those of its nearest `others`."""
    distances = np.square(others.sketches).sum(axis=1) - 2 * rows.sketches @ others.sketches.T
    if rows is others:
        np.fill_diagonal(distances, np.inf)
    neighbors = distances.argpartition(NEIGHBOR_COUNT, axis=1)[:, :NEIGHBOR_COUNT]
    scale = np.sqrt(rows.labels.var(axis=0).sum() * others.labels.var(axis=0).sum())
    return np.asarray(np.vecdot(rows.labels, others.labels[neighbors].mean(axis=1)) / max(scale, 1e-12))
