"""The private, untrained module in front of each shared encoder."""

from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from sheafmesh.config import NodeConfig
from sheafmesh.data.adapters import get_adapter
from sheafmesh.data.readings import matches_input_shape
from sheafmesh.storage.types import FloatArray

# Normalised values are exact up to this magnitude and grow logarithmically beyond it, which bounds an outlier's effect.
LINEAR_LIMIT = 8.0
_WIDE_DTYPES = (torch.float64, torch.int32, torch.int64, torch.uint32, torch.uint64)


class Frame(NamedTuple):
    """The normalisation `(reading - offset) / scale`. Both arrays broadcast against one reading."""

    offset: NDArray[np.float64]
    scale: NDArray[np.float64]

    def encode_state(self) -> FloatArray:
        """Return float32 rows: the offset, its rounding error and the scale."""
        rounded_offset = self.offset.astype(np.float32)
        return np.stack([rounded_offset, self.offset - rounded_offset, self.scale]).astype(np.float32)

    @classmethod
    def decode_state(cls, state: FloatArray) -> "Frame":
        """Invert `encode_state`."""
        return cls(state[0].astype(np.float64) + state[1], state[2].astype(np.float64))


def get_state_key(sensor: str) -> str:
    """Return the name of the sensor's normalisation state among a model's private arrays."""
    return f"input/{sensor}"


class InputStage(nn.Module):
    """Maps readings of any real dtype to the encoder's float32 input: the adapter, then the normalisation in `state`.

    Readings are cast to float32 only after their offset is subtracted, so float64 coordinates keep their precision.
    """

    state: Tensor | None

    def __init__(self, config: NodeConfig, sensor: str, state: FloatArray | None = None) -> None:
        super().__init__()
        self.adapter = get_adapter(config, sensor)
        self._encoder_input_shape = config.fleet.encoders[sensor].input_shape
        self.register_buffer("state", None if state is None else torch.tensor(state))

    def adapt_readings(self, readings: Tensor) -> Tensor:
        """Return the readings in the encoder's shape, in a float dtype that holds them exactly."""
        if self.adapter is not None:
            adapted: Tensor = self.adapter(readings.double())
            if not matches_input_shape(
                adapted.shape, expected_shape := (readings.shape[0], *self._encoder_input_shape)
            ):
                raise ValueError(f"the adapter returned shape {tuple(adapted.shape)}, expected {expected_shape}")
            return adapted
        return readings.double() if readings.dtype in _WIDE_DTYPES else readings.float()

    def forward(self, readings: Tensor) -> Tensor:
        values = self.adapt_readings(readings)
        return values.float() if self.state is None else normalize_values(values, self.state)


def normalize_values(values: Tensor, state: Tensor) -> Tensor:
    """Return float32 `values` in the frame that `state` encodes."""
    offset, offset_error, scale = state.unbind()
    values = (values - offset).sub_(offset_error).div_(scale).float()
    clipped = values.clamp(-LINEAR_LIMIT, LINEAR_LIMIT)
    excess = values.sub_(clipped)
    return clipped.add_(excess.abs().log1p_().copysign_(excess))
