"""Nodes with a fixed feature map, whose labels depend on one angle."""

import itertools

import numpy as np
import torch
from scipy.special import diric

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig, TaskDefinition
from sheafmesh.model.heads import fit_ridge
from sheafmesh.node.engines import STALKS
from sheafmesh.sheaf.coupling import Sheaf

EMBEDDING_SIZE = 24
BUDGET_BYTES = 4_500
TEST_ANGLES = np.linspace(-0.7, 0.7, 400)
TASKS = {
    "beam": TaskDefinition(),
    "blockage": TaskDefinition(),
    "lane": TaskDefinition(factory="classification", arguments={"class_count": 3}),
    "speed": TaskDefinition(factory="regression"),
}


def create_config(tasks=("beam",), beam_count=32, embedding_size=EMBEDDING_SIZE, node_id="node", **fields):
    fleet = FleetDefinition(
        name="fleet",
        authority_key="",
        epoch_unix_seconds=0,
        embedding_size=embedding_size,
        encoders={"position": EncoderDefinition(input_shape=(2,))},
        tasks=TASKS,
    )
    return NodeConfig(id=node_id, fleet=fleet, sensors=("position",), tasks=tasks, beam_count=beam_count, **fields)


def compute_features(angles, embedding_size=EMBEDDING_SIZE):
    bumps = np.exp(-np.square((angles[:, None] - np.linspace(-0.75, 0.75, embedding_size)) / 0.08))
    return np.hstack([bumps / np.linalg.norm(bumps, axis=1, keepdims=True), np.full((len(angles), 1), 0.5)])


def compute_powers(angles, beam_count=32, gain_deviation=0.0, hardware_seed=0):
    """Return the pattern of an 8-element array whose beams' log gains have the deviation `gain_deviation`."""
    phases = (angles[:, None] - np.linspace(-1, 1, beam_count, endpoint=False)) / 2
    gains = np.exp(gain_deviation * np.random.default_rng(hardware_seed).standard_normal(beam_count))
    powers = (np.square(diric(2 * np.pi * phases, 8)) + 0.05) * gains
    return (powers / powers.max(axis=1, keepdims=True)).astype(np.float32)


class SheafNode:
    """A `Sheaf` and its head fits. The samples' angles are evenly spaced, in random order."""

    def __init__(self, label_count=200, yaw=0.0, codebook=None, mode="procrustes", seed=0, **options):
        self.gain_deviation = options.pop("gain_deviation", 0.0)
        self.config, self.mode, self.yaw, self.seed = create_config(node_id=f"node-{seed}", **options), mode, yaw, seed
        self.codebook = np.arange(self.config.beam_count) if codebook is None else codebook
        self.sheaf = Sheaf(self.config, STALKS[mode], None, seed, {})
        self.set_samples(np.random.default_rng(seed).permutation(np.linspace(-0.7, 0.7, label_count)))

    def restart(self):
        self.sheaf = Sheaf(self.config, STALKS[self.mode], self.sheaf.encode_state(), self.seed + 1, self.heads)

    def compute_targets(self, task, angles):
        return {
            "beam": compute_powers(angles + self.yaw, self.config.beam_count, self.gain_deviation)[:, self.codebook],
            "blockage": np.sin(9 * angles[:, None] + np.arange(8) / 8) > 0.3,
            "lane": np.eye(3)[(np.abs(angles) * 4).astype(int) % 3],
            "speed": np.sin(14 * angles[:, None]),
        }[task].astype(np.float32)

    def set_samples(self, angles, label_angles=None):
        features = compute_features(angles, self.config.fleet.embedding_size).astype(np.float32)
        self.fits = {}
        for task in self.config.tasks:
            targets = self.compute_targets(task, angles if label_angles is None else label_angles)
            self.fits[task] = fit_ridge(torch.from_numpy(features), torch.from_numpy(targets), 0.1)

    def run_round(self, round_number, peer_ids, received=None, budget_bytes=BUDGET_BYTES, **state):
        self.sheaf.start_round(round_number, dict.fromkeys(peer_ids, b"secret"), received or {}, **state)
        self.label_sections = {task: self.sheaf.couple_labels(task, fit.targets) for task, fit in self.fits.items()}
        self.heads = {task: self.sheaf.couple_head(task, fit, fit.targets) for task, fit in self.fits.items()}
        return self.sheaf.build_messages(budget_bytes)

    def compute_error(self, task, head):
        outputs = compute_features(TEST_ANGLES, self.config.fleet.embedding_size) @ head.T
        return np.square(outputs - self.compute_targets(task, TEST_ANGLES)).mean()

    def compute_error_ratio(self, task="beam"):
        """Return the test error of the coupled head over that of the uncoupled one."""
        return self.compute_error(task, self.heads[task]) / self.compute_error(task, self.fits[task].head)


def run_fleet(nodes, links=None, round_count=30, budget_bytes=BUDGET_BYTES):
    """Run `nodes` in lockstep, by default with all links, and return each round's messages by sender and receiver."""
    links = list(itertools.combinations(range(len(nodes)), 2)) if links is None else links
    peers = [[str(sum(link) - index) for link in links if index in link] for index in range(len(nodes))]
    history = [[{} for _ in nodes]]
    for round_number in range(round_count):
        inboxes = [
            {peer: payload for peer in peers[index] if (payload := history[-1][int(peer)].get(str(index)))}
            for index in range(len(nodes))
        ]
        history.append(
            [
                node.run_round(round_number, *item, budget_bytes)
                for node, *item in zip(nodes, peers, inboxes, strict=True)
            ]
        )
    return history[1:]


def create_rich_nodes(count=3, **options):
    return [SheafNode(seed=index + 1, **options) for index in range(count)]
