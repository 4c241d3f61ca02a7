"""Encoders whose last coordinates are the harmonics give a node with few labels a good head, without any message."""

import numpy as np
import pytest
import torch

from sheafmesh.model import harmonics
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.heads import fit_ridge
from sheafmesh.model.parameters import SECTIONS
from sheafmesh.model.state import TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.node.engines import STALKS
from sheafmesh.sheaf import stalks
from sheafmesh.sheaf.coupling import Sheaf
from sheafmesh.tasks.beam.stalk import BeamStalk
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import parse_scenario
from tests.sheaf.support import TEST_ANGLES, SheafNode, compute_powers, create_config, run_fleet

EMBEDDING_SIZE = 48
ORDERS = np.arange(1, 8)


def embed_angles(angles, rng=None):
    """Return features whose last 14 coordinates are the harmonics, with arbitrary phases. The others are bumps."""
    pairs = (8 - ORDERS) * np.exp(1j * (np.pi * np.outer(angles, ORDERS) + ORDERS**2))
    bumps = 10 * np.exp(-np.square((angles[:, None] - np.linspace(-0.75, 0.75, 34)) / 0.08))
    values = np.hstack([bumps, np.stack([pairs.real, pairs.imag], axis=2).reshape(len(angles), -1)])
    values += 0 if rng is None else 0.3 * rng.standard_normal(values.shape)
    values /= np.linalg.norm(values, axis=1, keepdims=True)
    return np.pad(values, ((0, 0), (0, 1)), constant_values=0.5).astype(np.float32)


def compute_turned_powers(angles, yaw):
    return compute_powers(np.sin(np.arcsin(angles) - yaw))


def fit_node(label_count, yaw, seed=0, codebook=slice(None)):
    rng = np.random.default_rng(seed)
    angles = rng.uniform(-0.7, 0.7, label_count)
    targets = compute_turned_powers(angles, yaw)[:, codebook].copy()
    return fit_ridge(torch.from_numpy(embed_angles(angles, rng)), torch.from_numpy(targets), 0.1)


def couple_without_links(fit, mode="procrustes"):
    sheaf = Sheaf(create_config(embedding_size=EMBEDDING_SIZE), STALKS[mode], None, 0, {})
    sheaf.start_round(0, {}, {})
    return sheaf.couple_head("beam", fit, fit.targets)


def measure_error(head, yaw, codebook=slice(None)):
    return np.square(embed_angles(TEST_ANGLES) @ head.T - compute_turned_powers(TEST_ANGLES, yaw)[:, codebook]).mean()


@pytest.mark.parametrize("codebook", [np.arange(32), np.arange(32)[::-1], np.random.default_rng(0).permutation(32)])
@pytest.mark.parametrize("yaw", [0.0, 0.25])
def test_node_with_few_labels_gains_without_any_link(yaw, codebook):
    fits = [fit_node(14, yaw, seed, codebook) for seed in range(4)]
    coupled = np.mean([measure_error(couple_without_links(fit), yaw, codebook) for fit in fits])
    assert coupled < 0.6 * np.mean([measure_error(fit.head, yaw, codebook) for fit in fits])


def test_warp_follows_a_turned_antenna_better_than_phases_alone():
    fit = fit_node(200, yaw=0.25)
    features, targets = (values - values.mean(axis=0) for values in (fit.features[:, :-1], fit.targets))
    basis, moments = BeamStalk().compute_harmonics(fit.targets, 7), (features.T @ features, targets.T @ features)
    head = harmonics.restrict_section(harmonics.create_encoder_section(14, EMBEDDING_SIZE), basis, moments[1])
    head = harmonics.add_fitted_changes(0 * head, head[None], *moments)
    heads = head, harmonics.warp_head(head, basis, *moments)
    unwarped, warped = (np.square(targets - features @ item.T).sum() for item in heads)
    assert warped < 0.7 * unwarped


@pytest.mark.parametrize("mode", ["off", "frozen"])
def test_other_modes_ignore_the_encoder_section(mode):
    fit = fit_node(14, 0.0)
    assert np.array_equal(couple_without_links(fit, mode), fit.head)


