"""The private, untrained module in front of each shared encoder."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from sheafmesh.config import VARIABLE_LENGTH, EncoderDefinition, NodeConfig
from sheafmesh.data.adapters import get_adapter
from sheafmesh.data.module_copy import copy_module
from sheafmesh.data.readings import find_usable_readings, has_variable_length, matches_input_shape
from sheafmesh.storage.ragged import iterate_dense_groups, pad_readings
from sheafmesh.storage.types import FloatArray, Readings
from sheafmesh.tasks.isolation import isolate_failures

# Normalised values are exact up to this magnitude and grow logarithmically beyond it, which bounds an outlier's effect.
LINEAR_LIMIT = 8.0
_UNIT_GAIN = 2.0**28
_FIRST_TRANSLATION_ROW = 4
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


class Translation(NamedTuple):
    """Maps each point whose features are all from `low` to `high` to `(point - shift) * gain`.

    All fields have a `Frame`'s shape. Of several translations that contain a point, the last applies.
    """

    low: FloatArray
    high: FloatArray
    shift: FloatArray
    gain: FloatArray

    @property
    def is_magnifying(self) -> bool:
        """Whether the translation changes a scale."""
        return bool((self.gain != 1).any())


_FIELD_COUNT = len(Translation._fields)


def encode_state(frame: Frame, gain: float, translations: Sequence[Translation]) -> FloatArray:
    """Return the rows of `frame`, and then those of `gain` and of `translations` if these have an effect."""
    state = frame.encode_state()
    if gain == 1 and not translations:
        return state
    return np.concatenate([state, np.full_like(state[:1], gain), *map(np.stack, translations)])


def decode_translations(state: FloatArray | None, shape: tuple[int, ...]) -> list[Translation]:
    """Return the translations of `state`, or none unless its rows have `shape`."""
    if state is None or state.shape[1:] != shape:
        return []
    return [Translation(*fields) for fields in state[_FIRST_TRANSLATION_ROW:].reshape(-1, _FIELD_COUNT, *shape)]


def list_translations(state: FloatArray | None) -> list[Translation]:
    """Return the translations of any `state`."""
    return [] if state is None else decode_translations(state, state.shape[1:])


def encode_scale(scale: float) -> FloatArray:
    """Return a state that only multiplies by `scale`. Its gain keeps all values within the linear range."""
    return np.array([0, 0, _UNIT_GAIN / scale, _UNIT_GAIN], np.float32)


def decode_scale(state: FloatArray) -> float:
    """Return the `input_scale` of any state."""
    return float(state[3] / state[2]) if state.ndim == 1 else float(state[3].flat[0]) if len(state) > 3 else 1.0


def list_normalized_columns(definition: EncoderDefinition) -> list[int]:
    """Return the indices along the last axis that are not `raw_columns`."""
    return sorted(set(range(definition.input_shape[-1])) - set(definition.raw_columns or ()))


def get_state_key(sensor: str) -> str:
    """Return the name of the sensor's normalisation state among a model's private arrays."""
    return f"input/{sensor}"


class InputStage(nn.Module):
    """Maps readings of any real dtype to the encoder's float32 input: the adapter, then the normalisation in `state`.

    Readings are cast to float32 only after their offset is subtracted, so float64 coordinates keep their precision.
    An instance with an adapter belongs to one thread. It `may_pad` the readings with NaN for a variable length.
    """

    state: Tensor | None

    def __init__(self, config: NodeConfig, sensor: str, state: FloatArray | None = None) -> None:
        super().__init__()
        self.adapter = None if (adapter := get_adapter(config, sensor)) is None else copy_module(adapter)
        definition = config.fleet.encoders[sensor]
        self._encoder_input_shape = definition.input_shape
        self._normalized_columns = list_normalized_columns(definition) if definition.raw_columns else None
        self.may_pad = adapter is not None and self._encoder_input_shape[0] == VARIABLE_LENGTH
        self.register_buffer("state", None if state is None else torch.tensor(state))

    def adapt_readings(self, readings: Tensor) -> Tensor:
        """Return the readings in the encoder's shape, in a float dtype that holds them exactly.

        The result may be `readings` itself, which an adapter never gets, since it may write to its input.
        """
        if self.adapter is not None:
            expected_shape = (readings.shape[0], *self._encoder_input_shape)
            readings = self.adapter(copy_tensor(readings.double())).contiguous()
            if not matches_input_shape(readings.shape, expected_shape):
                raise ValueError(f"the adapter returned shape {tuple(readings.shape)}, expected {expected_shape}")
        return readings.double() if readings.dtype in _WIDE_DTYPES else readings.float()

    def normalize_readings(self, adapted: Tensor) -> Tensor:
        """Return the encoder's input for a result of `adapt_readings`. It may be `adapted` itself."""
        if self.state is None:
            return adapted.float()
        if self._normalized_columns is None:
            return normalize_values(adapted, self.state)
        columns = torch.tensor(self._normalized_columns, device=adapted.device)
        return adapted.float().index_copy(-1, columns, normalize_values(adapted.index_select(-1, columns), self.state))

    def forward(self, readings: Tensor) -> Tensor:
        return self.normalize_readings(self.adapt_readings(readings))


