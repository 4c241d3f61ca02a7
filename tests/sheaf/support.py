"""Nodes with a fixed feature map, whose labels depend on one angle."""

import numpy as np
import torch
from scipy.special import diric

from sheafmesh.config import FleetDefinition, NodeConfig, Settings, SheafSettings
from sheafmesh.model.heads import fit_head
from sheafmesh.model.state import ModelState
from sheafmesh.sheaf.coupling import Sheaf, derive_link_seed
from sheafmesh.sheaf.stalks import get_sector_side

EMBEDDING_SIZE = 24
BUDGET_BYTES = 4_500
TEST_ANGLES = np.linspace(-0.7, 0.7, 400)


def create_config(tasks=("beam",), mode="procrustes", beam_count=32, embedding_size=EMBEDDING_SIZE, **fields):
    fleet = FleetDefinition(
        name="fleet", authority_key="", epoch_unix_seconds=0, embedding_size=embedding_size, encoders={}
    )
    settings = Settings(sheaf=SheafSettings(mode=mode))
    return NodeConfig(
        id="node", fleet=fleet, sensors=(), tasks=tasks, beam_count=beam_count, settings=settings, **fields
    )


def compute_features(angles, embedding_size=EMBEDDING_SIZE):
    bumps = np.exp(-np.square((angles[:, None] - np.linspace(-0.75, 0.75, embedding_size)) / 0.08))
    return np.hstack([bumps / np.linalg.norm(bumps, axis=1, keepdims=True), np.full((len(angles), 1), 0.5)])


def compute_powers(angles, yaw=0.0, beam_count=32):
    """Return the pattern of an 8-element array. A positive `yaw` moves the best beam to a higher index."""
    phases = (angles[:, None] + yaw - np.linspace(-1, 1, beam_count, endpoint=False)) / 2
    return np.square(diric(2 * np.pi * phases, 8))


def find_secret(side, index=0):
    """Return a link secret whose sector is on `side`."""
    secrets = (f"{index} {attempt}".encode() for attempt in range(100))
    return next(secret for secret in secrets if get_sector_side(derive_link_seed(secret)) == side)


class SheafNode:
    """A `Sheaf` and its head fits. The samples' angles are evenly spaced, or `angles` if given, in random order."""

    def __init__(self, label_count=200, yaw=0.0, codebook=None, angles=None, has_random_labels=False, **options):
        self.config = create_config(**options)
        self.sheaf = Sheaf(self.config, None)
        self.yaw = yaw
        self.codebook = np.arange(self.config.beam_count) if codebook is None else codebook
        self.set_samples(np.linspace(-0.7, 0.7, label_count) if angles is None else angles, has_random_labels)

    def set_samples(self, angles, has_random_labels=False, is_shuffled=True):
        angles = np.random.default_rng(1).permutation(angles) if is_shuffled else angles
        features = torch.tensor(compute_features(angles, self.config.fleet.embedding_size), dtype=torch.float32)
        angles = np.random.default_rng(0).permutation(angles) if has_random_labels else angles
        labels = {"beam": self.compute_powers(angles), "blockage": np.abs(angles[:, None] + np.arange(8) / 10) < 0.2}
        self.fits = {
            task: fit_head(task, features, torch.tensor(labels[task], dtype=torch.float32))
            for task in self.config.tasks
        }

    def compute_powers(self, angles):
        return compute_powers(angles, self.yaw, self.config.beam_count)[:, self.codebook]

    def run_round(self, round_number, secrets, received=None, budget_bytes=BUDGET_BYTES):
        self.sheaf.start_round(round_number, secrets, received or {})
        self.heads = self.sheaf.couple_heads(self.fits)
        return self.sheaf.build_messages(ModelState({}, self.heads), budget_bytes)

    def compute_error(self, head=None):
        """Return the mean squared test error of `head`, by default the coupled beam head."""
        outputs = compute_features(TEST_ANGLES) @ (self.heads["beam"] if head is None else head).T
        return np.square(outputs - self.compute_powers(TEST_ANGLES)).mean()

    def compute_error_ratio(self):
        return self.compute_error() / self.compute_error(self.fits["beam"].head)


def couple_star(receiver, senders, round_number=1):
    """Deliver one message from each sender, on alternating sides, and return the link secrets."""
    secrets = {f"peer-{index}": find_secret((-1) ** index, index) for index in range(len(senders))}
    received = {
        peer_id: sender.run_round(round_number - 1, {"node": secret})["node"]
        for (peer_id, secret), sender in zip(secrets.items(), senders, strict=True)
    }
    receiver.run_round(round_number, secrets, received)
    return secrets
