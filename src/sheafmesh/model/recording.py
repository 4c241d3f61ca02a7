"""Records the ATen operators of one forward pass as steps that repeat it for other inputs and weights, without PyTorch.

The buffers are the tensors of the recorded pass, so a view costs nothing. An operator that depends on the weights alone
runs once for each model, and may use PyTorch. journal/serving.md has the alternatives.

Invariant: a run reads only its inputs, the weights, constants, and what it has written itself. A pass is refused if it
writes to the weights, or to a storage whose earlier values a step needs and no step of the same run restores.
`pass_audit.py` refuses one whose constants may differ in another pass.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import torch
from torch import Tag, Tensor
from torch.utils._python_dispatch import TorchDispatchMode

from sheafmesh.data.tensors import get_address, index_tensors, list_dense_tensors, list_tensors
from sheafmesh.executor.kernels import KERNEL_BUILDERS, build_copy
from sheafmesh.executor.native import Array, Call, PanelCache, Step, bind_instructions, encode_steps
from sheafmesh.executor.operators import NUMPY_OPERATORS, Operation
from sheafmesh.executor.program import Recording
from sheafmesh.model.pass_audit import PassAudit
from sheafmesh.storage.types import Readings

_VALUE_DEPENDENT_TAGS = frozenset({Tag.data_dependent_output, Tag.dynamic_output_shape})
# An operator of these kinds is a pure function of its arguments. Any other may keep state or branch on values.
_PURE_TAGS = frozenset({Tag.core, Tag.pointwise, Tag.reduction})
_OTHER_PURE_OPERATORS = frozenset({"_unsafe_view", "_weight_norm_interface", "unsafe_split"})
# Their results depend only on the shapes of their tensors.
_CONSTANT_OPERATORS = frozenset(
    {"zero", *(name.format(value) for name in ("{}_like", "new_{}") for value in ("empty", "full", "ones", "zeros"))}
)
# The recorded result already has these properties.
_RESULT_OPTIONS = frozenset({"dtype", "layout", "device", "pin_memory", "non_blocking", "memory_format", "out"})
# It has the tag of a random operator for its dropout, which it refuses on the CPU.
_ATTENTION_OPERATOR = "_scaled_dot_product_flash_attention_for_cpu"


class WeightStore:
    """Copies of a module's tensors, and the values that its programs derive from them."""

    def __init__(self, tensors: list[Tensor]) -> None:
        self.copies = [tensor.detach().clone(memory_format=torch.contiguous_format) for tensor in tensors]
        self.panel_cache: PanelCache = {}
        self.update_calls: list[Call] = []

    def load_tensors(self, tensors: list[Tensor]) -> None:
        """Give all programs other weights of the same shapes."""
        for target, tensor in zip(self.copies, tensors, strict=True):
            target.copy_(tensor.detach())
        for call in self.update_calls:
            call()


def record_pass(
    function: Callable[[dict[str, Tensor]], Sequence[Tensor]],
    examples: Mapping[str, Readings],
    tensors: list[Tensor],
    store: WeightStore,
    audit: PassAudit | None = None,
) -> Recording:
    """Record `function` for inputs in the formats of `examples`, or raise `ValueError` if it cannot be repeated.

    Each result of `function` has one row for each row of the inputs. The steps read `store` in place of `tensors`.
    """
    arrays = {name: readings.copy() for name, readings in examples.items()}
    inputs = {name: torch.from_numpy(readings) for name, readings in arrays.items()}
    audit = audit or PassAudit()
    recorder = _Recorder(list(inputs.values()), dict(zip(map(id, tensors), store.copies, strict=True)), audit)
    with torch.no_grad(), recorder, audit.observe_pass():
        outputs = function(inputs)
    steps, packing = encode_steps(recorder.input_steps, store.panel_cache)
    weight_steps, weight_packing = encode_steps(recorder.weight_steps, {})
    for call in bind_instructions(packing):
        call()
    store.update_calls += bind_instructions([*weight_packing, *weight_steps, *packing])
    return Recording(arrays, [values.numpy() for values in outputs], steps)


