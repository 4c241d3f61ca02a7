"""Builds the labels of a beam task with horizons from a recording that has one sweep for each frame."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from sheafmesh.tasks.labels import check_horizons, check_values


def build_horizon_labels(
    times_seconds: ArrayLike,
    sweeps: ArrayLike,
    horizons_seconds: Sequence[float],
    track_ids: ArrayLike | None = None,
    tolerance_seconds: float | None = None,
) -> NDArray[np.float64]:
    """Return, for each frame and horizon, the item of `sweeps` that was measured that much later on the same track.

    `sweeps` has powers of shape (frames, beams) or indices of shape (frames,), in any order of time. The result is
    (frames, horizons, beams) or (frames, horizons). It is NaN where no frame is within `tolerance_seconds` of the
    horizon. The default tolerance is half the median interval of a track's frames, and at most half the horizon.
    `track_ids` separates users or drives. Raise `ValueError` for invalid arguments.
    """
    times, values = np.asarray(times_seconds), np.asarray(sweeps, np.float64)
    tracks = np.zeros(times.shape, np.intp) if track_ids is None else np.asarray(track_ids)
    if times.dtype.kind not in "iuf":
        raise ValueError(f"times_seconds has values of type {times.dtype}, expected numbers")
    if times.ndim != 1 or values.ndim not in (1, 2) or not times.shape == tracks.shape == values.shape[:1]:
        raise ValueError(
            f"times_seconds, sweeps and track_ids have the shapes {times.shape}, {values.shape} and {tracks.shape}, "
            "expected one item for each frame"
        )
    check_values(times := times.astype(np.float64), ~np.isfinite(times), "a finite value in times_seconds")
    check_horizons(horizons_seconds)
    if tolerance_seconds is not None and not tolerance_seconds >= 0:
        raise ValueError(f"tolerance_seconds = {tolerance_seconds}: expected at least 0")
    horizons = np.array(horizons_seconds, np.float64)
    labels = np.full((len(times), len(horizons), *values.shape[1:]), np.nan)
    track_indices = np.unique(tracks, return_inverse=True)[1]
    order = np.lexsort((times, track_indices))
    for frames in np.split(order, np.flatnonzero(np.diff(track_indices[order])) + 1) if len(order) else ():
        indices, is_matched = _match_frames(times[frames], horizons, tolerance_seconds)
        rows, horizon_indices = np.nonzero(is_matched)
        labels[frames[rows], horizon_indices] = values[frames[indices[is_matched]]]
    return labels


def _match_frames(
    times: NDArray[np.float64], horizons: NDArray[np.float64], tolerance_seconds: float | None
) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return the index in the ascending `times` that is nearest to each horizon, and whether it is near enough."""
    intervals, target_times = np.diff(times), times[:, None] + horizons
    if not (intervals > 0).all():
        raise ValueError(
            f"times_seconds has {times[intervals.argmin()]} twice on one track; pass track_ids for several users"
        )
    indices = np.searchsorted(times[:-1] + intervals / 2, target_times)
    default_tolerances = np.minimum(np.median(intervals) if len(intervals) else 0.0, horizons) / 2
    tolerances = default_tolerances if tolerance_seconds is None else tolerance_seconds
    return indices, np.abs(times[indices] - target_times) <= tolerances + 4 * np.spacing(np.abs(target_times))
