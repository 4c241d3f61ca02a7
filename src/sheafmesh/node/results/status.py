"""The results as a node's status has them."""

from collections.abc import Mapping
from enum import Enum
from typing import Literal

from msgspec import Struct


class Estimate(Struct, frozen=True):
    """A figure's `mean` over `row_count` rows, and the 95% `margin` of error of that."""

    mean: float
    margin: float
    row_count: int


class BaselineState(Enum):
    """`PRETRAINED` is a trained baseline whose encoders have their initial weights."""

    WAITING = "waiting"
    TRAINING = "training"
    TRAINED = "trained"
    PRETRAINED = "pretrained"


class Results(Struct, frozen=True, kw_only=True):
    """By figure: what the node has `served`, what the `baseline` would have `alone`, and the `gain` over that."""

    served: Mapping[str, Estimate] = {}
    alone: Mapping[str, Estimate] = {}
    gain: Mapping[str, Estimate] = {}
    baseline: BaselineState = BaselineState.WAITING


class SensorFault(Struct, frozen=True):
    """In the newest `row_count` rows, a sensor has had no reading, or one and the same while the labels changed."""

    kind: Literal["stuck", "silent"]
    row_count: int
