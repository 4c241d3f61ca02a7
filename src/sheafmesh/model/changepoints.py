"""Candidate change points in a node's rows, which are in order of arrival."""

from sheafmesh.storage.types import FloatArray

MIN_OLD_ROWS = 4
SEGMENT_GROWTH = 1.3


def list_change_points(row_count: int) -> list[int]:
    """Return candidates for the index of the first row after a change, spaced geometrically from both ends."""
    lengths = [1]
    while (length := max(lengths[-1] + 1, round(lengths[-1] * SEGMENT_GROWTH))) <= row_count / 2:
        lengths.append(length)
    return sorted(index for index in {*lengths, *(row_count - length for length in lengths)} if index >= MIN_OLD_ROWS)


def compute_independence(features: FloatArray, rows: slice) -> float:
    """Return the effective share of `rows`, (1 - r) / (1 + r) for the features' lag-1 autocorrelation r.

    Consecutive rows of one drive, or of a parked vehicle, repeat one error and are little evidence. 1 - r is estimated
    as the von Neumann ratio: independent neighbours differ by twice the variance. The lower value of `rows` and of all
    rows counts. Errors, such as a position bias, outlast the features, so a share under a half is discounted again.
    """
    steps = features[1:] - features[:-1]
    squared_steps = (steps * steps).sum(axis=1)
    variance = max(float(features.var(axis=0).sum()), 1e-12)
    ratio = min(float(squared_steps.mean()) / (2 * variance), 1.0)
    start, stop, _ = rows.indices(len(features))
    if stop - start > 1:
        # The pseudo-count of 1 keeps two or three rows that are alike by chance from being discounted to nothing.
        ratio = min(ratio, (1 + float(squared_steps[start : stop - 1].sum()) / variance) / (stop - start))
    share = ratio / (2 - ratio)
    return share * min(2 * share, 1.0)
