"""Lets `torch.export` trace packed sequences, whose sizes depend on values, by computing on the padded steps instead.

A recurrence reaches a sequence's valid steps before its padding, if the backward direction reverses only those steps.
"""

import sys
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any, NamedTuple
from unittest import mock

import torch
from torch import Tensor, nn
from torch.nn.utils import rnn

_OPERATORS = {"LSTM": torch.lstm, "GRU": torch.gru, "RNN_TANH": torch.rnn_tanh, "RNN_RELU": torch.rnn_relu}


class _PaddedSequence(NamedTuple):
    """Stands for a `PackedSequence`. `steps` is (rows, length, ...)."""

    steps: Tensor
    lengths: Tensor

    def list_positions(self) -> tuple[Tensor, Tensor]:
        """Return the index of each step and whether it is valid, both (rows, length, 1)."""
        indices = torch.arange(self.steps.shape[1]).expand(self.steps.shape[:2]).unsqueeze(2)
        return indices, indices < self.lengths[:, None, None]

    def reverse_steps(self) -> Tensor:
        """Return `steps` with each row's valid ones in reverse order."""
        indices, is_valid = self.list_positions()
        sources = torch.where(is_valid, self.lengths[:, None, None] - 1 - indices, indices)
        return self.steps.gather(1, sources.expand_as(self.steps))


@contextmanager
def replace_packed_sequences(module: nn.Module, module_names: Collection[str]) -> Iterator[None]:
    """Replace packing in the recurrent layers of `module`, and in the Python modules `module_names`."""
    replacements = {rnn.pack_padded_sequence: _pack_steps, rnn.pad_packed_sequence: _unpack_steps}
    with ExitStack() as stack:
        for namespace in (rnn, *(sys.modules[name] for name in module_names)):
            for function, replacement in replacements.items():
                if vars(namespace).get(function.__name__) is function:
                    stack.enter_context(mock.patch.object(namespace, function.__name__, replacement))
        for layer in module.modules():
            if type(layer) in (nn.LSTM, nn.GRU, nn.RNN):
                stack.enter_context(mock.patch.object(layer, "forward", partial(_run_recurrence, layer)))
        yield


def _pack_steps(input: Tensor, lengths: Any, batch_first: bool = False, enforce_sorted: bool = True) -> _PaddedSequence:
    return _PaddedSequence(input if batch_first else input.transpose(0, 1), torch.as_tensor(lengths, dtype=torch.int64))


def _unpack_steps(
    sequence: _PaddedSequence, batch_first: bool = False, padding_value: float = 0.0, total_length: int | None = None
) -> tuple[Tensor, Tensor]:
    steps, length = sequence.steps.where(sequence.list_positions()[1], padding_value), sequence.steps.shape[1]
    if total_length is None:
        longest: Any = sequence.lengths.max().item()
        torch._check(longest >= 1)  # type: ignore[no-untyped-call]
        steps = steps.index_select(1, torch.arange(longest))
    else:
        steps = nn.functional.pad(steps, (0, 0, 0, total_length - length), value=padding_value)
    return steps if batch_first else steps.transpose(0, 1), sequence.lengths


def _run_recurrence(layer: Any, input: Any, hx: Any = None) -> Any:
    """An LSTM's last cell states are NaN, since no operator returns each step's. An export that uses them fails."""
    if not isinstance(input, _PaddedSequence):
        return type(layer).forward(layer, input, hx)
    (steps, lengths), last_states = input, list[Tensor]()
    last_indices = (lengths - 1)[:, None, None]
    for depth in range(layer.num_layers):
        outputs = []
        for is_reversed in (False, True)[: 1 + layer.bidirectional]:
            inputs = _PaddedSequence(steps, lengths).reverse_steps() if is_reversed else steps
            states = _run_direction(layer, inputs, hx, depth * (1 + layer.bidirectional) + is_reversed)
            last_states.append(states.gather(1, last_indices.expand(-1, 1, states.shape[2]))[:, 0])
            outputs.append(_PaddedSequence(states, lengths).reverse_steps() if is_reversed else states)
        steps = torch.cat(outputs, dim=2)
    hidden = torch.stack(last_states)
    cells = hidden.new_full((*hidden.shape[:2], layer.hidden_size), torch.nan)
    return _PaddedSequence(steps, lengths), (hidden, cells) if layer.mode == "LSTM" else hidden


def _run_direction(layer: Any, steps: Tensor, initial_states: Any, index: int) -> Tensor:
    """Return the states of the layer and direction at `index`, in PyTorch's order, on `steps` from first to last."""
    is_lstm = layer.mode == "LSTM"
    if initial_states is None:
        sizes = (layer.proj_size or layer.hidden_size, layer.hidden_size)[: 1 + is_lstm]
        states = [steps.new_zeros(1, steps.shape[0], size) for size in sizes]
    else:
        states = [item[index : index + 1] for item in (initial_states if is_lstm else [initial_states])]
    weights = [getattr(layer, name) for name in layer._all_weights[index]]
    options = {"num_layers": 1, "dropout": 0.0, "train": False, "bidirectional": False, "batch_first": True}
    operator: Any = _OPERATORS[layer.mode]
    outputs: Tensor = operator(steps, states if is_lstm else states[0], weights, layer.bias, **options)[0]
    return outputs
