"""The blockage task: the probability that the link is blocked at each of several horizons."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Annotated, Any

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import SCORE_METRIC, Calibration, Metrics, Task
from sheafmesh.tasks.features import partition_features
from sheafmesh.tasks.labels import MISSING_INDEX, check_horizons, check_values, convert_to_matrix

if TYPE_CHECKING:
    from torch import Tensor

DEFAULT_HORIZONS_SECONDS = (0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8)
SMOOTHING_ROW_COUNT = 100
OUTPUT_THRESHOLD = 0.37  # The probability crosses 0.5 at this calibrated output.
# The prior of the frequency of blockage is low, since a weak head's F1 peaks, and varies least, at a low threshold.
PRIOR_FREQUENCY = 0.1
PRIOR_ROW_COUNT = 100
# A head on very few rows recognises only their own blockages, and ever fewer others as the encoders memorise those.
# So its threshold gets a factor that rises over this range of rows (journal/bugs/few-labels-fall-below-best.md).
FEW_ROW_COUNTS = (12, 30)
FEW_ROW_FACTORS = (0.55, 1.0)
LOGIT_SCALE = 6.0
# A part of a node's rows is scored as if its odds of blockage were at least this fraction of those of all rows.
MIN_SCORED_ODDS_RATIO = 0.5


@dataclass(frozen=True, kw_only=True)
class BlockageTask(Task):
    """Labels are 1 (blocked), 0 or NaN at each horizon. The horizon nearest to `scored_horizon_seconds` is scored."""

    horizons_seconds: Annotated[tuple[float, ...], Meta(min_length=1)] = DEFAULT_HORIZONS_SECONDS
    scored_horizon_seconds: float = 0.5
    # It gains 3 to 10 points after an obstacle has moved, given 150 new labels. It is off because few sites have that
    # many; turn it on where obstacles move for good. See journal/drift-filter.md.
    drift_correction: bool = False
    output_name = "probabilities"

    def __post_init__(self) -> None:
        check_horizons(self.horizons_seconds)

    @property
    def output_size(self) -> int:  # type: ignore[override]
        return len(self.horizons_seconds)

    def convert_labels(self, array: NDArray[Any]) -> FloatArray:
        flags = convert_to_matrix(array, self.output_size)
        flags[flags == MISSING_INDEX] = np.nan
        check_values(flags, ~np.isnan(flags) & (flags != 0) & (flags != 1), "0, 1 or NaN")
        return flags.astype(np.float32)

    def compute_targets(self, labels: FloatArray) -> FloatArray:
        """Interpolate each horizon that no row labels from the nearest others. A fit would answer it as clear."""
        is_labelled = ~np.isnan(labels).all(axis=0)
        if is_labelled.all() or not is_labelled.any():
            return labels
        horizons, indices = np.array(self.horizons_seconds), np.flatnonzero(is_labelled)
        fractions, offsets = np.modf(np.interp(horizons, horizons[indices], np.arange(len(indices))))
        earlier, later = (labels[:, indices[(offsets + step).astype(np.intp)]] for step in (0, fractions > 0))
        return np.asarray(earlier + fractions * (later - earlier), np.float32)

    def smooth_targets(self, targets: FloatArray) -> FloatArray:
        """Penalise curvature across the horizons, less so with more rows. It gains 2 points under 50 labels."""
        identity = np.eye(self.output_size)
        # Slopes are per default horizon step, so horizons that are further apart constrain each other less.
        # Closer ones constrain each other no more, since their labels may differ as much.
        steps = np.diff(self.horizons_seconds)[:, None]
        steps = steps / steps.min(initial=DEFAULT_HORIZONS_SECONDS[0])
        curvature = np.diff(np.diff(identity, axis=0) / steps, axis=0)
        smoother = np.linalg.inv(identity + SMOOTHING_ROW_COUNT / len(targets) * curvature.T @ curvature)
        return targets @ smoother.astype(np.float32)

    def calibrate_outputs(self, held_out_outputs: FloatArray, labels: FloatArray) -> Calibration:
        """Decide halfway between the outputs that maximise accuracy and balanced accuracy, and at 0.5 at most.

        These are 0.5 and the frequency of blockage. A threshold below 0.5 favours F1 of a rare class. A weak head's
        outputs may all lie below that, so it is lowered until blockage is predicted as often as it is labelled.
        """
        blocked_counts = np.nansum(labels, axis=0)
        frequencies = (blocked_counts + PRIOR_ROW_COUNT * PRIOR_FREQUENCY) / (
            (~np.isnan(labels)).sum(axis=0) + PRIOR_ROW_COUNT
        )
        descending = -np.sort(-np.where(np.isnan(labels), -np.inf, held_out_outputs), axis=0)
        quantiles = descending[blocked_counts.round().astype(np.intp) - 1, np.arange(self.output_size)]
        thresholds = np.minimum(0.25 + frequencies / 2, np.where(blocked_counts < 1, 0.5, quantiles.clip(max=0.5)))
        thresholds = np.minimum(thresholds, thresholds * np.interp(len(labels), FEW_ROW_COUNTS, FEW_ROW_FACTORS))
        return Calibration(offset=(OUTPUT_THRESHOLD - thresholds).astype(np.float32))

    def convert_outputs(self, outputs: "Tensor") -> "Tensor":
        return (LOGIT_SCALE * (outputs - OUTPUT_THRESHOLD)).sigmoid()

    def get_feature_scales(self, embedding_size: int) -> FloatArray:
        return partition_features(embedding_size, favors_first_quarter=True)

    def create_experts(self, labels: FloatArray) -> "BlockageExperts | None":
        return BlockageExperts() if self.drift_correction else None

    def compute_metrics(self, predictions: FloatArray, labels: FloatArray) -> Metrics:
        """The score is F1 of the blocked class. F1 is undefined if no blockage is labelled or predicted."""
        is_predicted, is_blocked = (predictions > 0.5) & ~np.isnan(labels), labels > 0.5
        counts = np.stack([~np.isnan(labels), is_predicted != is_blocked, is_predicted & is_blocked]).sum(axis=1)
        metrics = {}
        for horizon, (known_count, error_count, hit_count) in zip(
            self.horizons_seconds, counts.T.tolist(), strict=True
        ):
            if known_count:
                metrics[f"accuracy_{horizon:g}s"] = 100 * (1 - error_count / known_count)
            if hit_count + error_count:
                metrics[f"f1_{horizon:g}s"] = 200 * hit_count / (2 * hit_count + error_count)
        score = metrics.get(f"f1_{self.horizons_seconds[self._find_scored_index()]:g}s")
        return metrics if score is None else {SCORE_METRIC: score, **metrics}

    def count_scored_rows(self, predictions: FloatArray, labels: FloatArray) -> int:
        """F1 ignores the rows that are clear and predicted so."""
        index = self._find_scored_index()
        return int(np.sum(np.maximum(predictions[:, index], labels[:, index]) > 0.5))

    def bind_population(self, labels: FloatArray) -> Task:
        column = labels[:, self._find_scored_index()]
        odds = int(np.sum(column > 0.5)) / max(int(np.sum(column <= 0.5)), 1)
        return _PopulationBlockageTask(
            horizons_seconds=self.horizons_seconds,
            scored_horizon_seconds=self.scored_horizon_seconds,
            min_odds=MIN_SCORED_ODDS_RATIO * odds,
        )

    def _find_scored_index(self) -> int:
        return int(np.abs(np.subtract(self.horizons_seconds, self.scored_horizon_seconds)).argmin())


@dataclass(frozen=True, kw_only=True)
class _PopulationBlockageTask(BlockageTask):
    """Scales the false positives down to odds of `min_odds`. Any model's F1 falls with the frequency of blockage."""

    min_odds: float

    def compute_metrics(self, predictions: FloatArray, labels: FloatArray) -> Metrics:
        metrics = super().compute_metrics(predictions, labels)
        hit_count, error_count = self._count_outcomes(predictions, labels)
        if not hit_count + error_count:
            return {name: value for name, value in metrics.items() if name != SCORE_METRIC}
        return metrics | {SCORE_METRIC: 200 * hit_count / (2 * hit_count + error_count)}

    def count_scored_rows(self, predictions: FloatArray, labels: FloatArray) -> int:
        return round(sum(self._count_outcomes(predictions, labels)))

    def _count_outcomes(self, predictions: FloatArray, labels: FloatArray) -> tuple[float, float]:
        index = self._find_scored_index()
        is_predicted, is_blocked, is_clear = (
            predictions[:, index] > 0.5,
            labels[:, index] > 0.5,
            labels[:, index] <= 0.5,
        )
        min_blocked_count = self.min_odds * is_clear.sum()
        weight = is_blocked.sum() / min_blocked_count if is_blocked.sum() < min_blocked_count else 1.0
        error_count = np.sum(is_blocked & ~is_predicted) + weight * np.sum(is_clear & is_predicted)
        return float(np.sum(is_blocked & is_predicted)), float(error_count)


class BlockageExperts:
    """Implements `LabelExperts`: the reference, always clear, and always blocked."""

    shift_count = 1

    def compute_gains(self, targets: FloatArray, references: FloatArray) -> FloatArray:
        predictions = np.stack([references, np.zeros_like(targets), np.ones_like(targets)], axis=1)
        return np.asarray(1 - np.square(predictions - targets[:, None]).mean(axis=2))

    def shift_targets(self, targets: FloatArray, shifts: NDArray[np.intp]) -> FloatArray:
        return targets

    def number_runs(self, targets: FloatArray) -> NDArray[np.intp]:
        return np.cumsum(np.diff(targets.sum(axis=1), prepend=0) != 0)
