"""The beam task: score each beam of the node's codebook."""

from dataclasses import dataclass, replace
from typing import Annotated, Any, Literal, Self

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from sheafmesh.config import NodeConfig
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import SCORE_METRIC, Metrics, Task
from sheafmesh.tasks.beam.completion import complete_powers
from sheafmesh.tasks.beam.experts import BeamExperts
from sheafmesh.tasks.beam.layout import BeamLayout
from sheafmesh.tasks.beam.ordering import estimate_beam_order
from sheafmesh.tasks.beam.rotation import estimate_rotations
from sheafmesh.tasks.beam.stalk import BeamStalk
from sheafmesh.tasks.drift.protocols import LabelExperts, Rotations
from sheafmesh.tasks.features import partition_features
from sheafmesh.tasks.labels import check_values, convert_indices, convert_to_matrix
from sheafmesh.tasks.stalk import LabelStalk

ONE_DECIBEL_POWER_RATIO = 10**-0.1
MIN_POWER_RATIO = 1e-6
POWER_FRACTION_METRIC = "power_label_fraction"  # Only rows with both powers and indices have it.
TARGET_WIDTH_BEAMS = 5.0  # Measured in journal/beam-labels.md.
MAX_EXPONENT_ROWS = 128
MAX_EXPONENT = 64
MAX_WIDTH_RATIO = 4  # To the median row. Rows of noise would otherwise set the exponent.
# A row may be a signal-to-noise ratio in dB if its maximum is in this range, and its median above this fraction of it.
DECIBEL_MAXIMUM_RANGE = (6, 150)
DECIBEL_MEDIAN_FRACTION = 1 / 8


