"""A training pass that keeps no activations, and runs again in the backward pass.

`torch.utils.checkpoint` imports TorchDynamo, which takes 2 s and 67 MiB. Only a pass on a GPU uses it.
"""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.utils.checkpoint import checkpoint

from sheafmesh.model.pass_lock import yield_to_job


def run_recomputed_pass(run_pass: Callable[[Tensor], Tensor], rows: Tensor) -> Tensor:
    """Return `run_pass(rows)`. `Tensor.backward` reaches its parameters, but not `rows`."""
    outputs: Tensor
    if rows.is_cpu:
        placeholder = torch.empty(0, requires_grad=True)  # Without it, autograd would not call `backward`.
        outputs = _RecomputedPass.apply(run_pass, rows, placeholder)  # type: ignore[no-untyped-call]
    else:
        outputs = checkpoint(run_pass, rows, use_reentrant=False)
    return outputs


class _RecomputedPass(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, run_pass: Callable[[Tensor], Tensor], rows: Tensor, _: Tensor) -> Tensor:
        yield_to_job()
        context.run_pass, context.rows, context.rng_state = run_pass, rows, torch.get_rng_state()
        with torch.enable_grad():  # A module may take another path without gradients.
            return run_pass(rows).detach()

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[None, None, None]:
        yield_to_job()
        with torch.random.fork_rng(devices=()), torch.enable_grad():
            torch.set_rng_state(context.rng_state)
            (context.run_pass(context.rows) * gradients[0]).sum().backward(retain_graph=True)  # As in `gradients.py`.
        return None, None, None
