"""Error feedback: the part of a holder's delta that its factor could not carry is added to its next deltas.

Directions that persist over rounds thus grow until the power iteration finds them. The residual is not durable, since
losing it costs no more than losing a contribution. journal/factor-codec.md has the measurements.
"""

from dataclasses import replace

import numpy as np

from sheafmesh.model.folding import Folding
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.lowrank import Basis, FactorCodec

RESIDUAL_DECAY = 0.4
_MIN_HALF_PRECISION_SIZE = 2**23  # The next factor has 2 bits for each value, so the rounding is lost in it.


class ErrorFeedback:
    """One encoder's residual. The methods alternate and never run at the same time."""

    def __init__(self, codec: FactorCodec) -> None:
        self._codec = codec
        # Both vectors are folded, since no factor can carry the rest.
        self._contribution: tuple[FloatArray, Basis] | None = None
        self._residual: tuple[FloatArray, Folding] | None = None

    def compute_residual(self) -> None:
        """Compute what the last contribution left out. This is the costly part, for the worker thread."""
        if self._contribution is not None:
            delta, basis = self._contribution
            residual = self._codec.compute_residual(delta, basis)
            residual *= np.float32(RESIDUAL_DECAY)
            if len(residual) >= _MIN_HALF_PRECISION_SIZE:
                residual = residual.astype("float16")
            self._contribution, self._residual = None, (residual, basis.shape.folding)

    def add_residual(self, update: EncoderUpdate, basis: Basis) -> EncoderUpdate:
        """Return the update to contribute on `basis`."""
        delta = update.delta
        if self._residual is not None:
            residual, folding = self._residual
            delta = delta + folding.unfold_vector(residual)
        self._contribution, self._residual = (basis.shape.folding.fold_vector(delta), basis), None
        return replace(update, delta=delta)
