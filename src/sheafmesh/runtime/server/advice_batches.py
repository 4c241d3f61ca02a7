"""Computes the advice of all small requests whose scores arrive in one event loop iteration in one pass.

Each NumPy call and each read of the outlier references costs more than a row's arithmetic (journal/node-limits.md).
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.runtime.http.tensors import InferenceRequest
from sheafmesh.serving import advice
from sheafmesh.serving.outliers import SensorReference
from sheafmesh.storage.types import FloatArray

AdviceCallback = Callable[[advice.AdviceOutputs | Exception], None]


class PendingAdvice(NamedTuple):
    """A `request` with an `advice_request`, its `scores`, and each horizon's threshold for its beam sets."""

    config: NodeConfig
    references: Mapping[str, SensorReference]
    request: InferenceRequest
    scores: FloatArray
    thresholds: Sequence[float]


class AdviceBatcher:
    """Belongs to the server's event loop."""

    def __init__(self) -> None:
        self._groups: defaultdict[Hashable, list[tuple[PendingAdvice, AdviceCallback]]] = defaultdict(list)

    def submit_request(self, model: Hashable, pending: PendingAdvice, callback: AdviceCallback) -> None:
        """Call `callback` later. Requests of one `model` and format use the `references` of the last among them."""
        if not self._groups:
            asyncio.get_running_loop().call_soon(self.answer_requests)
        request, options = pending.request, pending.request.advice_request
        assert options is not None
        key = model, request.task, request.input_format, tuple(options.outputs), options.sweep_size, options.layout
        self._groups[key].append((pending, callback))

    def answer_requests(self) -> None:
        """Compute the advice of all submitted requests now."""
        groups, self._groups = self._groups, defaultdict(list)
        for group in groups.values():
            results = compute_group_advice([pending for pending, _ in group])
            for (_, callback), result in zip(group, results, strict=True):
                callback(result)


def compute_group_advice(group: Sequence[PendingAdvice]) -> Sequence[advice.AdviceOutputs | Exception]:
    """Return the outputs of each request, all of one format, or the error of their pass. Any thread may call it."""
    config, references, request, scores, _ = group[-1]
    options, is_complete = request.advice_request, all(item.request.is_complete for item in group)
    assert options is not None
    inputs, row_counts = request.inputs, [item.request.row_count for item in group]
    if len(group) > 1:
        inputs = {sensor: np.concatenate([item.request.inputs[sensor] for item in group]) for sensor in inputs}
        scores = np.concatenate([item.scores for item in group])
    thresholds = np.array([item.thresholds for item in group], np.float32).repeat(row_counts, axis=0)
    try:
        outputs = advice.compute_advice(config, options, thresholds, references, inputs, scores, is_complete)
    except Exception as error:  # The other groups still need their replies.
        return [error] * len(group)
    results, stop = [], 0
    for row_count in row_counts:
        rows = slice(stop, stop := stop + row_count)
        results.append({name: values[rows] for name, values in outputs.items()})
    return results
