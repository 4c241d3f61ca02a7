"""The optional label stalk of a task: what its labels have in common between sites, whatever the sensors."""

from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

Matrix = NDArray[np.float64]


class LabelCode(NamedTuple):
    """One number for each label row, and the table that decodes it.

    Output k is the best one near the code `centres[k]`, with a relative frequency of `exp(log_weights[k])`.
    Adjacent outputs have centres about 1 apart.
    The codes of a built-in task may also be (rows, groups), with NaN. Each column then decodes to the next outputs.
    """

    codes: Matrix
    centres: Matrix
    log_weights: Matrix


class LabelStalk(Protocol):
    """Label statistics as a matrix, the section, which the sheaf averages over the fleet. All methods are pure.

    `labels` are a node's labelled rows. `section` is its current estimate, or None. A section from a peer is finite
    and may have any shape.
    """

    def align_section(self, received: Matrix, section: Matrix | None) -> Matrix | None:
        """Return a peer's section in the frame of `section`, or None if they do not describe the same outputs."""

    def compute_contribution(self, labels: FloatArray) -> Matrix | None:
        """Return the node's own section, of at most 900 values, or None. It must not reveal a single row."""

    def compute_harmonics(self, labels: FloatArray, count: int) -> Matrix | None:
        """Return up to `count` orthonormal pairs of columns, (outputs, 2 * count), if the outputs lie along an axis.

        Sites whose heads differ by a shift along the axis must differ only by a rotation of each pair.
        """

    def encode_labels(self, labels: FloatArray, section: Matrix | None) -> list[LabelCode]:
        """Return the codes that a head may regress on, the most likely first, with the section in their tables."""
