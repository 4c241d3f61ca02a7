"""The cost of a forward pass, counted from its operators. It is the same on every machine, so runs are repeatable."""

from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves
from torch.utils.flop_counter import flop_registry

from sheafmesh.model.parameters import LIMITS

BACKWARD_COST_RATIO = 2  # To a forward pass.
# Writing an activation takes about as long as this many operations of a matrix product.
_FLOPS_PER_BYTE = 4
_DECOMPOSITION_COST_RATIO = 10  # Of a matrix decomposition to a product of such matrices.
MIN_CHUNK_ROWS = 2  # Batch normalisation needs a second row.
# The cost counts a pass's inputs once, but the module's copy and the sketches hold them up to five times.
_MAX_CHUNK_VALUE_COUNT = 2**21


class Cost(NamedTuple):
    """The cost of one row. `flops` includes the memory traffic, and `activation_bytes` every intermediate result."""

    flops: float
    activation_bytes: float

    def scale_rows(self, factor: float) -> "Cost":
        """Return the cost of a row that is `factor` times as long."""
        return Cost(self.flops * factor, self.activation_bytes * factor)

    def shrink_chunks(self, fraction: float) -> "Cost":
        """Return the cost with which a pass has only `fraction` of the usual activations."""
        return self._replace(activation_bytes=self.activation_bytes / fraction)

    def get_chunk_rows(self) -> int:
        """Return the most rows that one pass may have."""
        row_count = min(LIMITS.chunk_activation_bytes / self.activation_bytes, LIMITS.chunk_flops / self.flops)
        return max(int(row_count), MIN_CHUNK_ROWS)


def limit_chunk_rows(chunk_rows: int, value_count: int) -> int:
    """Return at most `chunk_rows`, and fewer if the `value_count` inputs of each row would outweigh the activations."""
    return min(chunk_rows, max(_MAX_CHUNK_VALUE_COUNT // max(value_count, 1), MIN_CHUNK_ROWS))


def count_chunks(row_count: int, chunk_rows: int) -> int:
    """Return into how many equal chunks a pass is split. None has a single row, unless the pass has."""
    return max(min(-(-row_count // chunk_rows), row_count // MIN_CHUNK_ROWS), 1)


def add_costs(costs: Iterable[Cost]) -> Cost:
    """Return the cost of a row that passes through several encoders."""
    return Cost(*map(sum, zip(*costs, strict=True)))


def _count_recurrent_flops(inputs: Tensor, input_weights: Tensor, hidden_weights: Tensor, *_: object) -> int:
    return 2 * inputs.shape[:-1].numel() * (input_weights.numel() + hidden_weights.numel())


def _count_attention_flops(query: Tensor, key: Tensor, value: Tensor, *_: object) -> int:
    return 2 * query.shape[:-1].numel() * key.shape[-2] * (key.shape[-1] + value.shape[-1])


def _count_bilinear_flops(first: Tensor, weights: Tensor, *_: object) -> int:
    return 2 * first.shape[:-1].numel() * weights.numel()


def _count_distance_flops(first: Tensor, second: Tensor, *_: object) -> int:
    return 2 * first.numel() * second.shape[-2]


# The CPU kernels with products that PyTorch's `flop_registry` lacks.
_FUSED_KERNEL_FORMULAS: dict[object, Callable[..., int]] = {
    torch.ops.aten.mkldnn_rnn_layer: _count_recurrent_flops,
    torch.ops.aten._scaled_dot_product_flash_attention_for_cpu: _count_attention_flops,
    torch.ops.aten._trilinear: _count_bilinear_flops,
    torch.ops.aten._cdist_forward: _count_distance_flops,
    torch.ops.aten._euclidean_dist: _count_distance_flops,
}


class _OperatorCounter(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """`FlopCounterMode` counts no bytes, and imports TorchDynamo, which takes 2 s and 70 MiB."""

    flop_count = byte_count = 0

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if formula := flop_registry.get(func.overloadpacket):
            self.flop_count += formula(*args, **(kwargs or {}), out_val=result)
        elif formula := _FUSED_KERNEL_FORMULAS.get(func.overloadpacket):
            self.flop_count += formula(*args)
        elif "linalg" in func.__name__ and "norm" not in func.__name__ and isinstance(args[0], Tensor):
            self.flop_count += _DECOMPOSITION_COST_RATIO * 2 * args[0].numel() * min(args[0].shape[-2:], default=0)
        if not func.is_view:
            self.byte_count += sum(leaf.nbytes for leaf in tree_leaves(result) if isinstance(leaf, Tensor))
        return result


def measure_cost(function: Callable[[Tensor], object], inputs: Tensor) -> Cost:
    """Return the mean cost of a row of `inputs`, which counts as an activation itself."""
    # With gradients enabled, fused inference kernels that have no FLOP formula are not used.
    with torch.enable_grad(), _OperatorCounter() as counter:  # type: ignore[no-untyped-call]
        function(inputs)
    byte_count = counter.byte_count + inputs.nbytes
    return Cost((counter.flop_count + _FLOPS_PER_BYTE * byte_count) / len(inputs), byte_count / len(inputs))
