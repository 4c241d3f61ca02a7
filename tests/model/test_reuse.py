"""A round keeps its heads only while a refit would give nearly the same answers."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.config.site_changes import SiteChange
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.model.predictor import Predictor
from tests.model.support import build_config, create_encoders, create_trainer, render_samples

CONFIG = build_config(("position",), ("beam",))


class ScalingCoupler:
    def __init__(self):
        self.scale, self.call_count = 1.0, 0

    def couple_head(self, task, fit, labels):
        self.call_count += 1
        return np.float32(self.scale) * fit.head

    def couple_labels(self, task, labels):
        return None


class ConvergedNode:
    def __init__(self):
        self.samples, self.encoders, self.coupler = (
            render_samples(CONFIG, 40),
            create_encoders(CONFIG),
            ScalingCoupler(),
        )
        self.trainer, self.private = create_trainer(CONFIG, self.samples), {}
        assert [self.run_round() for _ in range(36)][-2:] == [False, False]

    def run_round(self):
        """Return whether the round has refitted the heads."""
        self.result = self.trainer.train_round(self.encoders, self.private, self.coupler)
        previous, self.private = self.private, self.result.model.private
        return self.private is not previous

    def move_encoder(self, distance):
        direction = np.random.default_rng(0).standard_normal(len(weights := self.encoders["position"]), np.float32)
        self.encoders = {"position": weights + distance * weights.std() * direction}


def test_kept_heads_answer_like_refitted_ones_while_the_encoder_drifts(monkeypatch):
    nodes, inputs, refit_count = (ConvergedNode(), ConvergedNode()), render_samples(CONFIG, 50, 1).inputs, 0
    for _ in range(30):
        for node in nodes:
            node.move_encoder(5e-4)
        refit_count += nodes[0].run_round()
        with monkeypatch.context() as patches:
            patches.setattr("sheafmesh.model.trainer.REFIT_TOLERANCE", 0)
            assert nodes[1].run_round()
        actual, expected = (Predictor(CONFIG).predict(node.result.model, "beam", inputs) for node in nodes)
        assert np.std(actual - expected) < 0.02 * expected.std()
    assert 0 < refit_count < 8
    assert nodes[0].coupler.call_count == nodes[1].coupler.call_count


@pytest.mark.parametrize("change", ["sample", "deletion", "encoder", "declaration", "pull"])
def test_change_causes_a_refit(change):
    node = ConvergedNode()
    if change == "sample":
        node.trainer.add_samples(render_samples(CONFIG, 1, 2))
    elif change == "deletion":
        node.trainer.add_samples(
            replace(node.samples.select_rows(range(1, 40)), is_replacement=True, withdrawn_count=1)
        )
    elif change == "encoder":
        node.move_encoder(0.03)
    elif change == "pull":
        node.coupler.scale = 1.05
        node.run_round()
    if change == "declaration":
        node.trainer.buffer.set_site_changes([LocatedChange(SiteChange(id="move", kind="antenna", time=0), 10)])

    assert node.run_round()


def test_idle_node_refits_at_doubling_intervals():
    node = ConvergedNode()
    assert np.diff([index for index in range(140) if node.run_round()])[-1] == 64
