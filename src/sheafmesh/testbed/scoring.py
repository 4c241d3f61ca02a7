"""A model's scores on fresh samples from its site."""

from collections.abc import Iterable, Mapping

import numpy as np
from msgspec import Struct

from sheafmesh.config import NodeConfig
from sheafmesh.model.metrics import compute_points
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.testbed.scenes import render_samples
from sheafmesh.testbed.sites import SiteParameters, create_rng

TEST_SAMPLE_COUNT = 2_000


class Scores(Struct, frozen=True, kw_only=True):
    """`points` is the mean of the node's tasks. All but `power_loss_db` run from 0 to 100; an absent task has None."""

    points: float
    beam: float | None = None
    blockage: float | None = None
    top_1: float | None = None
    top_3: float | None = None
    power_loss_db: float | None = None


def render_test_samples(config: NodeConfig, site: SiteParameters, seed: int) -> SampleBatch:
    """Return the node's test set. The mesh and the references use the same one, so their differences are paired."""
    return render_samples(site, config.sensors, config.tasks, TEST_SAMPLE_COUNT, create_rng(seed, "test", config.id))


def score_model(config: NodeConfig, model: ModelState, samples: SampleBatch) -> Scores:
    """Score `model` on `samples`. A task whose head is missing scores as constant zero outputs."""
    predictions = Predictor(config).predict_tasks(model, samples.inputs)
    outputs = {task: predictions.get(task, np.zeros_like(samples.labels[task])) for task in config.tasks}
    return score_predictions(outputs.items(), samples.labels)


def score_predictions(predictions: Iterable[tuple[str, FloatArray]], labels: Mapping[str, FloatArray]) -> Scores:
    """Score (task, output of `Predictor.predict`) pairs."""
    outputs = dict(predictions)
    points = {task: compute_points(task, values, labels[task]) for task, values in outputs.items()}
    details = _compute_beam_details(outputs["beam"], labels["beam"]) if "beam" in outputs else {}
    return Scores(points=sum(points.values()) / len(points), **points, **details)


def _compute_beam_details(beam_scores: FloatArray, powers: FloatArray) -> dict[str, float]:
    picks = np.argsort(-beam_scores, axis=1, kind="stable")[:, :3]
    is_best = picks == powers.argmax(axis=1, keepdims=True)
    power_ratio = np.take_along_axis(powers, picks[:, :1], axis=1)[:, 0] / powers.max(axis=1)
    return {
        "top_1": 100 * float(is_best[:, 0].mean()),
        "top_3": 100 * float(is_best.any(axis=1).mean()),
        "power_loss_db": float(-10 * np.log10(power_ratio.clip(min=1e-6)).mean()),
    }
