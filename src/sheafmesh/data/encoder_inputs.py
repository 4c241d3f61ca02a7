"""Decides whether an encoder needs raw readings, as one does that scales them, takes a logarithm or looks up tokens.

The decision rests on its *first operand*: the first values that derive from the readings and meet a parameter,
other than as an offset or a factor that is frozen or large.
"""

from collections.abc import Iterable
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._python_dispatch import TorchDispatchMode

from sheafmesh.data import frames
from sheafmesh.data.readings import find_usable_readings
from sheafmesh.data.stage import copy_tensor
from sheafmesh.data.tensors import get_address, index_tensors, list_dense_tensors, list_read_tensors
from sheafmesh.tasks.isolation import USER_ERRORS

FIRST_FORMAT_VERSION = 4
_OUTPUT_ROW_COUNT = 8
_MIN_SIGNAL = 1e-20  # Above the rounding errors of a constant column.
_ARITHMETIC_NAMES, _LOGARITHM_NAMES = ("add", "sub", "mul", "div"), ("log", "log1p", "log2", "log10")
# A bounded function of any readings looks well scaled, even if it is nearly constant or varies like a hash. So raw
# readings must also keep this fraction of the normalised ones' signal.
MIN_SIGNAL_FRACTION = 0.1
# The signal is the variance that remains when each row moves this far toward another.
PERTURBATION_FRACTION = 0.02
# Steps have a fixed norm, so a trainable offset or factor of this mean magnitude is as good as frozen.
MIN_CONSTANT_MAGNITUDE = 8.0
# A change is an offset if it is within this many deviations of its median, in that fraction of the values.
MAX_OFFSET_DEVIATION, MIN_OFFSET_FRACTION = 0.1, 0.9
# Where it can, a unit keeps the probed readings this factor below a clamp's maximum, since other rows may be higher.
CLAMP_HEADROOM = 16.0


def needs_raw_readings(encoder: nn.Module, raw: Tensor, normalized: Tensor, is_raw_well_scaled: bool) -> bool:
    """Return whether `encoder` works better on the rows `raw` than on their `normalized` form."""
    operand = None if is_raw_well_scaled else _find_first_operand(encoder, raw)
    if operand is not None and not operand.is_floating_point():
        return True
    normalized_operand = _find_first_operand(encoder, normalized)
    if normalized_operand is None:
        return False
    if not _is_valid(normalized_operand, normalized):
        return True
    if not _has_finite_outputs(encoder, normalized) and _has_finite_outputs(encoder, raw):
        return True
    is_normalized_scaled = is_operand_well_scaled(normalized_operand, normalized, len(raw))
    if operand is None:
        return not is_normalized_scaled
    if not _is_valid(operand, raw):
        return False
    if _trace_inputs(encoder, raw).is_logarithm:
        return True
    signals = _measure_signals(encoder, raw, operand)
    normalized_signals = _measure_signals(encoder, normalized, normalized_operand)
    has_signal = bool((signals >= MIN_SIGNAL_FRACTION * normalized_signals.clamp(max=1)).all())
    if normalized_signals[0] <= _MIN_SIGNAL < signals[0]:  # A clamp to the raw range leaves a constant.
        return True
    if is_operand_well_scaled(operand, raw, len(raw)):
        # An encoder that takes readings of unit range out of it, other than by a factor, was written for other units.
        is_misscaled = not is_normalized_scaled and is_operand_well_scaled(normalized, normalized, len(raw))
        return has_signal or (is_misscaled and compute_input_gain(encoder, normalized) == 1)
    is_nearer = _measure_scale_error(operand) <= _measure_scale_error(normalized_operand)
    return has_signal and not is_normalized_scaled and is_nearer


def compute_input_gain(encoder: nn.Module, normalized: Tensor) -> float:
    """Return the power of 2 that gives the first operand unit range, as after a difference or an FFT, or else 1.

    If the operand has unit range, and a large trainable value then divides it, the gain undoes that division.
    """

    def is_scaled(operand: Tensor | None) -> bool:
        return operand is not None and is_operand_well_scaled(operand, normalized, len(normalized))

    operand = _find_first_operand(encoder, normalized)
    if operand is None or not is_scaled(normalized):
        return 1.0
    if is_scaled(operand):
        divisor = _trace_inputs(encoder, normalized).divisor
        return float(divisor.abs().mean().log2().round().exp2()) if divisor is not None else 1.0
    gain = float(operand.double().square().nanmean().rsqrt().log2().round().exp2())
    return gain if is_scaled(_find_first_operand(encoder, gain * normalized)) else 1.0


