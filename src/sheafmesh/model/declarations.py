"""Probes that refuse an encoder whose definition lacks a declaration that it needs. They never choose one.

Each runs only while its key is absent, and raises a `DeclarationError` that names the line to add.
"""

import math
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from enum import Enum
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._python_dispatch import TorchDispatchMode

from sheafmesh.config.schema import BufferStorage
from sheafmesh.data.module_copy import copy_module
from sheafmesh.data.tensors import get_address, index_tensors, list_dense_tensors, list_read_tensors
from sheafmesh.model.manifest import DeclarationError, get_state_tensors
from sheafmesh.model.seeding import PortableSampling
from sheafmesh.tasks.isolation import USER_ERRORS

# A layer's initial weights suit inputs of unit deviation. The frames of `data/frames.py` allow the same factor.
MAX_SCALE_FACTOR = 16.0
# Readings up to this RMS need no frame, so a smaller offset or divisor suits raw and normalised readings alike.
MAX_UNIT_MAGNITUDE = 4.0
# A factor with this many values along a reading's axes is a window function, whose ends are small in any unit.
MIN_WINDOW_SIZE = 16
# A smaller bound of a clamp guards a division or a root.
MIN_CLAMP_BOUND = 1e-3
# A random matrix's largest singular value exceeds sqrt(rows) + sqrt(columns) + t standard deviations with a
# probability below exp(-t^2 / 2), and in practice far below.
TRAINED_SPECTRUM_MARGIN = 3.0
_POWER_ITERATION_COUNT = 20
_MIN_SAMPLE_SIZE, _MAX_SAMPLE_SIZE = 256, 2**14
_CRITICAL_VALUE = 2.3
_BOUND_TOLERANCE = 0.05
_MAX_UNIFORM_PEAK_RATIO = 1.9
_ARITHMETIC_NAMES = ("add", "sub", "mul", "div")
_LINEAR_NAMES = ("mm", "bmm", "mv", "deg2rad")
_POWER_NAMES = ("sqrt", "rsqrt", "pow", "exp")
_PERIODIC_NAMES = ("sin", "cos", "tan", "polar", "remainder", "fmod")
_UNIT_KEEPING_NAMES = ("add", "sub", "neg", "clone", "nan_to_num", "where", "masked_fill")
_CLAMP_NAMES = ("clamp", "clamp_min", "clamp_max", "hardtanh", "minimum", "maximum")
_COMPARISON_NAMES = ("lt", "le", "gt", "ge", "eq", "ne", "bucketize", "searchsorted")


class Dependence(Enum):
    """What an encoder does to its readings, before any layer, that presumes their unit."""

    LOGARITHM = "takes the logarithm of its readings"
    INTEGERS = "converts its readings to integers"
    THRESHOLD = "compares its readings with a constant"
    CONSTANT = "shifts or scales its readings by a constant"
    SHIFT_OR_DIVISION = "shifts or shrinks normalised readings"
    GAIN = "amplifies normalised readings"
    FAILURE = "fails on normalised readings"
    ANGLE = "takes its readings for angles"
    DIFFERENCE = "subtracts its readings from each other"


def verify_normalization(module: nn.Module, example: Tensor, is_strict: bool = False) -> None:
    """Raise `DeclarationError` if the encoder seems written for readings in a particular unit."""
    if dependences := find_unit_dependences(module, example, is_strict):
        advice = ", and an input_scale that brings them near 1" * (Dependence.LOGARITHM in dependences)
        advice = advice or ", and an input_scale that brings the differences near 1" * (
            Dependence.DIFFERENCE in dependences
        )
        raise DeclarationError(
            f'normalization: the encoder {describe_dependences(dependences)}; declare normalization = "none" if it '
            f'expects raw readings{advice}, or normalization = "auto" if it expects normalised ones, with raw_columns '
            "for any exceptions"
        )


def describe_dependences(dependences: Mapping[Dependence, str]) -> str:
    """Return the predicate of a sentence about the encoder, for a result of `find_unit_dependences`."""
    return " and ".join(kind.value + detail for kind, detail in list(dependences.items())[:2])


