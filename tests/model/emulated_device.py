"""A second device for machines without a GPU: `meta` tensors whose values are kept on the CPU.

As on a GPU, an operation on tensors of both devices fails, and so does a conversion to NumPy.
"""

from contextlib import contextmanager
from weakref import WeakKeyDictionary

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

DEVICE = "meta"
_INDEXING_OPERATIONS = (torch.ops.aten.index, torch.ops.aten.index_put, torch.ops.aten.index_put_)
_cpu_storages = WeakKeyDictionary()


def create_view(storage, layout):
    empty = torch.empty(0, dtype=layout.dtype, device=storage.device)
    return empty.set_(storage, layout.storage_offset(), layout.shape, layout.stride())


def verify_devices(operation, arguments, tensors):
    """A GPU's operation also takes scalars and indices from the CPU."""
    if operation.overloadpacket in _INDEXING_OPERATIONS and arguments[0].is_meta:
        tensors = arguments[2:3]
    is_result_on_cpu = operation._schema.is_mutable and not tree_leaves(arguments[0])[0].is_meta
    if is_result_on_cpu or any(tensor.ndim and not tensor.is_meta for tensor in tensors):
        raise RuntimeError(f"{operation} got tensors of two devices")


class Operations(TorchDispatchMode):
    def __torch_dispatch__(self, operation, types, arguments=(), keywords=None):
        keywords = keywords or {}
        tensors = [leaf for leaf in tree_leaves((arguments, keywords)) if isinstance(leaf, torch.Tensor)]
        has_device_input, target = any(tensor.is_meta for tensor in tensors), keywords.get("device")
        is_result_on_device = has_device_input if target is None else target.type == DEVICE
        if not (has_device_input or is_result_on_device):
            return operation(*arguments, **keywords)
        if target is not None:
            keywords = keywords | {"device": torch.device("cpu")}
        elif operation is not torch.ops.aten.copy_.default:
            verify_devices(operation, arguments, tensors)
        originals, device_storages = {}, {}

        def unwrap_tensor(tensor):
            view = create_view(_cpu_storages[tensor.untyped_storage()], tensor) if tensor.is_meta else tensor
            originals[id(view)], device_storages[view.untyped_storage()] = tensor, tensor.untyped_storage()
            return view

        def wrap_tensor(tensor):
            if id(tensor) in originals and operation._schema.is_mutable:
                original = originals[id(tensor)]
                return (
                    original.as_strided_(tensor.shape, tensor.stride()) if original.shape != tensor.shape else original
                )
            if not is_result_on_device:
                return tensor
            cpu_storage = tensor.untyped_storage()
            storage = device_storages.get(cpu_storage)
            if storage is None:
                storage = torch.UntypedStorage(cpu_storage.nbytes(), device=DEVICE)
                _cpu_storages[storage] = cpu_storage
            return create_view(storage, tensor)

        cpu_arguments, cpu_keywords = tree_map_only(torch.Tensor, unwrap_tensor, (arguments, keywords))
        return tree_map_only(torch.Tensor, wrap_tensor, operation(*cpu_arguments, **cpu_keywords))


class Constructors(TorchFunctionMode):
    """These constructors bypass the dispatcher."""

    def __torch_function__(self, function, types, arguments=(), keywords=None):
        keywords = keywords or {}
        if function in (torch.tensor, torch.as_tensor) and keywords.get("device"):
            device = getattr(arguments[0], "device", "cpu")
            return function(*arguments, **keywords | {"device": device}).to(keywords["device"])
        return function(*arguments, **keywords)


@contextmanager
def emulate_device():
    with Operations(), Constructors():
        yield DEVICE
