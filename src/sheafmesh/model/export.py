"""Writes a node's model as a `torch.export` program, which loads without this package or the encoders' source."""

import builtins
import io
import math
import re
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence, Sized
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import torch
from torch import Tensor, nn
from torch.fx.experimental import _config as symbolic_shape_config
from torch.fx.experimental.symbolic_shapes import statically_known_true
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.data.readings import EXAMPLE_LENGTH, create_example_readings
from sheafmesh.data.stage import InputStage
from sheafmesh.model.branches import trace_branches
from sheafmesh.model.network import NodeModel, copy_encoder
from sheafmesh.model.packing import replace_packed_sequences
from sheafmesh.model.prototype import DEFAULT_EXAMPLE_LENGTH
from sheafmesh.model.state import ModelState
from sheafmesh.model.unlabelled_outputs import find_unlabelled_outputs
from sheafmesh.storage.files import write_output_file
from sheafmesh.tasks.beam.forecast import BeamForecastTask
from sheafmesh.tasks.beam.layout import POWERS_OUTPUT_NAME
from sheafmesh.tasks.guard import GuardedTask
from sheafmesh.tasks.isolation import USER_ERRORS

_POOLING_REDUCTIONS: dict[str, Callable[..., Tensor]] = {"max_pool1d": torch.amax, "avg_pool1d": torch.mean}
# On a derived length, such as that after a pooling, or on its product with a fixed size.
_STRIDE_GUARD = re.compile(r"max\(1, .*\) != 1|\((\d+)\*\(.*\)\) != \1")


class TracedModel(NamedTuple):
    """A program, and the readings with which it was traced. `shapes` has those of one reading, in the inputs' order."""

    program: torch.export.ExportedProgram
    example: dict[str, Tensor]
    shapes: dict[str, tuple[int, ...]]


def export_model(config: NodeConfig, model: ModelState, output_path: Path) -> None:
    """Write `model` for `torch.export.load(output_path).module()({sensor: readings, ...})`, at any row count.

    Raise `ValueError`, and write nothing, if the model has no head or an encoder cannot be traced.
    """
    content = io.BytesIO()
    torch.export.save(trace_model(config, model).program, content)
    write_output_file(output_path, content.getvalue())


def build_module(config: NodeConfig, model: ModelState) -> NodeModel:
    """Return the module whose outputs an exported file must have. Raise `ValueError` if the model has no head."""
    config = model.config or config
    if not any(task in model.private for task in config.tasks):
        raise ValueError(f"the model has no head for {' or '.join(config.tasks)}; it needs labelled samples")
    encoders = {sensor: copy_encoder(config, sensor, model.get_weights(sensor)) for sensor in config.sensors}
    module = _ExportedModel(config, encoders, model.private, config.tasks, model.members)
    module.unlabelled_outputs = {task: find_unlabelled_outputs(model.private, task) for task in module.tasks}
    return module.eval().requires_grad_(False)


def trace_model(config: NodeConfig, model: ModelState, dtypes: Mapping[str, torch.dtype] | None = None) -> TracedModel:
    """Trace `model` with readings of `dtypes`, by default float64. Raise `ValueError` if that is not possible."""
    # A retained or pinned model ignores the sensors that the node has gained since.
    shapes = {sensor: config.get_input_shape(sensor) for sensor in config.sensors}
    module, config = build_module(config, model), model.config or config
    _wrap_script_modules(module)
    _convert_sparse_attributes(module)
    dynamic_axes = {
        sensor: dict.fromkeys(range(1 + (shapes[sensor][0] == VARIABLE_LENGTH)), torch.export.Dim.DYNAMIC)
        for sensor in shapes
    }
    try:
        example = _create_example(config, module, shapes)
        example |= {sensor: example[sensor].to(dtype) for sensor, dtype in (dtypes or {}).items()}
        probes = [(example, module(example))]
        with suppress(*USER_ERRORS):  # A module may refuse random values as implausible.
            inputs = example | {
                name: draw_readings(example[name].shape, stage).to(example[name].dtype)
                for name, stage in zip(module.sensors, module.stages, strict=True)
            }
            probes.append((inputs, module(inputs)))
        # An encoder that samples at random has no outputs to compare with.
        probes = [
            (probe, outputs)
            for probe, outputs in probes
            if all(values.nan_to_num().equal(outputs[task].nan_to_num()) for task, values in module(probe).items())
        ]
        _wrap_user_calls(module)

        def trace_module(replaces_types: bool) -> torch.export.ExportedProgram:
            with _keep_sizes_symbolic(module, replaces_types), _TraceableCalls():
                traced = torch.export.export(module, (example,), dynamic_shapes=(dynamic_axes,))
            for probe, expected in (*probes, *probes[:1]):  # A path that is not taken may write to a buffer.
                torch.testing.assert_close(traced.module()(probe), expected, rtol=1e-3, atol=1e-3, equal_nan=True)
            return traced

        # A replacement is not its type in every use. But without one, a variable length may silently get a guard.
        is_variable = any(module.variable_length_flags)
        try:
            program = trace_module(replaces_types=is_variable)
        except USER_ERRORS:
            program = trace_module(replaces_types=not is_variable)
    except USER_ERRORS as error:  # An encoder is the user's code.
        raise ValueError(f"torch.export cannot trace the encoders of {', '.join(config.sensors)}: {error}") from error
    _remove_dtype_assertions(program)
    if _needs_symbolic_lengths(module):
        _remove_size_one_guards(program, shapes)
        _check_variable_lengths(program, shapes, example)
    return TracedModel(program, example, shapes)


