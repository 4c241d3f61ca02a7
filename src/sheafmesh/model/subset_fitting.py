"""Fits the heads of `subset_heads.py`, on the rows of a task's head and on the older rows of each rare sensor.

The site may have changed since the older rows. The sensors that they have in common with the head's rows show that
change, and then give them new targets.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import combinations
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from sheafmesh.data.subsampling import subsample_rows
from sheafmesh.model import heads
from sheafmesh.model.code_head import estimate_weight
from sheafmesh.model.fusion import fuse_embeddings
from sheafmesh.model.heads import complete_targets
from sheafmesh.model.kernel_head import SHARED
from sheafmesh.model.parameters import LIMITS
from sheafmesh.model.served_head import ServedHead
from sheafmesh.model.state import RowIndices
from sheafmesh.model.subset_heads import FALLBACK_KEY_PREFIX, SUBSET_KEY_PREFIX, UNTRAINED_KEY_PREFIX
from sheafmesh.model.validation import Residuals, join_subset
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks import Task, find_labelled_rows
from sheafmesh.tasks.features import RIDGE, TaskFeatures, scale_task_features

MIN_ROW_COUNT = 8  # For a sensor or a subset, or half of the task's rows if that is less.
MAX_ENUMERATED_SENSORS = 5  # With more, a subset has one sensor, two or all but one. The others use the best of those.
# A site has changed if a head for the newer rows has this much more error on the older ones than their own head has,
# in units of the targets' variance.
MIN_CHANGE_ERROR = 0.1
MIN_COVERED_FRACTION = 0.5
# A covered reading is within this multiple of the squared distance that nearly all of the head's readings have to the
# nearest one at another time.
MAX_COVERED_DISTANCE_RATIO = 4.0
COVERED_DISTANCE_QUANTILE = 0.95
ADJACENT_FRACTION = 1 / 64
_PROBE_ROW_COUNT = 256


class SubsetRows(NamedTuple):
    """A task's features and labels, and whether its own head is fitted on each row.

    `targets` are complete, and on the scale of all `labels`. If `has_changed`, those of the older rows are corrected.
    """

    features: TaskFeatures
    labels: FloatArray
    is_head_row: NDArray[np.bool_]
    targets: FloatArray
    has_changed: bool = False


def create_subset_rows(
    task: Task,
    served: ServedHead,
    features: TaskFeatures,
    labels: FloatArray,
    head_rows: RowIndices,
    fusion: FloatArray,
) -> SubsetRows:
    """Return the targets for `features`, whose rows have `labels`. `served` is fitted on their `head_rows`."""
    is_head_row = np.isin(features.rows, head_rows)
    if not is_head_row.all():
        targets = complete_targets(task, scale_task_features(task, features.values), task.compute_targets(labels))
        if targets.shape[1] == served.fit.targets.shape[1]:  # A user's task may derive its columns from the labels.
            return _replace_outdated_targets(task, SubsetRows(features, labels, is_head_row, targets), fusion)
    return SubsetRows(
        features.select_rows(is_head_row), labels[is_head_row], is_head_row[is_head_row], served.fit.targets
    )


def fit_subset_heads(
    task: Task,
    name: str,
    sensors: Sequence[str],
    served: ServedHead,
    rows: SubsetRows,
    fusion: FloatArray,
    is_unfused: NDArray[np.bool_],
) -> tuple[dict[str, FloatArray], dict[str, Residuals]]:
    """Return the entries of `ModelState.private`, and each subset's leave-one-out residuals by row index."""
    residuals = {}
    is_present, is_fused = rows.features.find_readings().numpy(), _find_fused_sensors(rows, is_unfused)
    fused, arrays = np.flatnonzero(is_fused).tolist(), dict[str, FloatArray]()
    sizes = range(1, len(fused)) if len(fused) <= MAX_ENUMERATED_SENSORS else (1, 2, len(fused) - 1)
    subsets = [list(subset) for size in sizes for subset in combinations(fused, size)]
    for index in np.flatnonzero(~is_fused).tolist():
        if is_present[:, index].sum() < MIN_ROW_COUNT:
            arrays[f"{UNTRAINED_KEY_PREFIX}{name}/{sensors[index]}"] = np.ones(1, np.float32)
        else:
            arrays[f"{FALLBACK_KEY_PREFIX}{name}/{sensors[index]}"] = np.array([1 / (index + 2)], np.float32)
            subsets.append([index])
    for subset in subsets:
        names, indices = [sensors[index] for index in subset], np.flatnonzero(is_present[:, subset].all(axis=1))
        has_kernel = served.weights and set(served.kernels[SHARED].sensors) <= set(names)
        if len(indices) < _get_min_row_count(rows) or has_kernel:
            continue
        embeddings = rows.features.layers[:, subset, 0][torch.from_numpy(indices)]
        values = scale_task_features(task, fuse_embeddings(embeddings, None, torch.from_numpy(fusion[subset])))
        fit, head = _fit_head(task, served, rows, indices, values)
        residuals[join_subset(names)] = Residuals(rows.features.rows[indices], fit.held_out_outputs - fit.targets)
        change = head - heads.calibrate_head(served.coupled_head, served.calibration)
        scales = np.abs(change).max(axis=1, keepdims=True).clip(min=1e-30)
        fields = {"head": (change / scales).astype(np.float16), "scales": scales}
        if served.code and served.code.sensor in names:
            code_outputs = np.full_like(rows.targets, np.nan)
            code_outputs[rows.is_head_row] = served.code.held_out_outputs
            known_fraction = float(rows.is_head_row[indices].mean())  # The code head is fitted without the older rows.
            weight = known_fraction * estimate_weight(
                fit, code_outputs[indices], served.code.output_shape, names, served.code.overriding_sensors
            )
            fields["weight"] = weight - served.code.model.weight
        arrays |= {f"{SUBSET_KEY_PREFIX}{name}/{field}/{'/'.join(names)}": array for field, array in fields.items()}
    if len(fused) > MAX_ENUMERATED_SENSORS:
        errors = {key: np.square(item.values).mean() for key, item in residuals.items()}
        # The task's own heads answer all fused sensors, and those of the kernels.
        for own_names in (
            [sensors[index] for index in fused],
            *([served.kernels[SHARED].sensors] if served.weights else []),
        ):
            errors[join_subset(own_names)] = 0
        arrays |= {
            f"{SUBSET_KEY_PREFIX}{name}/error/{key}": np.array([error], np.float32) for key, error in errors.items()
        }
    return arrays, residuals