def choose_logarithm_unit(encoder: nn.Module, raw: Tensor, peak_row: Tensor, current_unit: float) -> float:
    """Return the power of 2 by which to divide raw readings. It is 1 unless that only centres their logarithm.

    On a logarithm that is far from 0, a few steps turn off all units of the first layer. A layer that is frozen,
    or whose results the unit would not shrink, expects that logarithm. The unit also keeps `peak_row` below a clamp.
    """
    finder = _trace_inputs(encoder, raw, is_complete=True)
    has_frozen_layer = any(item.ndim > 1 and not item.requires_grad for item in encoder.parameters())
    if finder.operand is None or not finder.is_logarithm or has_frozen_layer:
        return 1.0
    is_finite = finder.operand.isfinite()
    median_unit = float(raw.abs().nanmedian().log2().round().exp2())
    all_rows = torch.cat([raw, peak_row[None]])
    new_units = [_raise_unit_above_clamp(encoder, all_rows, median_unit, headroom) for headroom in (CLAMP_HEADROOM, 1)]
    for unit in (current_unit, 1.0, *new_units):
        shifted = _trace_inputs(encoder, raw / unit, is_complete=True)
        if (
            shifted.operand is None
            or not shifted.operand.is_floating_point()
            or shifted.operand.shape != is_finite.shape
        ):
            continue
        if 0 < unit < 1 and _reaches_clamp(encoder, all_rows, 1 / unit):
            continue
        values, raw_values = shifted.operand[is_finite], finder.operand[is_finite]
        if len(values) > 1 and values.mean().abs() <= frames.PARAMETERS.max_magnitude * values.std().clamp(min=1):
            errors = (values - raw_values - (values - raw_values).median()).abs()
            is_offset = (errors <= MAX_OFFSET_DEVIATION * raw_values.std()).float().mean() >= MIN_OFFSET_FRACTION
            if unit == current_unit or (is_offset and shifted.result_magnitude <= finder.result_magnitude):
                return unit
    return 1.0


def _raise_unit_above_clamp(encoder: nn.Module, raw: Tensor, unit: float, headroom: float) -> float:
    while 0 < unit < 1 and _reaches_clamp(encoder, raw, headroom / unit):
        unit *= 2
    return unit


def _reaches_clamp(encoder: nn.Module, raw: Tensor, gain: float) -> bool:
    """Return whether a value of the first operand follows a doubling of `raw`, but not one of `gain * raw`."""
    traces = [_trace_inputs(encoder, factor * raw, is_complete=True) for factor in (1, 2, gain, 2 * gain)]
    values = [trace.operand for trace in traces if trace.operand is not None]
    if len(values) < len(traces) or len({item.shape for item in values}) > 1:
        return False
    return bool(((values[0] != values[1]) & (values[2] == values[3]) & values[2].isfinite()).any())


def is_operand_well_scaled(operand: Tensor, inputs: Tensor, row_count: int) -> bool:
    """Return whether the `row_count` rows of `operand`, which derives from `inputs`, are finite and of unit range."""
    if not _is_valid(operand, inputs):
        return False
    rows = _split_rows(operand, row_count).numpy()
    rows = rows[find_usable_readings(rows, is_variable_length=True)]
    return len(rows) > 0 and frames.is_well_scaled(frames.compute_statistics(rows, ()))


class _OperandFoundError(Exception):
    """Ends a forward pass."""