def _create_example(config: NodeConfig, module: nn.Module, shapes: Mapping[str, Sequence[int]]) -> dict[str, Tensor]:
    """Return two rows that `module` accepts. The call also applies the weight constraints of its `forward`."""

    def get_declared_length(sensor: str) -> int | None:
        definitions = config.adapters.get(sensor), config.fleet.encoders.get(sensor)
        return next((item.example_length for item in definitions if item and item.example_length), None)

    def run_example(length: int) -> dict[str, Tensor]:
        arrays = {
            sensor: create_example_readings(shape, 2, get_declared_length(sensor) or length)
            for sensor, shape in shapes.items()
        }
        module(example := {sensor: torch.from_numpy(array).double() for sensor, array in arrays.items()})
        return example

    try:
        return run_example(EXAMPLE_LENGTH)
    except USER_ERRORS:  # Every encoder was verified with this length, and every adapter with the other.
        return run_example(DEFAULT_EXAMPLE_LENGTH)


def _check_variable_lengths(
    program: torch.export.ExportedProgram, shapes: Mapping[str, Sequence[int]], example: dict[str, Tensor]
) -> None:
    """Raise `ValueError` if the guards of `program` tie a variable length to that of `example`."""
    for sensor, shape in shapes.items():
        length = example[sensor].shape[1]
        others = (example | {sensor: torch.empty(2, size, *shape[1:])} for size in (length - 1, length + 1, 2 * length))
        if shape[0] == VARIABLE_LENGTH and not any(
            all(evaluate_guard(code, inputs) for code in program._guards_code) for inputs in others
        ):
            raise ValueError(f"the exported encoder of {sensor} would accept only readings of length {length}")


def evaluate_guard(code: str, inputs: Mapping[str, Tensor]) -> bool:
    """Return whether the sizes of `inputs` satisfy one of a program's `_guards_code`."""
    return bool(eval(code, {"L": {"inputs": inputs}, "math": math, "torch": torch}))


def draw_readings(shape: Sequence[int], stage: Any) -> Tensor:
    """Return random float64 readings, within the frame of `stage` if that applies to them directly."""
    values = torch.randn(shape, dtype=torch.float64, generator=torch.Generator().manual_seed(0))
    if stage is None or stage.state is None or stage.adapter is not None:
        return values
    return values.mul(stage.state[2]).add(stage.state[0])


class _ExportedModel(NodeModel):
    """Adds what `convert_readings` does to a request's readings of variable length, and the server to its outputs."""

    unlabelled_outputs: Mapping[str, list[bool]]

    def forward(self, inputs: dict[str, Tensor]) -> dict[str, Tensor]:  # type: ignore[override]
        flags = zip(self.sensors, self.variable_length_flags, strict=True)
        # ONNX cannot test an integer for NaN.
        inputs = {name: values if values.is_floating_point() else values.double() for name, values in inputs.items()}
        outputs = super().forward(
            {name: _mark_missing_points(inputs[name]) if flag else inputs[name] for name, flag in flags}
        )
        tensors: list[Tensor] = []
        for name, task in self.tasks.items():
            values, mask = outputs[name], self.unlabelled_outputs[name]
            values = values.masked_fill(torch.tensor(mask), torch.nan) if mask else values
            if isinstance(task, BeamForecastTask):
                tensors += torch.unflatten(values, 1, (-1, *task.layout.row_shape)).unbind(1)
            else:
                tensors.append(values)
        return dict(zip(list_output_names(self), tensors, strict=True))