def _get_min_row_count(rows: SubsetRows) -> float:
    return min(MIN_ROW_COUNT, int(rows.is_head_row.sum()) / 2)


def _find_fused_sensors(rows: SubsetRows, is_unfused: NDArray[np.bool_]) -> NDArray[np.bool_]:
    counts = rows.features.find_readings().numpy()[rows.is_head_row].sum(axis=0) * ~is_unfused
    return np.asarray(counts >= min(_get_min_row_count(rows), counts.max()))


def _fit_head(
    task: Task, served: ServedHead, rows: SubsetRows, indices: RowIndices, values: Tensor
) -> tuple[heads.HeadFit, FloatArray]:
    """Return the fit on the features `values` of the rows at `indices`, and its calibrated head.

    A task may scale its targets by their labels' statistics, so the calibration must get the same labels.
    """
    labels, targets = rows.labels, rows.targets
    if len(indices) < len(labels) and not rows.has_changed:
        own_targets = task.compute_targets(labels[indices])
        if own_targets.shape[1] == targets.shape[1] and find_labelled_rows(own_targets.T).all():
            labels, targets = labels[indices], complete_targets(task, values, own_targets)
            indices = np.arange(len(indices))
    prior_outputs = values.numpy() @ served.coupled_head.T
    fit = heads.fit_ridge(values, torch.from_numpy(targets[indices] - prior_outputs), served.fit.ridge)
    fit = replace(fit, targets=targets[indices], held_out_outputs=fit.held_out_outputs + prior_outputs)
    outputs = targets.copy()
    outputs[indices] = fit.held_out_outputs
    return fit, heads.calibrate_head(served.coupled_head + fit.head, task.calibrate_outputs(outputs, labels))


def _replace_outdated_targets(task: Task, rows: SubsetRows, fusion: FloatArray) -> SubsetRows:
    """Give the older rows the outputs of a head on the frequent sensors, if that head contradicts their labels."""
    is_present, is_new = rows.features.find_readings(), torch.from_numpy(rows.is_head_row)
    counts = is_present[is_new].sum(dim=0)
    is_used = is_present & (counts >= min(LIMITS.sensor_head_rows, int(counts.max())))
    embeddings, has_reading = rows.features.layers[:, :, 0] * is_used[..., None], is_used.any(dim=1)
    values = scale_task_features(task, fuse_embeddings(embeddings, is_used, torch.tensor(fusion)))
    is_fitted, targets = has_reading & is_new, torch.from_numpy(rows.targets)
    new_fit = heads.fit_ridge(values[is_fitted], targets[is_fitted], RIDGE)
    # That head knows nothing of a part of the site that its rows do not cover.
    leverages = torch.linalg.vecdot(values @ torch.from_numpy(new_fit.gram).inverse(), values)
    is_covered = has_reading & ~is_new & (leverages <= leverages[is_fitted].max())
    # An encoder may map another part of the site onto the covered one, so the readings must be near too.
    is_covered &= torch.from_numpy(_find_near_rows(rows.features.layers * is_used[..., None, None], is_fitted.numpy()))
    if is_covered.sum() < MIN_COVERED_FRACTION * (~is_new).sum():
        return rows
    outputs, old_targets = values @ torch.from_numpy(new_fit.head).T, targets[is_covered]
    own_error, _ = heads.fit_ridge(values[is_covered], old_targets, RIDGE).compute_errors()
    added_error = (float((outputs[is_covered] - old_targets).square().sum()) - own_error) / len(old_targets)
    if added_error <= MIN_CHANGE_ERROR * rows.targets.var(axis=0).sum():
        return rows
    return rows._replace(targets=outputs.where(is_covered[:, None], targets).numpy(), has_changed=True)


def _find_near_rows(layers: Tensor, is_fitted: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which rows have a reading near one that `is_fitted`. All do if no sensor has sketches."""
    sketches = layers[:, :, -1].flatten(1).double()
    fitted, is_near = sketches[torch.from_numpy(is_fitted)], is_fitted.copy()
    if len(fitted) > 1:
        probes = subsample_rows(indices := np.arange(len(fitted)), _PROBE_ROW_COUNT)
        distances = torch.cdist(fitted[probes], fitted).square().numpy()
        distances[np.abs(probes[:, None] - indices) <= ADJACENT_FRACTION * len(fitted)] = np.inf
        limit = MAX_COVERED_DISTANCE_RATIO * np.quantile(distances.min(axis=1), COVERED_DISTANCE_QUANTILE)
        others = sketches[torch.from_numpy(~is_fitted)]
        is_near[~is_fitted] = torch.cdist(others, fitted).amin(dim=1).square().numpy() <= limit + 1e-9
    return is_near