def find_unit_dependences(
    module: nn.Module, example: Tensor, is_strict: bool = False, max_layer_count: float = math.inf
) -> dict[Dependence, str]:
    """Return each dependence that normalised readings show, in the order of the operators, with its details.

    Angles and differences count only if `is_strict`. Release 0.5.0 ran such encoders, so a node still starts with one.
    The operators after `max_layer_count` layers that take readings count only if they fail.
    """
    generator, shape = torch.Generator().manual_seed(0), (2, *example.shape[1:])
    # The offsets keep the deviation of a mean over a row, and the noise that of a difference within it.
    offsets = torch.tensor([-0.5, 0.5]).reshape(-1, *[1] * (len(shape) - 1))
    inputs = offsets + 3 * (torch.rand(shape, generator=generator) - 0.5)
    tracker = _UnitTracker(module := copy_module(module), inputs, is_strict, max_layer_count)
    try:
        with torch.no_grad(), torch.random.fork_rng(devices=[]), tracker:
            outputs = module(inputs)
    except USER_ERRORS as error:
        return tracker.dependences | {Dependence.FAILURE: f" ({error})"}
    return tracker.dependences | ({} if outputs.isfinite().all() else {Dependence.FAILURE: " (NaN or infinity)"})


class _UnitTracker(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Follows the readings by address up to the layers, which are the operators with weights, other than arithmetic."""

    def __init__(self, module: nn.Module, inputs: Tensor, is_strict: bool, max_layer_count: float) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.dependences: dict[Dependence, str] = {}
        self._is_strict, self._remaining_layer_count = is_strict, max_layer_count
        self._masks: dict[int, Tensor] = {}  # Results of thresholds. One that only an `if` reads checks the input.
        self._weights, self._readings = index_tensors(list_dense_tensors([*module.parameters()])), index_tensors(inputs)
        self._features: dict[int, Tensor] = {}  # Results of layers, masks and indices, which have no unit.
        self._frozen = index_tensors(list_dense_tensors([p for p in module.parameters() if not p.requires_grad]))
        # The factor by which constants have shrunk each of `_readings`, in its smallest column. A bounded function
        # or another column would hide that from `_check_scale`.
        self._gains = dict.fromkeys(self._readings, 1.0)
        self._unscaled = dict(self._readings)  # Selections, sums and differences of the readings, in their unit.
        self._powers: dict[int, Tensor] = {}  # Functions of `_POWER_NAMES`, which need centring in any unit.

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if not self._remaining_layer_count:
            return func(*args, **(kwargs or {}))
        name, tensors = func.overloadpacket.__name__.rstrip("_"), list_read_tensors(func, args)
        readings, weights, features = (
            [tensor for tensor in tensors if get_address(tensor) in table]
            for table in (self._readings, self._weights, self._features)
        )
        is_layer = bool(readings and weights) and name not in (*_ARITHMETIC_NAMES, *_COMPARISON_NAMES, "cat")
        kind, has_mask = None, any(get_address(tensor) in self._masks for tensor in tensors)
        is_power = name in _POWER_NAMES or any(get_address(tensor) in self._powers for tensor in readings)
        if is_layer:
            self.dependences |= _check_scale(max(readings, key=Tensor.numel))
            self._remaining_layer_count -= 1
        elif readings and not features:
            constants = [item for item in args if not any(item is tensor for tensor in readings)]
            kind = _classify_operator(name, constants, (kwargs or {}).get("dtype"))
            kind = kind or (self._classify_unscaled(name, readings) if self._is_strict else None)
            if _has_large_constant(name, args, readings) and (name in ("mul", "div") or not is_power):
                kind = Dependence.CONSTANT
        results = list_dense_tensors(result := func(*args, **(kwargs or {})))
        gains = [self._gains[get_address(tensor)] for tensor in readings]
        gain = sum(gains) if name == "add" else (max if name == "sub" else min)(gains, default=1.0)
        is_learned = name != "div" and any(get_address(item) not in self._frozen for item in weights)
        if readings and results and not features and not is_learned:
            gain *= _compute_gain(name, args, readings, results[0])
        is_nonlinear = torch.Tag.pointwise in func.tags and name not in _ARITHMETIC_NAMES
        if readings and (is_layer or is_nonlinear) and gain <= 1 / MAX_UNIT_MAGNITUDE:
            self.dependences[Dependence.CONSTANT] = ""
        if has_mask or kind is Dependence.THRESHOLD:
            self._masks |= index_tensors([item for item in results if item.dtype == torch.bool])
            kind = Dependence.THRESHOLD if any(item.dtype != torch.bool for item in results) else None
        if kind:
            self.dependences[kind] = ""
        is_unscaled = all(get_address(tensor) in self._unscaled for tensor in readings) and _keeps_unit(
            func, name, args
        )
        has_unit = readings and not is_layer and not any(item.is_floating_point() for item in features if name != "mul")
        for tensor in results:
            self._readings.pop(address := get_address(tensor), None)
            self._unscaled.pop(address, None)
            if has_unit and (tensor.is_floating_point() or tensor.is_complex()):
                self._readings[address], self._gains[address] = tensor, gain
                self._unscaled |= {address: tensor} if is_unscaled else {}
                self._powers |= {address: tensor} if is_power else {}
            elif readings or features or weights:
                (self._features if readings or features else self._weights)[address] = tensor
        return result

    def _classify_unscaled(self, name: str, readings: list[Tensor]) -> Dependence | None:
        """A factor before a periodic function, as in Fourier features, may have been chosen for normalised readings."""
        addresses = [get_address(tensor) for tensor in (readings[-1:] if name == "polar" else readings)]
        if not all(address in self._unscaled for address in addresses):
            return None
        if name in _PERIODIC_NAMES or (name == "exp" and readings[0].is_complex()):
            return Dependence.ANGLE
        return Dependence.DIFFERENCE if name == "sub" and len(addresses) == 2 and len(set(addresses)) == 1 else None


def _keeps_unit(func: Any, name: str, args: Any) -> bool:
    if name == "mul":
        return any(isinstance(item, complex) and abs(item) == 1 for item in args)
    return name in _UNIT_KEEPING_NAMES or (torch.Tag.pointwise not in func.tags and name not in _LINEAR_NAMES)


def _classify_operator(name: str, constants: list[Any], dtype: torch.dtype | None) -> Dependence | None:
    if name in ("log", "log2", "log10"):
        return Dependence.LOGARITHM
    if name == "_to_copy" and dtype and not (dtype.is_floating_point or dtype.is_complex or dtype == torch.bool):
        return Dependence.INTEGERS
    if name in (*_CLAMP_NAMES, *_COMPARISON_NAMES):
        bounds = [
            torch.as_tensor(item).double().abs().max() for item in constants if isinstance(item, Tensor | float | int)
        ]
        if any(MIN_CLAMP_BOUND * (name in _CLAMP_NAMES) < bound < math.inf for bound in bounds):
            return Dependence.THRESHOLD
    return None


def _get_constant(name: str, args: Any, readings: list[Tensor]) -> Tensor | None:
    """Return the magnitudes of an arithmetic operator's offset or factor, with a row for each value of the readings.

    There are several columns if the operator broadcasts that value, as over the frequencies of Fourier features.
    """
    if name not in (*_ARITHMETIC_NAMES, "rsub") or len(readings) > 1:
        return None
    is_reading_first = args[0] is readings[0]
    values = torch.as_tensor(args[is_reading_first]).to_dense().mul(1.0).abs().double()
    values = values.reciprocal() if name == "div" and is_reading_first else values
    shape = (1,) * values.ndim + readings[0].shape
    axes = [axis for axis in range(-values.ndim, 0) if shape[axis] > 1]
    row_count = math.prod(values.shape[axis] for axis in axes)
    return values.movedim(axes, list(range(len(axes)))).reshape(row_count, -1) if values.numel() else None


def _has_large_constant(name: str, args: Any, readings: list[Tensor]) -> bool:
    if (values := _get_constant(name, args, readings)) is None:
        return False
    limit = MAX_SCALE_FACTOR if name in ("mul", "div") else MAX_UNIT_MAGNITUDE
    return limit < float(values.amin(dim=1).max()) < math.inf


def _compute_gain(name: str, args: Any, readings: list[Tensor], result: Tensor) -> float:
    """Return the factor by which the operator shrinks readings. Only a sum undoes that, as in a weighted mean."""
    if name == "sum":
        return readings[0].numel() / max(result.numel(), 1)
    if name in _LINEAR_NAMES and len(readings) == 1:
        return min(1.0, float(result.abs().mean() / readings[0].abs().mean()))
    if name not in ("mul", "div") or (values := _get_constant(name, args, readings)) is None or not values.any():
        return 1.0
    factors = values.amax(dim=1)[values.any(dim=1)]
    return min(1.0, float(factors.max() if name == "mul" and len(values) >= MIN_WINDOW_SIZE else factors.min()))


def _check_scale(values: Tensor) -> dict[Dependence, str]:
    magnitude, deviation = float(values.abs().square().mean().sqrt()), float(values.std(correction=0))
    if magnitude <= MAX_SCALE_FACTOR and deviation >= 1 / MAX_SCALE_FACTOR:
        return {}
    detail = f" to an RMS of {magnitude:.2g} and a deviation of {deviation:.2g} before a layer"
    if not math.isfinite(magnitude):
        return {Dependence.FAILURE: " (NaN or infinity before a layer)"}
    # Coordinates are often shifted by a large constant, and then amplified.
    row_deviation = float(values.reshape(values.shape or 1).var(dim=0, correction=0).mean().sqrt())
    is_gain = MAX_SCALE_FACTOR < magnitude < MAX_SCALE_FACTOR * row_deviation
    return {Dependence.GAIN if is_gain else Dependence.SHIFT_OR_DIVISION: detail}


def verify_dropout(module: nn.Module, example: Tensor) -> None:
    """Raise `DeclarationError` if the encoder applies dropout in evaluation mode, so that its answers are random."""
    module, tracker = copy_module(module), _DropoutTracker()  # type: ignore[no-untyped-call]
    with suppress(*USER_ERRORS), torch.no_grad(), torch.random.fork_rng(devices=[]), tracker:
        module(example.clone())
    if tracker.has_dropout:
        raise DeclarationError(
            "factory: the encoder applies dropout in evaluation mode, so equal requests would get different answers; "
            "use nn.Dropout, or pass training=self.training, or a dropout_p of 0 unless self.training"
        )


class _DropoutTracker(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """On the CPU, every form of dropout draws its mask with `bernoulli_`."""

    has_dropout = False

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        self.has_dropout |= func.overloadpacket.__name__ == "bernoulli_"
        return func(*args, **(kwargs or {}))


def verify_output_layer(module: nn.Module, example: Tensor) -> None:
    """Raise `DeclarationError` if a weight of zeros keeps the encoder from training."""
    if name := find_zero_weight(module, example)[0]:
        raise DeclarationError(
            f"reinitialized_weights: {name} is zero, so all embeddings are equal and have no gradient; "
            f'declare reinitialized_weights = ["{name}"], or give it other initial values'
        )


@torch.no_grad()
def find_zero_weight(module: nn.Module, inputs: Tensor) -> tuple[str | None, tuple[str, ...]]:
    """Return the last weight of zeros that makes all embeddings equal, and the later ones that were tried before."""
    weights = [(name, item) for name, item in module.named_parameters() if item.ndim > 1 or not name.endswith("bias")]
    tried_names = list[str]()
    for name, weight in reversed(weights):
        if not weight.requires_grad or not weight.numel() or weight.any():
            continue
        with torch.random.fork_rng(devices=[]):
            old_outputs = copy_module(module)(inputs.clone())
            if not old_outputs[0].equal(old_outputs[1]):
                break
            changed = copy_module(module)
            dict(changed.named_parameters())[name].data = draw_initial_weight(weight)
            outputs = changed(inputs.clone())
        # The probe's rows are equal for an encoder that rounds them to tokens.
        if not outputs[0].equal(outputs[1]) or (outputs.any() and not old_outputs.any()):
            return name, tuple(tried_names)
        tried_names.append(name)
    return None, tuple(tried_names)


def draw_initial_weight(weight: Tensor) -> Tensor:
    """Return PyTorch's default values for a matrix like `weight`, or ones for a vector of factors."""
    with PortableSampling():  # type: ignore[no-untyped-call]
        values = torch.ones_like(weight)
        return nn.init.kaiming_uniform_(values, math.sqrt(5)) if weight.ndim > 1 else values


def verify_new_layers(module: nn.Module, initial_module: nn.Module) -> None:
    """Raise `DeclarationError` if a trainable layer has been trained before. `initial_module` has no weights file."""
    names = [
        name
        for (name, layer), initial_layer in zip(module.named_modules(), initial_module.modules(), strict=False)
        for parameter, initial in zip(layer.parameters(False), initial_layer.parameters(False), strict=False)
        if parameter.requires_grad
        if has_trained_statistics(layer)
        or has_trained_spectrum(parameter)
        or (parameter.ndim > 1 and has_other_distribution(parameter, sample_values(initial)))
    ]
    if names:
        raise DeclarationError(
            f"pretrained_modules: the weights of {list(dict.fromkeys(names))!r:.200} are not random; "
            "declare pretrained_modules with the names of the pretrained submodules, or pretrained_modules = []"
        )


def sample_values(tensor: Tensor) -> Tensor:
    """Return a sorted sample of the values of `tensor`."""
    return tensor.detach().real.flatten()[:: tensor.numel() // _MAX_SAMPLE_SIZE + 1].float().sort().values


def has_other_distribution(tensor: Tensor, expected: Tensor) -> bool:
    """Apply the Kolmogorov-Smirnov test. A uniform initialisation also has bounds, which any training crosses."""
    values = sample_values(tensor)
    if len(values) < _MIN_SAMPLE_SIZE:
        return False
    rank_differences = torch.searchsorted(values, values) - torch.searchsorted(expected, values)
    bound = float(expected.abs().max())
    is_uniform = bound < _MAX_UNIFORM_PEAK_RATIO * float(expected.std())
    exceeds_bound = is_uniform and float(values.abs().max()) > (1 + _BOUND_TOLERANCE) * bound
    return exceeds_bound or int(rank_differences.abs().max()) > _CRITICAL_VALUE * math.sqrt(2 * len(values))


def has_trained_statistics(layer: nn.Module) -> bool:
    """Return whether `layer` is a normalisation layer whose running variances have been estimated."""
    variances = getattr(layer, "running_var", None)
    return isinstance(variances, Tensor) and bool((variances != 1).any())


def has_trained_spectrum(tensor: Tensor) -> bool:
    """Return whether `tensor` is a matrix whose largest singular value is beyond that of independent random values."""
    if tensor.ndim < 2 or not tensor.numel():
        return False
    matrix = tensor.detach().real.flatten(1).float()
    matrix = matrix - matrix.mean()
    vector = matrix[matrix.norm(dim=1).argmax()]
    for _ in range(_POWER_ITERATION_COUNT):
        vector = nn.functional.normalize(matrix @ vector @ matrix, dim=0, eps=1e-30)
    limit = sum(map(math.sqrt, matrix.shape)) + TRAINED_SPECTRUM_MARGIN
    return float((matrix @ vector).norm()) > limit * float(matrix.square().mean().sqrt())


@torch.no_grad()
def find_undeclared_state(
    create_trained_copy: Callable[[], nn.Module],
    buffers: Mapping[str, BufferStorage],
    declared_names: Collection[str],
    example: Tensor,
) -> list[str]:
    """Return the constants that training passes change, and the undeclared caches if they change the outputs."""
    names = [name for name, storage in buffers.items() if storage in ("constant", "cache")]
    if not names:
        return []
    trained = create_trained_copy()
    initial = {name: tensor.detach().clone() for name, tensor in get_state_tensors(trained).items()}
    for item in trained.parameters():  # An average of the trainable parameters changes only once they do.
        item.data = 1.02 * item.data.to_dense() + 0.02 if item.requires_grad else item.data.clone()
    with torch.random.fork_rng(devices=[]), suppress(*USER_ERRORS):  # A module may refuse these values.
        for batch in (example, torch.cat([example, example / 2]), 1000 * (example - 0.5)):
            trained(batch.clone())
    state = get_state_tensors(trained)
    changed_names = [name for name in names if has_changed(state.get(name), initial[name])]
    cache_names = [name for name in changed_names if buffers[name] == "cache" and name not in declared_names]
    with torch.random.fork_rng(devices=[]):
        is_cache_state = bool(cache_names) and _affects_outputs(trained, {n: initial[n] for n in cache_names}, example)
    return [name for name in changed_names if buffers[name] == "constant" or (is_cache_state and name in cache_names)]


def _affects_outputs(module: nn.Module, replacements: Mapping[str, Tensor], example: Tensor) -> bool:
    module.eval()
    outputs = module(example.clone()).clone()
    for name, tensor in get_state_tensors(module).items():
        if name in replacements and tensor.shape == replacements[name].shape:
            tensor.data = replacements[name]
    return has_changed(module(example.clone()), outputs)


def has_changed(tensor: Tensor | None, expected: Tensor) -> bool:
    """Return whether the two differ by more than the rounding errors of merging and separating a low-rank update."""
    if tensor is None or (tensor.shape, tensor.dtype) != (expected.shape, expected.dtype):
        return True
    tensor, expected = tensor.to_dense(), expected.to_dense()
    return not tensor.equal(expected) and not tensor.allclose(expected, 1e-5, 1e-6, equal_nan=True)


def describe_undeclared_state(names: Collection[str]) -> str:
    """Return the message for the buffers or frozen parameters `names`, which training has changed."""
    table = ", ".join(f'"{name}" = "shared"' for name in names)
    return (
        f"buffers: training changes {', '.join(names)}; declare "
        f'buffers = {{ {table} }}, or "reset" to discard the changes, or "cache" if they never affect the outputs'
    )