def list_output_names(module: NodeModel) -> list[str]:
    """Return the names of an exported model's outputs: each task's, and `TASK:powers_db` if it predicts powers."""
    names = []
    for name, task in module.tasks.items():
        has_powers = isinstance(task, BeamForecastTask) and task.predicts_powers
        names += [name, f"{name}:{POWERS_OUTPUT_NAME}"] if has_powers else [name]
    return names


def _mark_missing_points(readings: Tensor) -> Tensor:
    """Fill each point that has a NaN with NaN, and give readings of length 0 one such point."""
    point_axes = list(range(2, readings.ndim))
    widths = [*[0, 0] * len(point_axes), 0, torch.sym_max(1 - readings.shape[1], 0)]  # type: ignore[no-untyped-call]
    points = nn.functional.pad(readings.double(), widths, value=torch.nan)
    return points.masked_fill(points.isnan().any(point_axes, keepdim=True), torch.nan) if point_axes else points


class _TraceableCalls(TorchFunctionMode):
    """Ignores writes to a parameter's `data`, and replaces the calls that would fix a variable size."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(func, "__self__", None) is Tensor.data and isinstance(args[0], nn.Parameter):
            return args[0].detach().clone() if func.__name__ == "__get__" else None
        if func is torch.sparse.mm:  # Its matrix has been made dense.
            return torch.mm(*args)
        reduce_axis = _POOLING_REDUCTIONS.get(getattr(func, "__name__", ""))
        if reduce_axis and (values := _find_globally_pooled(*args, **(kwargs or {}))) is not None:
            return reduce_axis(values, -1, keepdim=True)
        return _SYMBOLIC_REPLACEMENTS.get(getattr(func, "__name__", ""), func)(*args, **(kwargs or {}))


def _find_globally_pooled(
    input: Tensor, kernel_size: Any, stride: Any = None, padding: Any = 0, *_: Any, **__: Any
) -> Tensor | None:
    """Return the `input` of a pooling whose one window is its variable length."""
    size, padding = (item[0] if isinstance(item, Sequence) else item for item in (kernel_size, padding))
    is_global = isinstance(size, torch.SymInt) and statically_known_true(size == input.shape[-1])
    return input if is_global and not padding else None


def _pool_maxima(input: Tensor, *sizes: Any, **options: Any) -> Tensor:
    """`max_pool1d` fixes the length of a traced input, and `max_pool2d` does not."""
    defaults = {"kernel_size": 1, "stride": 1, "padding": 0, "dilation": 1}
    options |= dict(zip([*defaults, "ceil_mode"], sizes, strict=False))
    for name, default in defaults.items():
        if size := options.get(name):
            options[name] = (default, size[0] if isinstance(size, Sequence) else size)
    maxima: Tensor = nn.functional.max_pool2d(input.unsqueeze(-2), **options)
    return maxima.squeeze(-2)


def _compute_distances(x1: Tensor, x2: Tensor, p: float = 2.0, compute_mode: str = "") -> Tensor:
    """By default, `cdist` selects its algorithm by the number of rows."""
    distances: Tensor = torch.cdist(x1, x2, p, "donot_use_mm_for_euclid_dist")
    return distances


_SYMBOLIC_REPLACEMENTS: dict[str, Callable[..., Tensor]] = {"max_pool1d": _pool_maxima, "cdist": _compute_distances}


class _ScriptCall(nn.Module):
    """Calls a TorchScript module that is no submodule, so that tracing records its operators and constant weights."""

    def __init__(self, module: nn.Module) -> None:
        super().__init__()
        self.forward = module.__call__


def _wrap_script_modules(module: nn.Module) -> None:
    for name, child in module.named_children():
        if isinstance(child, torch.jit.ScriptModule):
            setattr(module, name, _ScriptCall(child))
        else:
            _wrap_script_modules(child)


def _convert_sparse_attributes(module: nn.Module) -> None:
    """Make them dense, like the sparse buffers. A program's constants need a storage."""
    for layer in module.modules():
        for name, value in list(vars(layer).items()):
            if isinstance(value, Tensor) and value.layout != torch.strided:
                setattr(layer, name, value.to_dense())


