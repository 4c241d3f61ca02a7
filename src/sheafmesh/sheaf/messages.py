"""The sheaf's wire format: quantised projections of a node's heads, one for each task."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta, Struct

from sheafmesh.config import Task
from sheafmesh.sheaf.maps import Matrix

MAX_MAGNITUDE = 1e4
MAX_OUTPUT_COUNT = 2**16
MAX_LABEL_COUNT = 2**31
QUANTIZATION_LEVELS = 127
OUTPUTS_PER_ROW: dict[Task, int] = {"beam": 5, "blockage": 8}
# Both tasks' codes and their headers fit in one datagram.
MAX_CODE_COUNTS: dict[Task, int] = {"beam": 800, "blockage": 250}


@dataclass(frozen=True)
class Projection:
    """The image `values` (rows, features) of a head with `output_count` outputs fitted on `label_count` labels.

    `sector_edge` is the position, along the head's beam axis, of the inner edge of the sector that `values` cover.
    If `is_relayed`, the head is that of one of the sender's other neighbours.
    """

    task: Task
    output_count: int
    label_count: int
    values: Matrix
    sector_edge: int = 0
    is_relayed: bool = False


class _EncodedProjection(Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    """`codes` is the row-major int8 matrix whose value `QUANTIZATION_LEVELS` stands for `magnitude`."""

    task: Task
    output_count: Annotated[int, Meta(gt=0, le=MAX_OUTPUT_COUNT)]
    label_count: Annotated[int, Meta(gt=0, le=MAX_LABEL_COUNT)]
    row_count: Annotated[int, Meta(gt=0)]
    magnitude: Annotated[float, Meta(ge=0, le=MAX_MAGNITUDE)]
    codes: Annotated[bytes, Meta(min_length=1)]
    sector_edge: Annotated[int, Meta(ge=0, lt=MAX_OUTPUT_COUNT)]
    is_relayed: bool

    def __post_init__(self) -> None:
        code_count = len(self.codes)
        if code_count % self.row_count:
            raise ValueError(f"row_count={self.row_count} does not divide the {code_count} codes")
        max_row_count = count_rows(self.task, self.output_count, code_count // self.row_count)
        if self.row_count > max_row_count:
            raise ValueError(f"row_count={self.row_count} exceeds {max_row_count} for output_count={self.output_count}")


_DECODER = msgspec.msgpack.Decoder(Annotated[list[_EncodedProjection], Meta(min_length=1)])


def count_rows(task: Task, output_count: int, feature_count: int) -> int:
    """Return the dimension of a link's space: at most a quarter of the outputs, and 0 if no row fits in a message."""
    return min(output_count // OUTPUTS_PER_ROW[task], MAX_CODE_COUNTS[task] // feature_count)


def is_encodable(values: Matrix) -> bool:
    """Return whether all values are finite and within `MAX_MAGNITUDE`."""
    return bool(np.abs(values).max() <= MAX_MAGNITUDE)


def encode_message(projections: Sequence[Projection]) -> bytes:
    """Serialise projections whose values satisfy `is_encodable`."""
    encoded = []
    for projection in projections:
        magnitude = float(np.abs(projection.values).max())
        codes = np.rint(projection.values * (QUANTIZATION_LEVELS / (magnitude or 1.0))).astype(np.int8)
        encoded.append(
            _EncodedProjection(
                projection.task,
                projection.output_count,
                projection.label_count,
                len(codes),
                magnitude,
                codes.tobytes(),
                projection.sector_edge,
                projection.is_relayed,
            )
        )
    return msgspec.msgpack.encode(encoded)


def decode_message(payload: bytes) -> dict[Task, Projection]:
    """Return a message's projections by task. Raise `ValueError` if it is malformed or a value is out of range."""
    try:
        encoded: list[_EncodedProjection] = _DECODER.decode(payload)
    except msgspec.DecodeError as error:
        raise ValueError(f"invalid sheaf message: {error}") from error
    projections: dict[Task, Projection] = {}
    for item in encoded:
        if item.task in projections:
            raise ValueError(f"invalid sheaf message: task={item.task!r} occurs twice")
        codes = np.frombuffer(item.codes, np.int8).reshape(item.row_count, -1)
        values = codes.astype(np.float64) * (item.magnitude / QUANTIZATION_LEVELS)
        projections[item.task] = Projection(
            item.task, item.output_count, item.label_count, values, item.sector_edge, item.is_relayed
        )
    return projections
