"""The classification task: the probability of each of a fixed set of classes."""

import unicodedata
from collections.abc import Container, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import check_unique
from sheafmesh.config.classes import DeclaredIds
from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.base import SCORE_METRIC, Calibration, Metrics, Task
from sheafmesh.tasks.labels import (
    BOOLEAN_WORDS,
    MISSING_INDEX,
    check_values,
    convert_indices,
    convert_to_matrix,
    parse_number,
)

if TYPE_CHECKING:
    from torch import Tensor

LOGIT_SCALES = np.geomspace(1, 32, 11, dtype=np.float32)
PROBABILITY_SUM_TOLERANCE = 0.01


@dataclass(frozen=True, kw_only=True)
class ClassificationTask(Task):
    """Labels are class probabilities, usually one-hot. Give either `class_count` or the class names, `classes`.

    `class_ids` has, by name, the ids of the stored labels of a class that was renamed or that merges several.
    """

    class_count: int = 0
    classes: tuple[str, ...] = ()
    class_ids: dict[str, DeclaredIds] = field(default_factory=dict, hash=False)
    output_name = "probabilities"

    def __post_init__(self) -> None:
        check_unique("classes", (name.casefold() for name in self.classes))
        if self.output_size < 2 or self.class_count not in (0, self.output_size):
            raise ValueError(
                f"class_count = {self.class_count}, classes = {list(self.classes)}: "
                "expected either a class_count of at least 2 or at least 2 classes"
            )

    @property
    def output_size(self) -> int:  # type: ignore[override]
        return len(self.classes) or self.class_count

    def convert_labels(self, array: NDArray[Any]) -> FloatArray:
        if self.classes and array.shape[1:] in ((), (1,)):
            array = self._convert_names(array)
        if array.shape[1:] != (self.output_size,):
            return convert_indices(array, self.output_size, "class")
        probabilities = convert_to_matrix(array, self.output_size)
        is_labelled = ~np.isnan(probabilities).all(axis=1)
        probabilities[is_labelled] = np.nan_to_num(probabilities[is_labelled])  # The others must then sum to 1.
        check_values(probabilities, probabilities < 0, "a probability of at least 0")
        sums = probabilities.sum(axis=1)
        check_values(sums, np.abs(sums - 1) > PROBABILITY_SUM_TOLERANCE, "class probabilities with a sum of 1")
        return probabilities.astype(np.float32)

    def calibrate_outputs(self, held_out_outputs: FloatArray, labels: FloatArray) -> Calibration:
        """Choose the softmax temperature with the least held-out cross-entropy."""
        centered = held_out_outputs - held_out_outputs.max(axis=1, keepdims=True)
        label_output = (centered * labels).sum(axis=1).mean()
        losses = [np.log(np.exp(scale * centered).sum(axis=1)).mean() - scale * label_output for scale in LOGIT_SCALES]
        return Calibration(scale=float(LOGIT_SCALES[np.argmin(losses)]))

    def convert_outputs(self, outputs: "Tensor") -> "Tensor":
        return outputs.softmax(dim=-1)

    def compute_metrics(self, predictions: FloatArray, labels: FloatArray) -> Metrics:
        """The score is the accuracy. Balanced accuracy is the mean recall of the classes that occur."""
        classes = labels.argmax(axis=1)
        is_correct = predictions.argmax(axis=1) == classes
        return {
            SCORE_METRIC: 100 * float(is_correct.mean()),
            "balanced_accuracy": 100 * float(np.mean([is_correct[classes == c].mean() for c in np.unique(classes)])),
            "cross_entropy": float((labels * np.log(1 / predictions.clip(min=1e-12))).sum(axis=1).mean()),
        }

    def _convert_names(self, array: NDArray[Any]) -> NDArray[Any]:
        """Return the class index of each name or boolean. Numbers are indices, unless a class name reads otherwise."""
        if array.dtype.kind not in "USb":
            if self._has_misleading_name(ignored_names=BOOLEAN_WORDS):
                is_label = ~np.isnan(convert_to_matrix(array, 1)).reshape(array.shape) & (array != MISSING_INDEX)
                check_values(array, is_label, f"a string, as the class names {list(self.classes)!s:.80} are numbers")
            return array
        names, inverse = np.unique(array.astype(str), return_inverse=True)
        indices = np.array([self._find_index(name) for name in names.tolist()], np.float64)[inverse.ravel()]
        expected = (
            f"one of {', '.join(self.classes):.200}, an earlier name in class_ids, or an empty string for no label"
        )
        check_values(array.ravel(), np.isnan(indices), expected)
        return indices

    def _find_index(self, text: str) -> float | None:
        """Find a class by its name or an earlier one in any letter case, by its name's value, or by its index."""
        names, text = [name.casefold() for name in self.classes], text.strip().casefold()
        if text in names:
            return names.index(text)
        if (text := unicodedata.normalize("NFC", text)) in (names := [unicodedata.normalize("NFC", x) for x in names]):
            return names.index(text)
        if text in (earlier_names := self._index_earlier_names()):
            return earlier_names[text]
        value = parse_number(text)
        if value is None or np.isnan(value):
            return value and MISSING_INDEX
        for index, name in enumerate(names):
            if parse_number(name) == value and (name in BOOLEAN_WORDS) == (text in BOOLEAN_WORDS):
                return index
        is_index = value in range(len(names)) and not self._has_misleading_name(earlier_names=earlier_names)
        return value if is_index or value == MISSING_INDEX else None

    def _index_earlier_names(self) -> dict[str, int]:
        """Return the class of each id that is declared as text. A growing log has such names in its first rows."""
        names, indices = [name.casefold() for name in self.classes], {}
        for name, value in self.class_ids.items():
            for item in value if isinstance(value, tuple) else (value,):
                if isinstance(item, str):
                    indices[unicodedata.normalize("NFC", item.casefold())] = names.index(name.casefold())
        return indices

    def _has_misleading_name(self, ignored_names: Container[str] = (), earlier_names: Mapping[str, int] = {}) -> bool:
        """Return whether a class name has a numeric value other than its index, as `yes` in `["yes", "no"]`."""
        indices = {**earlier_names, **{name.casefold(): index for index, name in enumerate(self.classes)}}
        values = [(parse_number(name), index) for name, index in indices.items() if name not in ignored_names]
        return any(value is not None and np.isfinite(value) and value != index for value, index in values)
