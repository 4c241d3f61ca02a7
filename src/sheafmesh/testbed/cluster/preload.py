"""Prepares the process from which nodes are forked, so that they share its pages instead of building their own."""

import gc
import sys
from itertools import permutations

import msgspec
import torch

from sheafmesh.allocator import release_free_memory
from sheafmesh.config import Peer
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.core import Node
from sheafmesh.runtime.daemon.process import GIL_SWITCH_INTERVAL_SECONDS
from sheafmesh.testbed.deployment import Deployment

WARM_UP_ROUND_COUNT = 3
STEPS_PER_ROUND = 20


def warm_up_process(deployment: Deployment) -> None:
    """Run a few rounds of the node with most sensors, on a virtual clock, to trigger lazy imports and fill caches."""
    torch.set_num_threads(1)
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_SECONDS)
    fleet = deployment.fleet
    template = max(deployment.city.nodes, key=lambda node: (len(node.sensors), len(node.tasks)))
    config = deployment.build_node_config(template.index)
    samples = deployment.samples.render_validation_samples(template.index, 0, 32)
    nodes: dict[str, Node] = {}
    for index, node_id in enumerate(deployment.node_ids[:2]):
        node_config = msgspec.structs.replace(config, id=node_id)
        identity, boot_id = deployment.get_identity(index), bytes([index + 1]) * 8
        nodes[node_id] = Node(node_config, identity, None, boot_id, 0.0, fleet.epoch_unix_seconds)
        nodes[node_id].add_samples(samples)
    for node_id, peer_id in permutations(nodes, 2):
        nodes[node_id].set_peers([Peer(id=peer_id, address=peer_id)], 0.0)
    for step in range(WARM_UP_ROUND_COUNT * STEPS_PER_ROUND):
        for node in nodes.values():
            _step_node(node, nodes, step * fleet.round_seconds / STEPS_PER_ROUND)
    for node in nodes.values():
        for task in config.tasks if node.served else ():
            assert node.served is not None
            Predictor(config).predict(node.served.model, task, samples.inputs)


def freeze_heap() -> None:
    """Return free memory to the kernel, and exempt live objects from collection, which would dirty their pages."""
    gc.collect()
    gc.freeze()
    release_free_memory()


def _step_node(node: Node, nodes: dict[str, Node], now: float) -> None:
    node.handle_timer(now)
    if job := node.take_job(now):
        node.finish_job(job(), now)
    if node.take_commit(now):
        node.finish_commit(now)
    for data, address in node.datagrams_to_send(now):
        nodes[address].receive_datagram(data, now)