@dataclass(frozen=True, kw_only=True)
class BeamTask(Task):
    """Labels are linear powers with a row maximum of 1. An index is stored as a power of 1 on that beam alone.

    NaN marks a beam that was not measured. journal/partial-sweeps.md compares the ways to train on such rows.

    `beam_count` 0 stands for the node's own. With `power_unit` "sign", a row with no positive value is in dB.
    "auto" also refuses positive rows that may be in either unit.

    `drift_correction` turns on the local experts. With `is_numbered_by_angle`, a shift moves the labels along the
    beams' numbers. Without it, the node recovers the order of the angles from its full sweeps, if it has any.
    """

    beam_count: Annotated[int, Meta(ge=0)] = 0
    power_unit: Literal["auto", "sign", "linear", "db"] = "auto"
    drift_correction: bool = True
    is_numbered_by_angle: bool = False
    output_name = "scores"
    depends_on_antenna = True

    @property
    def output_size(self) -> int:  # type: ignore[override]
        return self.beam_count

    @property
    def layout(self) -> BeamLayout:
        return BeamLayout(self.beam_count)

    def bind_node(self, config: NodeConfig) -> Self:
        return replace(self, beam_count=self.beam_count or config.beam_count)

    def convert_labels(self, array: NDArray[Any]) -> FloatArray:
        if array.shape[1:] != (self.beam_count,):
            return convert_indices(array, self.beam_count, "beam")
        values = self._convert_powers(array)
        check_values(values, values == np.inf, "a finite power; NaN marks missing data")
        minima, maxima = (extremes[:, None] for extremes in _compute_extremes(values))
        is_decibel = self._find_decibel_rows(minima, maxima)
        if self.power_unit == "auto":
            expected = 'a power of known unit; set the task\'s power_unit to "db" or "linear"'
            check_values(maxima[:, 0], _find_ambiguous_rows(values), expected)
        expected = 'linear powers of at least 0; for powers in dB, set the task\'s argument power_unit = "db"'
        check_values(values, ~is_decibel & (values < 0), expected)
        check_values(maxima, maxima == np.where(is_decibel, -np.inf, 0), "a positive power on at least one beam")
        with np.errstate(divide="ignore", invalid="ignore", over="ignore"):
            return np.asarray(np.where(is_decibel, 10 ** ((values - maxima) / 10), values / maxima), np.float32)

    def compute_peaks_db(self, array: NDArray[Any]) -> FloatArray:
        """Return the strongest power of each row of an `array` that `convert_labels` accepts.

        It is NaN for an index, and for linear powers with a maximum of 1, which are relative.
        """
        if array.shape[1:] != (self.beam_count,):
            return np.full(len(array), np.nan, np.float32)
        minima, maxima = _compute_extremes(self._convert_powers(array))
        with np.errstate(divide="ignore", invalid="ignore"):
            linear_peaks = np.where(maxima == 1, np.nan, 10 * np.log10(maxima, dtype=np.float64))
        return np.asarray(np.where(self._find_decibel_rows(minima, maxima), maxima, linear_peaks), np.float32)

    def _convert_powers(self, array: NDArray[Any]) -> FloatArray:
        with np.errstate(over="ignore"):  # Rounding first makes a label, and its sample's id, independent of the dtype.
            return convert_to_matrix(array, self.beam_count, allow_infinite=True).astype(np.float32)

    def _find_decibel_rows(self, minima: FloatArray, maxima: FloatArray) -> NDArray[np.bool_]:
        if self.power_unit in ("auto", "sign"):
            return np.asarray((maxima <= 0) & (minima < 0))
        return np.full(maxima.shape, self.power_unit == "db")

    def compute_targets(self, labels: FloatArray) -> FloatArray:
        """Raise the powers to `choose_exponent`: real adjacent beams differ too little for a squared error.

        Unmeasured powers are estimated. A row with one power on all measured beams, as in an outage, names no best
        beam and has no target.
        """
        is_flat, is_partial = find_flat_rows(labels), np.isnan(labels).any(axis=1)
        labels = complete_powers(np.where(is_flat[:, None], np.nan, labels) if is_flat.any() else labels)
        exponent = choose_exponent(labels[~is_flat])
        targets = labels if exponent == 1 else _normalize_powers(labels, exponent) ** np.float32(exponent)
        if is_partial.any():  # A sweep that has missed the main lobe is nearly flat, and would outweigh the others.
            targets[is_partial] /= (targets[is_partial].sum(axis=1, keepdims=True) / TARGET_WIDTH_BEAMS).clip(min=1)
        return targets

    def find_labelled_outputs(self, labels: FloatArray) -> NDArray[np.bool_]:
        """A partial sweep has a target for every beam."""
        return np.broadcast_to(~np.isnan(labels).all(axis=1, keepdims=True), labels.shape)

    def get_feature_scales(self, embedding_size: int) -> FloatArray:
        return partition_features(embedding_size, favors_first_quarter=False)

    def estimate_rotations(
        self, features: FloatArray, labels: FloatArray, periods: NDArray[np.intp], first_rows: NDArray[np.intp]
    ) -> Rotations | None:
        if not len(rows := np.flatnonzero(~find_flat_rows(labels))):
            return None
        first_rows = rows.searchsorted(first_rows)
        return estimate_rotations(features[rows], labels[rows], periods[rows], first_rows, self._order_beams(labels))

    def create_experts(self, labels: FloatArray) -> LabelExperts | None:
        return BeamExperts(self._order_beams(labels)) if self.drift_correction else None

    def _order_beams(self, labels: FloatArray) -> NDArray[np.intp]:
        order = np.arange(self.beam_count)
        is_full_sweep = ~np.isnan(labels).any(axis=1) & (np.count_nonzero(labels, axis=1) > 1)
        if self.is_numbered_by_angle or not is_full_sweep.any():
            return order
        return estimate_beam_order(labels[is_full_sweep].astype(np.float64), order)

    def create_label_stalk(self) -> LabelStalk:
        return BeamStalk()

    def compute_metrics(self, predictions: FloatArray, labels: FloatArray) -> Metrics:
        """The score is the percentage of picks within 1 dB of the best beam. Power loss needs measured powers.

        In a partial sweep, the best beam is the best measured one, and an unmeasured pick is a miss of unknown loss.
        """
        if (is_flat := find_flat_rows(labels)).all():
            return {}
        predictions, labels = predictions[~is_flat], labels[~is_flat]
        picks = _find_top_beams(predictions, 3)
        power_ratios = np.take_along_axis(labels, picks, axis=1) / np.nanmax(labels, 1, keepdims=True).clip(min=1e-30)
        metrics = {
            SCORE_METRIC: 100 * float(np.mean(power_ratios[:, 0] >= ONE_DECIBEL_POWER_RATIO)),
            "top_1": 100 * float(np.mean(power_ratios[:, 0] == 1)),
            "top_3": 100 * float(np.mean((power_ratios == 1).any(axis=1))),
        }
        has_powers = (np.count_nonzero(np.nan_to_num(labels), axis=1) > 1) & ~np.isnan(power_ratios[:, 0])
        if has_powers.any():
            losses_db = -10 * np.log10(power_ratios[has_powers, 0].clip(min=MIN_POWER_RATIO))
            metrics["power_loss_db"] = float(losses_db.mean()) + 0.0  # The sum turns -0.0 into 0.0.
            if (is_index := np.count_nonzero(labels, axis=1) == 1).any():
                metrics[POWER_FRACTION_METRIC] = 1 - float(is_index.mean())
        return metrics

    def count_scored_rows(self, predictions: FloatArray, labels: FloatArray) -> int:
        return int(np.count_nonzero(~find_flat_rows(labels)))


