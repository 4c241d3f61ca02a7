"""Under a stream, a settled node rewrites only the small arrays of its heads, and answers as if it renewed all."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.model import kernel_schedule
from sheafmesh.model.predictor import Predictor
from tests.model.support import build_config, create_encoders, create_trainer, render_samples

CONFIG = build_config(("position",), ("beam",))
CENTRES_KEY, STEPPED_KEY = "kernel/beam/shared/centres/position", "stepped/position"
SETTLING_ROUND_COUNT = 24


@pytest.fixture(autouse=True)
def allow_few_rows(monkeypatch):
    monkeypatch.setattr(kernel_schedule, "MIN_ROW_COUNT", 200)


class StreamNode:
    def __init__(self):
        self.samples, self.encoders = render_samples(CONFIG, 300), create_encoders(CONFIG)
        self.trainer, self.private, self._round_number = create_trainer(CONFIG, self.samples), {}, 0
        for _ in range(SETTLING_ROUND_COUNT):
            self.run_round(0)

    def run_round(self, row_count=10):
        """Return the keys of the arrays that have changed."""
        self._round_number += 1
        if row_count:
            self.trainer.add_samples(render_samples(CONFIG, row_count, self._round_number))
        self.model = self.trainer.train_round(self.encoders, self.private, None).model
        previous, self.private = self.private, self.model.private
        return {key for key, array in self.private.items() if not np.array_equal(array, previous.get(key))}


def test_most_rounds_fit_the_coefficients_and_keep_the_large_arrays(monkeypatch):
    node, inputs = StreamNode(), render_samples(CONFIG, 200, 999).inputs
    changes = [node.run_round() for _ in range(20)]
    monkeypatch.setattr(kernel_schedule, "MAX_HELD_RATE", 0)
    reference = StreamNode()
    assert all(CENTRES_KEY in reference.run_round() for _ in range(20))

    assert all("kernel/beam/shared/coefficients" in keys for keys in changes)
    for key in (CENTRES_KEY, STEPPED_KEY):
        assert 1 <= sum(key in keys for keys in changes) <= 3
    actual, expected = (Predictor(CONFIG).predict(item.model, "beam", inputs) for item in (node, reference))
    assert np.std(actual - expected) < 0.15 * expected.std()


def test_deletion_renews_the_sketches_of_all_kernels():
    node = StreamNode()
    assert CENTRES_KEY not in node.run_round(0)

    node.trainer.add_samples(replace(node.samples.select_rows(range(1, 300)), is_replacement=True, withdrawn_count=1))

    assert node.run_round(0) >= {STEPPED_KEY, *(key for key in node.private if "/centres/" in key)}


def test_centres_follow_an_encoder_whose_movement_no_stepped_weights_measure(monkeypatch):
    monkeypatch.setattr("sheafmesh.model.stepped.MAX_PARAMETER_COUNT", 0)
    node = StreamNode()
    assert CENTRES_KEY not in node.run_round(1)

    weights = node.encoders["position"]
    node.encoders = {"position": np.random.default_rng(0).permutation(weights)}

    assert CENTRES_KEY in node.run_round(1)