class _Recorder(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Tracks by address which storages depend on the inputs, and which on the weights alone. It keeps those alive."""

    def __init__(self, inputs: list[Tensor], weights_by_id: dict[int, Tensor], audit: PassAudit) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.input_steps: list[Any] = []
        self.weight_steps: list[Step | Call] = []
        self._audit = audit
        self._weights_by_id = audit.weights_by_id = weights_by_id
        self._input_dependent = audit.input_dependent = index_tensors(inputs)
        self._weight_dependent = audit.weight_dependent = index_tensors(list(weights_by_id.values()))
        self._temporary_addresses = set(self._input_dependent)
        self._weight_addresses = set(self._weight_dependent)
        self._read_by_input_steps: dict[int, Tensor] = {}
        self._read_by_weight_steps: dict[int, Tensor] = {}

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # Skipping it imports it, which takes 2 s and 70 MiB.

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        args, kwargs = _map_tensors(lambda tensor: self._weights_by_id.get(id(tensor), tensor), [args, kwargs or {}])
        try:
            result = self._record_operator(func, args, kwargs)
        except ValueError as error:
            self._audit.refuse_pass(str(error))
        if _get_name(func) == "lift_fresh" or not any(item.alias_info for item in func._schema.returns):
            with torch._C.DisableTorchFunction():  # `torch.from_numpy` leaves the audit active.
                self._temporary_addresses.update(map(get_address, list_dense_tensors(result)))
        return result

    def _record_operator(self, func: Any, args: Any, kwargs: Any) -> Any:
        if Tag.nondeterministic_seeded in func.tags and _get_name(func) != _ATTENTION_OPERATOR:
            raise ValueError(f"{func} draws random numbers, so it is not known to be a pure function")
        if func.is_view:
            return func(*args, **kwargs)
        arguments, written = index_tensors([args, list(kwargs.values())]), _index_written_tensors(func, args, kwargs)
        if not self._weight_addresses.isdisjoint(written):
            raise ValueError(f"{func} writes to a tensor of the module")
        if Tag.inplace_view in func.tags and "resize" not in func.__name__ and "set_" not in func.__name__:
            return func(*args, **kwargs)
        if not self._temporary_addresses >= written.keys() - {0}:  # An empty storage has the address 0.
            raise ValueError(f"{func} writes to a tensor that outlives the pass")
        if not arguments.keys().isdisjoint(self._input_dependent):
            variables, steps, read = self._input_dependent, self.input_steps, self._read_by_input_steps
        elif not arguments.keys().isdisjoint(self._weight_dependent):
            variables, steps, read = self._weight_dependent, self.weight_steps, self._read_by_weight_steps
        else:
            self._verify_writes(func, written.keys())
            return func(*args, **kwargs)
        _verify_operator(func)
        self._verify_writes(func, written.keys() - variables.keys())
        for address in written.keys() - variables.keys():
            values = torch.empty(0, dtype=written[address].dtype).set_(written[address].untyped_storage()).numpy()
            steps += build_copy(values, initial_values := values.copy())
            if address in self._weight_dependent:
                self.weight_steps += build_copy(initial_values, values)
        if steps is self.weight_steps:
            self._verify_writes(func, written.keys())
        result = func(*args, **kwargs)
        if not (results := index_tensors(result)).keys() <= arguments.keys() or written:
            variables |= results | written
            read |= arguments
            steps += _build_steps(func, args, kwargs, result, variables, steps is self.weight_steps)
        return result

    def _verify_writes(self, operator: Any, addresses: Iterable[int]) -> None:
        """Refuse a write to `addresses` if an earlier step would read the new values when it is repeated."""
        for address in addresses:
            is_constant = address not in self._weight_dependent
            if address in self._read_by_input_steps or (is_constant and address in self._read_by_weight_steps):
                raise ValueError(f"{operator} overwrites values that an earlier operator has read")


def _verify_operator(operator: Any) -> None:
    if not _VALUE_DEPENDENT_TAGS.isdisjoint(operator.tags):
        raise ValueError(f"the result of {operator} may select a code path or a shape by the inputs' values")
    is_listed = _get_name(operator) in {
        *KERNEL_BUILDERS,
        *NUMPY_OPERATORS,
        *_CONSTANT_OPERATORS,
        *_OTHER_PURE_OPERATORS,
    }
    if operator.namespace != "aten" or (_PURE_TAGS.isdisjoint(operator.tags) and not is_listed):
        raise ValueError(f"{operator} is not known to be a pure function of its arguments")


def _get_name(operator: Any) -> str:
    """Return the name without the overload, and without the underscore of an in-place form."""
    return str(operator.overloadpacket.__name__.removesuffix("_"))


def _index_written_tensors(operator: Any, args: Any, kwargs: Any) -> dict[int, Tensor]:
    parameters = operator._schema.arguments
    values = dict(zip((item.name for item in parameters), args, strict=False)) | kwargs
    return index_tensors([values.get(item.name) for item in parameters if item.alias_info and item.alias_info.is_write])


def _build_steps(
    operator: Any, args: Any, kwargs: Any, result: Any, variables: Mapping[int, Tensor], may_use_pytorch: bool
) -> Sequence[Step | Call]:
    def convert_tensor(tensor: Tensor) -> Array:
        array: Array = tensor.detach().numpy()
        if get_address(tensor) not in variables:
            array.flags.writeable = False
        return array

    if builder := KERNEL_BUILDERS.get(name := _get_name(operator)):
        with suppress(TypeError):  # The overload has other arguments than the builder, or other dtypes.
            if steps := builder(*_map_tensors(convert_tensor, [result, *args]), **kwargs):
                return steps
    if not may_use_pytorch:
        if name in _CONSTANT_OPERATORS:
            name, args, kwargs = "clone", [result.clone()], {}
        if name not in NUMPY_OPERATORS:
            raise ValueError(f"{operator} has no implementation without PyTorch")
        options = {key: value for key, value in kwargs.items() if key not in _RESULT_OPTIONS}
        return [Operation(name, *_map_tensors(convert_tensor, [list(list_tensors(result)), args, options]))]
    args, kwargs, result = _map_tensors(Tensor.detach, [args, kwargs, result])
    return [partial(_run_operator, partial(operator, *args, **kwargs), list(list_tensors(result)))]


def _run_operator(operator: Callable[[], Any], targets: list[Tensor]) -> None:
    for target, values in zip(targets, list_tensors(operator()), strict=True):
        target.copy_(values)


def _map_tensors(function: Callable[[Tensor], Any], value: Any) -> Any:
    if isinstance(value, Tensor):
        return function(value)
    if isinstance(value, (list, tuple)):
        return [item if type(item) is int else _map_tensors(function, item) for item in value]
    return {name: _map_tensors(function, item) for name, item in value.items()} if isinstance(value, dict) else value