def _wrap_user_calls(module: nn.Module) -> None:
    for layer in module.modules():
        for layer_type, name in ((NodeModel, "_run_encoders"), (InputStage, "adapt_readings")):
            if isinstance(layer, layer_type):
                setattr(layer, name, partial(trace_branches, getattr(layer, name)))


class _NumberType(type):
    """The type of a replacement for its base, `int` or `float`, that leaves a size or a tensor's value symbolic."""

    def __call__(cls, *arguments: Any, **keywords: Any) -> Any:
        value, (base,) = next(iter(arguments), None), cls.__bases__
        if isinstance(value, Tensor):
            return value.to(torch.int64 if base is int else torch.float64).item()
        if isinstance(value, torch.SymInt | torch.SymFloat):
            return (torch.sym_int if base is int else torch.sym_float)(value)  # type: ignore[no-untyped-call]
        return base(*arguments, **keywords)

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        """PyTorch takes only the base itself as a dtype."""
        args, kwargs = tree_map_only(_NumberType, lambda item: item.__base__, (args, kwargs or {}))
        return func(*args, **kwargs)

    def __instancecheck__(cls, value: object) -> bool:
        return isinstance(value, int | torch.SymInt if cls.__base__ is int else float | torch.SymFloat)

    def __eq__(cls, other: object) -> bool:
        return other is cls.__base__ or other is cls

    def __hash__(cls) -> int:
        return hash(cls.__base__)


def _needs_symbolic_lengths(module: NodeModel) -> bool:
    """Return whether a length is variable, and PyTorch has the private settings that keep it so."""
    return any(module.variable_length_flags) and torch.__version__ >= "2.13"


@contextmanager
def _keep_sizes_symbolic(module: NodeModel, replaces_types: bool) -> Iterator[None]:
    """Without this, `len`, `int`, `float`, a recurrent layer or a slice ties the program to the example."""

    def get_length(value: Sized) -> int:
        return value.shape[0] if isinstance(value, Tensor) else builtins.len(value)

    library_names = {"torch", *sys.stdlib_module_names}
    with ExitStack() as stack:
        task_types = [task.task_type for task in module.tasks.values() if isinstance(task, GuardedTask)]
        names = {base.__module__ for item in (*map(type, module.modules()), *task_types) for base in item.__mro__}
        names = {name for name in names & sys.modules.keys() if name.partition(".")[0] not in library_names}
        for name in names:
            stack.enter_context(mock.patch.object(sys.modules[name], "len", get_length, create=True))
            if replaces_types and not name.startswith("sheafmesh."):
                for item in (_NumberType(base.__name__, (base,), {}) for base in (int, float)):
                    stack.enter_context(mock.patch.object(sys.modules[name], item.__name__, item, create=True))
        stack.enter_context(replace_packed_sequences(module, names))
        if _needs_symbolic_lengths(module):
            from torch.export import _patches

            # The registrations do not clear the kernels that an earlier export in this process has cached.
            for operator in (torch.ops.aten.gru.input, torch.ops.aten.lstm.input):
                operator._dispatch_cache.clear()
                stack.callback(operator._dispatch_cache.clear)
            stack.enter_context(_patches.register_gru_while_loop_decomposition())
            stack.enter_context(_patches.register_lstm_while_loop_decomposition())
            stack.enter_context(symbolic_shape_config.patch(backed_size_oblivious=True))  # type: ignore[attr-defined]
        yield


def _remove_size_one_guards(program: torch.export.ExportedProgram, shapes: Mapping[str, Sequence[int]]) -> None:
    """They only select a memory layout or a broadcast. PyTorch omits them unless `backed_size_oblivious` is set."""

    def is_satisfied(guard: str, size: int) -> bool:
        inputs = {
            name: torch.empty(size, *(size if item < 0 else item for item in shape)) for name, shape in shapes.items()
        }
        return evaluate_guard(guard, inputs)

    guards = (code for code in program._guards_code if not _STRIDE_GUARD.fullmatch(code))
    program._guards_code = [code for code in guards if is_satisfied(code, 1) or not is_satisfied(code, 2)]


def _remove_dtype_assertions(program: torch.export.ExportedProgram) -> None:
    """Tracing asserts the example's dtype before each cast, but the input stages take readings of any real dtype."""
    graph = program.graph_module.graph
    for node in graph.find_nodes(op="call_function", target=torch.ops.aten._assert_tensor_metadata.default):
        graph.erase_node(node)
    program.graph_module.recompile()
