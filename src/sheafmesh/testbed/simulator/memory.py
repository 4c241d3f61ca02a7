"""Measures the memory that one node retains, to show that it does not grow with the number of rounds."""

import gc
import sys
from types import FunctionType, ModuleType

import numpy as np

from sheafmesh.node.core import Node
from sheafmesh.testbed.simulator.simulation import Simulation, create_simulation


def create_leak_simulation(engine: str, has_dead_neighbor: bool) -> Simulation:
    """Return four nodes on a line with lossy links and no new samples. Node 3, if dead, dies in round 20 for good."""
    group = {"name": "n", "node_count": 4, "sensor_sets": ["radar", "radar+position", "position", "radar"]}
    simulation = create_simulation(
        [f"encoder.sync={engine}"],
        group=[group | {"task_sets": ["beam"], "sample_count_range": [16, 16], "outage_fraction": 0.05}],
        topologies={"main-area": "line"},
    )
    if has_dead_neighbor:
        simulation.schedule_call(20.5, 3, simulation.hosts[3].kill_process)
    return simulation


def measure_node_bytes(node: Node) -> int:
    """Return the size of all objects that `node` reaches, other than through modules and classes."""
    seen_ids, total_bytes = {id(node)}, 0
    pending: list[object] = [node]
    while pending:
        value = pending.pop()
        total_bytes += sys.getsizeof(value)
        referents = gc.get_referents(value)
        if isinstance(value, FunctionType):
            referents = list(value.__closure__ or ())
        elif isinstance(value, np.ndarray):
            referents = [value.base]
        for referent in referents:
            if id(referent) not in seen_ids and not isinstance(referent, type | ModuleType):
                seen_ids.add(id(referent))
                pending.append(referent)
    return total_bytes