class _OperandFinder(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Tracks by address what each tensor derives from. Integers from a mask, such as lengths, are no tokens.

    If it `is_complete`, no offset or factor counts as a layer, and the pass continues after the first operand.
    """

    def __init__(self, encoder: nn.Module, inputs: Tensor, is_complete: bool) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.operand: Tensor | None = None
        self.divisor: Tensor | None = None  # Of the operand, if it is large.
        self.result_magnitude = 0.0  # The mean of the operator that takes the operand.
        self.is_logarithm = False
        self._is_complete = is_complete
        self._from_trainable = index_tensors(
            [item for item in encoder.parameters() if item.requires_grad and not (is_complete or _is_large(item))]
        )
        self._without_logarithm, self._without_layer = index_tensors(inputs), index_tensors(inputs)
        self._from_parameters = index_tensors(list(encoder.parameters()))
        self._from_inputs, self._from_values = index_tensors(inputs), index_tensors(inputs)

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        tensors = list_read_tensors(func, args)
        addresses = set(map(get_address, tensors))
        operands = [
            tensor
            for tensor in tensors
            if get_address(tensor) in (self._from_inputs if tensor.is_floating_point() else self._from_values)
        ]
        name = func.overloadpacket.__name__.rstrip("_")
        has_parameter = any(item in self._from_parameters and item not in self._from_inputs for item in addresses)
        is_scaling = name in _ARITHMETIC_NAMES and addresses.isdisjoint(self._from_trainable)
        if is_first_layer := bool(operands) and has_parameter and not is_scaling and self.operand is None:
            self.operand = max(operands, key=Tensor.numel).clone()
            if not self._is_complete:
                self.record_logarithm(tensors)
                if name == "div" and get_address(tensors[-1]) not in self._from_inputs:
                    self.divisor = tensors[-1] if _is_large(tensors[-1].abs().min()) else None
                raise _OperandFoundError
        result = func(*args, **(kwargs or {}))
        if is_first_layer:
            self.result_magnitude = float(list_dense_tensors(result)[0].abs().double().nanmean())
        tables = [self._from_parameters, self._from_trainable, self._from_inputs]
        tables += [] if is_first_layer else [self._without_layer]
        for derived in tables if name in _LOGARITHM_NAMES else [*tables, self._without_logarithm]:
            if not addresses.isdisjoint(derived):
                derived |= index_tensors(list_dense_tensors(result))
        if not addresses.isdisjoint(self._from_values):
            self._from_values |= index_tensors(
                [item for item in list_dense_tensors(result) if item.dtype != torch.bool]
            )
        return result

    def record_logarithm(self, tensors: Iterable[Tensor]) -> None:
        """Set `is_logarithm` to whether the inputs reach `tensors` only through a logarithm.

        In a complete pass they must also cross the first layer: a threshold beside it would depend on their unit.
        """
        bypassing = self._without_logarithm | self._without_layer if self._is_complete else self._without_logarithm
        self.is_logarithm = bypassing.keys().isdisjoint(map(get_address, tensors))


def _is_large(parameter: Tensor) -> bool:
    return bool(parameter.detach().abs().sum() >= MIN_CONSTANT_MAGNITUDE * parameter.numel())


def _trace_inputs(encoder: nn.Module, inputs: Tensor, is_complete: bool = False) -> _OperandFinder:
    inputs = inputs.to(torch.float32, copy=True, memory_format=torch.contiguous_format)
    finder = _OperandFinder(encoder, inputs, is_complete)
    try:
        with torch.no_grad(), finder:
            finder.record_logarithm([encoder(inputs)])
    except USER_ERRORS:
        if finder.operand is None:
            finder.operand = torch.full_like(inputs, torch.inf)
    return finder


def _find_first_operand(encoder: nn.Module, inputs: Tensor) -> Tensor | None:
    """Return the first operand: None if there is none, and infinity if the encoder raises before it."""
    if (finder := _trace_inputs(encoder, inputs)).operand is None:
        return None
    return torch.view_as_real(finder.operand.resolve_conj()) if finder.operand.is_complex() else finder.operand


def _has_finite_outputs(encoder: nn.Module, inputs: Tensor) -> bool:
    """Return whether most of the first rows have them. A logarithm may follow a trainable factor."""
    try:
        with torch.no_grad():
            outputs = encoder(copy_tensor(inputs[:_OUTPUT_ROW_COUNT].float()))
        return bool(outputs.isfinite().float().mean() > 0.5)
    except USER_ERRORS:
        return False


def _is_valid(operand: Tensor, inputs: Tensor) -> bool:
    """An operand may keep the padding of `inputs`, but has no larger fraction of values that are not finite."""
    invalid_count, padding_count = int(operand.isfinite().logical_not().sum()), int(inputs.isnan().sum())
    return operand.is_floating_point() and invalid_count <= padding_count * max(operand.numel() / inputs.numel(), 1)


def _measure_scale_error(operand: Tensor) -> float:
    return float(operand.double().square().nanmean().log().abs())


def _split_rows(operand: Tensor, row_count: int) -> Tensor:
    """An operator may see all rows' elements on one axis, or only some of them."""
    return operand.reshape(1 if operand.numel() % row_count else row_count, -1).double()


def _measure_signals(encoder: nn.Module, inputs: Tensor, operand: Tensor) -> Tensor:
    """Return the mean and the median covariance of a column of `operand` with that of slightly changed `inputs`."""
    changes = PERTURBATION_FRACTION * (inputs.roll(1, 0) - inputs).nan_to_num()
    perturbed = _find_first_operand(encoder, inputs + changes)
    if perturbed is None or perturbed.shape != operand.shape:
        perturbed = operand
    first, second = (_split_rows(values, len(inputs)) for values in (operand, perturbed))
    covariances = ((first - first.nanmean(0)) * (second - second.nanmean(0))).nanmean(0)
    return torch.stack([covariances.nanmean(), covariances.nanmedian()]).clamp(min=_MIN_SIGNAL)
