"""Records the ATen operators of one forward pass as steps that repeat it for other inputs and weights, without PyTorch.

The buffers are the tensors of the recorded pass, so a view costs nothing. An operator that depends on the weights alone
runs once for each model, and may use PyTorch. journal/serving.md has the alternatives.

Invariant: a run reads only its inputs, the weights, constants, and what it has written itself. A pass is refused if it
writes to the weights, or to a storage whose earlier values a step needs and no step of the same run restores.
`pass_audit.py` refuses one whose constants may differ in another pass.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache, partial
from typing import Any

import torch
from torch import Tag, Tensor
from torch.utils._python_dispatch import TorchDispatchMode

from sheafmesh.data.tensors import get_address, index_tensors, list_dense_tensors
from sheafmesh.executor.kernels import KERNEL_BUILDERS, build_copy
from sheafmesh.executor.native import Call, PanelCache, Step, bind_instructions, encode_steps
from sheafmesh.executor.operators import NUMPY_OPERATORS
from sheafmesh.executor.program import Recording
from sheafmesh.model.pass_audit import PassAudit
from sheafmesh.model.translation import (
    ATTENTION_OPERATOR,
    CONSTANT_OPERATORS,
    FIRST_RESULT_OPERATORS,
    build_steps,
    get_operator_name,
    map_tensors,
)
from sheafmesh.storage.types import Readings

_VALUE_DEPENDENT_TAGS = frozenset({Tag.data_dependent_output, Tag.dynamic_output_shape})
# An operator of these kinds is a pure function of its arguments. Any other may keep state or branch on values.
_PURE_TAGS = frozenset({Tag.core, Tag.pointwise, Tag.reduction})
_OTHER_PURE_OPERATORS = frozenset({"_unsafe_view", "_weight_norm_interface", "unsafe_split"})
_COMPOSITE_KEY = torch._C.DispatchKey.CompositeImplicitAutograd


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
    recorder.verify_reads(index_tensors(outputs))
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
        self._operators_by_omitted_address: dict[int, Any] = {}

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # Skipping it imports it, which takes 2 s and 70 MiB.

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        # The audit is inactive within each call that it has inspected. `torch.from_numpy` runs a view outside any.
        if torch._C._is_torch_function_mode_enabled() and not func.is_view:
            self._audit.refuse_pass(f"TorchScript or an extension runs {func}, and may read values without an operator")
        with torch._C.DisableTorchFunction():
            if _is_composite(func):  # Only `torch.inference_mode` leaves these whole.
                with self:
                    return func._op_dk(_COMPOSITE_KEY, *args, **(kwargs or {}))
            args, kwargs = map_tensors(lambda item: self._weights_by_id.get(id(item), item), [args, kwargs or {}])
            try:
                result = self._record_operator(func, args, kwargs)
            except ValueError as error:
                self._audit.refuse_pass(str(error))
            if get_operator_name(func) == "lift_fresh" or not any(item.alias_info for item in func._schema.returns):
                self._temporary_addresses.update(map(get_address, list_dense_tensors(result)))
        return result

    def verify_reads(self, addresses: Iterable[int]) -> None:
        """Refuse a read of a result that no step computes."""
        for address in self._operators_by_omitted_address.keys() & addresses:
            raise ValueError(f"only the first result of {self._operators_by_omitted_address[address]} is implemented")

    def _record_operator(self, func: Any, args: Any, kwargs: Any) -> Any:
        if Tag.nondeterministic_seeded in func.tags and get_operator_name(func) != ATTENTION_OPERATOR:
            raise ValueError(f"{func} draws random numbers, so it is not known to be a pure function")
        arguments, written = index_tensors([args, list(kwargs.values())]), _index_written_tensors(func, args, kwargs)
        if func.is_view:
            if not index_tensors(result := func(*args, **kwargs)).keys() <= arguments.keys():
                raise ValueError(f"{func} is declared as a view, but copies its argument")
            return result
        if not self._weight_addresses.isdisjoint(written):
            raise ValueError(f"{func} writes to a tensor of the module")
        if Tag.inplace_view in func.tags and "resize" not in func.__name__ and "set_" not in func.__name__:
            return func(*args, **kwargs)
        self.verify_reads(arguments)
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
            steps += build_steps(func, args, kwargs, result, variables, steps is self.weight_steps)
            if get_operator_name(func) in FIRST_RESULT_OPERATORS:
                omitted = index_tensors(list_dense_tensors(result[1:]))
                self._operators_by_omitted_address |= dict.fromkeys(omitted, func)
        return result

    def _verify_writes(self, operator: Any, addresses: Iterable[int]) -> None:
        """Refuse a write to `addresses` if an earlier step would read the new values when it is repeated."""
        for address in addresses:
            is_constant = address not in self._weight_dependent
            if address in self._read_by_input_steps or (is_constant and address in self._read_by_weight_steps):
                raise ValueError(f"{operator} overwrites values that an earlier operator has read")


@cache
def _is_composite(operator: Any) -> bool:
    """Return whether PyTorch runs `operator` on the CPU as a sequence of others."""
    has_kernel = partial(torch._C._dispatch_has_kernel_for_dispatch_key, operator.name())
    return operator.namespace == "aten" and has_kernel(_COMPOSITE_KEY) and not has_kernel(torch._C.DispatchKey.CPU)


def _verify_operator(operator: Any) -> None:
    if not _VALUE_DEPENDENT_TAGS.isdisjoint(operator.tags):
        raise ValueError(f"the result of {operator} may select a code path or a shape by the inputs' values")
    is_listed = get_operator_name(operator) in {
        *KERNEL_BUILDERS,
        *NUMPY_OPERATORS,
        *CONSTANT_OPERATORS,
        *_OTHER_PURE_OPERATORS,
    }
    if operator.namespace != "aten" or (_PURE_TAGS.isdisjoint(operator.tags) and not is_listed):
        raise ValueError(f"{operator} is not known to be a pure function of its arguments")


def _index_written_tensors(operator: Any, args: Any, kwargs: Any) -> dict[int, Tensor]:
    parameters = operator._schema.arguments
    values = dict(zip((item.name for item in parameters), args, strict=False)) | kwargs
    return index_tensors([values.get(item.name) for item in parameters if item.alias_info and item.alias_info.is_write])