@pytest.mark.parametrize("label_count", [8, 20, 200])
def test_encoders_without_the_section_keep_their_head(label_count):
    fit = SheafNode(label_count, embedding_size=EMBEDDING_SIZE).fits["beam"]
    assert np.array_equal(couple_without_links(fit), fit.head)


def test_messages_do_not_depend_on_the_pull_toward_the_encoder_section(monkeypatch):
    def run_nodes():
        nodes = [SheafNode(seed=seed, embedding_size=EMBEDDING_SIZE) for seed in range(3)]
        for seed, node in enumerate(nodes):
            node.fits["beam"] = fit_node(50, 0.1, seed)
        return run_fleet(nodes, round_count=5), nodes[0].heads["beam"]

    messages, head = run_nodes()
    monkeypatch.setattr(stalks, "pull_toward_encoder_section", lambda *arguments: arguments[-1])
    plain_messages, plain_head = run_nodes()
    assert messages[-1][0]["1"] and messages == plain_messages
    assert not np.allclose(head, plain_head, atol=1e-3)


def test_section_gradient_is_that_of_the_error_under_the_best_phases(monkeypatch):
    monkeypatch.setitem(vars(SECTIONS), "reflection_sharpness", 1e6)
    rng, angles = np.random.default_rng(0), np.linspace(-0.7, 0.7, 30)
    embeddings = np.stack([embed_angles(angles, rng)[:, :-1] for _ in range(2)]).astype(np.float64)
    is_used, targets = rng.random((2, 30)) < 0.8, compute_powers(angles).astype(np.float64)
    basis = BeamStalk().compute_harmonics(targets.astype(np.float32), 7)

    def compute_error(values):
        parts = [(values[index, rows, -14:], targets[rows]) for index, rows in enumerate(is_used)]
        features, outputs = (np.vstack([part[side] - part[side].mean(axis=0) for part in parts]) for side in (0, 1))
        gain = SECTIONS.gain * np.linalg.norm(outputs @ basis) / np.sqrt(len(outputs))
        head = harmonics.restrict_section(gain * np.eye(14), basis, outputs.T @ features)
        return SECTIONS.loss_weight * np.square(outputs - features @ head.T).sum()

    change = 1e-6 * rng.standard_normal(embeddings.shape)
    gradient = harmonics.compute_section_gradient(embeddings, is_used, targets, basis)
    expected = (compute_error(embeddings + change) - compute_error(embeddings - change)) / 2
    assert np.vdot(gradient, change) == pytest.approx(expected, rel=1e-3)
    assert not gradient[~is_used].any()


@pytest.mark.parametrize(
    ("mode", "plan", "expected"),
    [
        ("procrustes", TrainingPlan(has_outer_optimizer=True), True),
        ("off", TrainingPlan(has_outer_optimizer=True), False),
        ("procrustes", TrainingPlan(has_outer_optimizer=True, has_peers=False), False),
        ("procrustes", TrainingPlan(), False),
    ],
    ids=["shared", "sheaf off", "local model", "reference"],
)
def test_only_shared_encoders_learn_the_section(mode, plan, expected):
    group = {"name": "sites", "node_count": 2, "sensor_sets": ["radar"], "task_sets": ["beam"]}
    group |= {"areas": ["centre"], "sample_count_range": [60, 60]}
    deployment = Deployment(parse_scenario({"group": [group]}), [f"sheaf.mode={mode}"])
    trainer, weights = Trainer(deployment.build_node_config(0), 0), create_initial_weights(deployment.fleet, "radar")
    trainer.add_samples(deployment.samples.render_round_samples(0, 0))
    for _ in range(8):
        result = trainer.train_round({"radar": weights}, {}, None, plan)
        weights = weights + result.updates["radar"].delta
    fits = []
    recorder = type("Recorder", (), {"couple_labels": lambda *_: None})()
    recorder.couple_head = lambda _, fit, labels: fits.append(fit) or fit.head
    trainer.train_round({"radar": weights}, {}, recorder, TrainingPlan(is_frozen=True))
    assert (not np.array_equal(couple_without_links(fits[0]), fits[0].head)) == expected
