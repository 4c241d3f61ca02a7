from dataclasses import replace

import numpy as np
import pytest
import torch

from sheafmesh.model.drift import count_current_rows
from sheafmesh.model.fitting import fit_heads
from sheafmesh.model.state import ModelState
from sheafmesh.testbed import scenes
from sheafmesh.testbed.samples import concatenate_batches
from sheafmesh.testbed.scoring import score_model
from tests.model.support import SITE, build_config, create_encoders, render_samples, train_model

CONFIG = build_config(("position",), ("beam",))
TURNED_SITE = replace(SITE, yaw_rad=SITE.yaw_rad + 0.2)


@pytest.fixture(scope="module")
def model():
    return train_model(CONFIG, render_samples(CONFIG, 1000), 30)


def fit_beam_head(model, samples):
    return fit_heads(CONFIG, model.encoders, model.private["fusion"], samples)["beam"]


def render_turned_samples(count, seed):
    return scenes.render_samples(TURNED_SITE, CONFIG.sensors, CONFIG.tasks, count, np.random.default_rng(seed))


@pytest.mark.parametrize(("old_count", "new_count"), [(500, 40), (60, 60)])
def test_head_follows_a_turned_antenna(model, old_count, new_count):
    samples = concatenate_batches([render_samples(CONFIG, old_count, seed=1), render_turned_samples(new_count, 2)])

    fit = fit_beam_head(model, samples)

    assert 0.7 * new_count <= len(fit.features) <= 1.2 * new_count
    refitted = ModelState(model.encoders, {**model.private, "beam": fit.head})
    test_samples = render_turned_samples(1000, 3)
    assert score_model(CONFIG, model, test_samples).beam < 15
    assert score_model(CONFIG, refitted, test_samples).beam > 55


@pytest.mark.parametrize("row_count", [1, 4, 10, 20, 100, 1000])
def test_unchanged_site_keeps_all_rows(model, row_count):
    for seed in range(1, 11):
        assert len(fit_beam_head(model, render_samples(CONFIG, row_count, seed)).features) == row_count


def test_rows_in_order_along_the_street_are_not_a_change(model):
    samples = render_samples(CONFIG, 200, seed=1)

    ordered = samples.select_rows(samples.inputs["position"][:, 0, 1].argsort())

    assert len(fit_beam_head(model, ordered).features) == 200


def test_untrained_encoder_is_not_a_change():
    config = build_config(("camera", "lidar"), ("beam",))
    for seed in range(30):
        samples = render_samples(config, 30, seed)

        fit = fit_heads(config, create_encoders(config), np.zeros((2, 49), np.float32), samples)["beam"]

        assert len(fit.features) == 30


def create_index_labelled_rows(angles):
    features = torch.exp(-(((angles[:, None] - torch.linspace(0, 1, 48)) / 0.03) ** 2))
    return torch.nn.functional.normalize(features), torch.nn.functional.one_hot((32 * angles).long(), 32).float()


@pytest.mark.parametrize("repeat_count", [3, 10, 40])
def test_repeated_scene_with_index_labels_is_not_a_change(repeat_count):
    angles = torch.cat([torch.rand(400, generator=torch.Generator().manual_seed(0)), torch.full((repeat_count,), 0.5)])
    assert count_current_rows(*create_index_labelled_rows(angles)) == len(angles)


def test_few_index_labels_of_an_unchanged_site_are_all_kept():
    histories = torch.rand(200, 40, generator=torch.Generator().manual_seed(0))
    assert {count_current_rows(*create_index_labelled_rows(angles)) for angles in histories} == {40}


def test_many_new_index_labels_show_a_change():
    features, targets = create_index_labelled_rows(torch.rand(500, generator=torch.Generator().manual_seed(0)))
    targets[-100:] = targets[-100:].roll(5, dims=1)
    assert 50 <= count_current_rows(features, targets) <= 130