def get_power_fraction(metrics: Metrics) -> float:
    """Return the fraction of the rows behind any task's `metrics` whose labels are beam powers."""
    return metrics.get(POWER_FRACTION_METRIC, float("power_loss_db" in metrics))


def _find_top_beams(scores: FloatArray, count: int) -> NDArray[np.intp]:
    """Return the first `count` columns of a stable descending sort, in a tenth of its time. NaN is the lowest score."""
    scores, picks = np.fmax(scores, np.finfo(np.float32).min), []
    for _ in range(min(count, scores.shape[1])):
        picks.append(scores.argmax(axis=1))
        scores[np.arange(len(scores)), picks[-1]] = -np.inf
    return np.stack(picks, axis=1)


def _find_ambiguous_rows(powers: FloatArray) -> NDArray[np.bool_]:
    """Return which positive rows may be in dB. All have one unit, so there are none if the typical row is linear."""
    (minima, maxima), (low, high) = _compute_extremes(powers), DECIBEL_MAXIMUM_RANGE
    is_positive = (minima >= 0) & (minima != maxima) & (maxima != 1)  # 1 is that of stored labels.
    if not is_positive.any() or not 1 < np.median(maxima[is_positive]) <= high:
        return np.zeros(len(powers), np.bool_)
    is_wide = 2 * np.sum(powers > DECIBEL_MEDIAN_FRACTION * maxima[:, None], axis=1) > np.sum(~np.isnan(powers), axis=1)
    return np.asarray(is_positive & is_wide & (low <= maxima) & (maxima <= high))


def _compute_extremes(powers: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return each row's minimum and maximum over its measured beams, or NaN if it has none."""
    return np.fmin.reduce(powers, axis=-1), np.fmax.reduce(powers, axis=-1)


def find_flat_rows(labels: FloatArray) -> NDArray[np.bool_]:
    """Return whether each row lacks two different powers, and so names no best beam."""
    minima, maxima = _compute_extremes(labels)
    return np.asarray(~(minima < maxima))


def choose_exponent(labels: FloatArray) -> float:
    """Return the least exponent from 1 at which the powers of a typical row sum to `TARGET_WIDTH_BEAMS`.

    It is interpolated between powers of 2. Index labels do not count.
    """
    labels = labels[:: max(len(labels) // MAX_EXPONENT_ROWS, 1)]
    powers = _normalize_powers(labels[np.count_nonzero(labels, axis=1) > 1], 1).astype(np.float64)
    widths: list[float] = []
    while len(powers) and 2 ** len(widths) <= MAX_EXPONENT and (not widths or widths[-1] > TARGET_WIDTH_BEAMS):
        sums = powers.sum(axis=1)
        widths.append(float(sums.clip(max=MAX_WIDTH_RATIO * np.median(sums)).mean()))
        powers = powers * powers
    if len(widths) < 2:
        return 1.0
    return float(2 ** np.interp(-TARGET_WIDTH_BEAMS, np.negative(widths), np.arange(len(widths))))


def _normalize_powers(labels: FloatArray, exponent: float) -> FloatArray:
    """The floor keeps the power of `exponent` from being subnormal."""
    ratios = labels / labels.max(axis=1, keepdims=True).clip(min=1e-30)
    return np.asarray(ratios.clip(min=MIN_POWER_RATIO ** (1 / exponent)))