def copy_tensor(values: Tensor) -> Tensor:
    """Return a copy for a user's module, which may write to it or call `view` on it."""
    return values.clone(memory_format=torch.contiguous_format)


def adapt_stored_readings(config: NodeConfig, sensor: str, readings: Readings) -> Tensor:
    """Return `InputStage.adapt_readings` for an encoder of fixed shape, with NaN where the adapter fails."""
    stage = InputStage(config, sensor)
    if stage.adapter is None:
        return stage.adapt_readings(torch.tensor(readings))
    adapted = torch.full((len(readings), *config.fleet.encoders[sensor].input_shape), torch.nan, dtype=torch.float64)

    def adapt_rows(indices: NDArray[np.intp]) -> Tensor:
        return stage.adapt_readings(torch.from_numpy(pad_readings(readings[indices]))).double()

    usable_indices = np.flatnonzero(find_usable_readings(readings, has_variable_length(config, sensor)))
    for group, _ in iterate_dense_groups({sensor: readings[usable_indices]}):
        for indices, values in isolate_failures(adapt_rows, usable_indices[group], lambda *_: None):
            adapted[indices] = values
    return adapted


def normalize_values(values: Tensor, state: Tensor) -> Tensor:
    """Return float32 `values` in the frame that `state` encodes. Its translations apply first, and its gain last."""
    rows = state.unbind()
    offset, offset_error, scale, *gains = rows[:_FIRST_TRANSLATION_ROW]
    values = _translate_values(values, rows[_FIRST_TRANSLATION_ROW:])
    values = (values - offset).sub_(offset_error).div_(scale).float()
    clipped = values.clamp(-LINEAR_LIMIT, LINEAR_LIMIT)
    excess = values.sub_(clipped)
    clipped.add_(excess.abs().log1p_().copysign_(excess))
    return clipped.mul_(gains[0]) if gains else clipped


def translate_readings(values: NDArray[np.float64], translations: Sequence[Translation]) -> NDArray[np.float64]:
    """Return `values` as `normalize_values` has them before the frame applies."""
    return _translate_values(
        torch.from_numpy(values), [torch.tensor(row) for item in translations for row in item]
    ).numpy()


def _translate_values(values: Tensor, rows: Sequence[Tensor]) -> Tensor:
    """Apply the translations whose fields are the consecutive `rows`. Any result but `values` itself is float64."""
    translated = values
    for start in range(0, len(rows), _FIELD_COUNT):
        low, high, shift, gain = rows[start : start + _FIELD_COUNT]
        excess = (low - values).clamp_min(0) + (values - high).clamp_min(0)
        for axis in (axis for axis in range(-low.ndim, 0) if low.shape[axis] > 1):
            excess = excess.sum(axis, True)
        translated = translated.double().where(excess > 0, (values.double() - shift) * gain)
    return translated
