"""The event `faulty_compute`: wraps a node's computations from outside, so that the node has no code for faults.

holder     its updates are multiplied by the event's `factor`
relay      so are the sums that it adds for its parent
sequencer  so are the totals behind its steps, if it is a sequencer in one of the event's first two rounds
"""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from sheafmesh.node.core import Node
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.log.engine import LogEngine
from sheafmesh.sync.log.relay import Relay
from sheafmesh.sync.log.sums import Part
from sheafmesh.testbed.city import City
from sheafmesh.testbed.scenario import Event


def inject_faulty_compute(node: Node, city: City, node_index: int) -> None:
    """Make a new `node` miscompute during each `faulty_compute` event that targets it."""
    for event_index, event in enumerate(city.scenario.events):
        is_target = event.kind == "faulty_compute" and node_index in city.draw_targets(event_index)
        if is_target and (engine := node.log_engine):
            if event.role in (None, "holder"):
                _corrupt_updates(node, engine, event)
            if event.role != "holder":
                for relay in engine._relays:
                    _corrupt_totals(relay, engine, event)


def _corrupt_updates(node: Node, engine: LogEngine, event: Event) -> None:
    def scale_deltas(deltas: dict[str, FloatArray]) -> dict[str, FloatArray]:
        factor = event.factor if event.start_time <= engine._time < event.end_time else 1
        return {sensor: delta * np.float32(factor) for sensor, delta in deltas.items()}

    _transform_results(node._learner._trainer._optimizer, "take_deltas", scale_deltas)


def _corrupt_totals(relay: Relay, engine: LogEngine, event: Event) -> None:
    is_faulty_sequencer = event.role is None

    def scale_total(total: Part | None) -> Part | None:
        nonlocal is_faulty_sequencer
        if total is None or not event.start_time <= engine._time < event.end_time:
            return total
        is_root = relay.state.is_collecting
        is_faulty_sequencer |= event.role == "sequencer" and is_root and engine._time < event.start_time + 2
        is_faulty = is_faulty_sequencer if is_root else event.role != "sequencer"
        return replace(total, values=total.values * np.float32(event.factor), encoded=b"") if is_faulty else total

    _transform_results(relay.accumulator, "take_total", scale_total)


def _transform_results(instance: object, method_name: str, transform: Callable[[Any], object]) -> None:
    method = getattr(instance, method_name)
    setattr(instance, method_name, lambda *arguments: transform(method(*arguments)))
