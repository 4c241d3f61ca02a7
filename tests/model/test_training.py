import numpy as np
import pytest
import torch

from sheafmesh.model.heads import fit_ridge, solve_ridge
from sheafmesh.model.kernel_head import READINGS, STEPPED_KEY_PREFIX
from sheafmesh.model.state import ModelState
from sheafmesh.model.trainer import Trainer
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.checkers.regression import MAX_LOSS_POINTS
from sheafmesh.testbed.scoring import score_model
from tests.model.support import build_config, create_encoders, remove_kernel_heads, render_samples, train_model


def train_one_round(config, samples, encoders=None, private=None):
    trainer = Trainer(config, 0)
    trainer.add_samples(samples)
    return trainer.train_round(encoders or create_encoders(config), private or {}, None)


def test_leave_one_out_outputs_equal_refits_without_each_row():
    generator = torch.Generator().manual_seed(0)
    features, targets = torch.randn(12, 5, generator=generator), torch.randn(12, 3, generator=generator)

    _, outputs = solve_ridge(features, targets, 0.5)

    np.testing.assert_allclose(fit_ridge(features, targets, 0.5).held_out_outputs, outputs, atol=1e-4)

    for index in range(12):
        is_kept = torch.arange(12) != index
        head, _ = solve_ridge(features[is_kept], targets[is_kept], 0.5)
        torch.testing.assert_close(outputs[index], head @ features[index], atol=1e-4, rtol=0)


def test_training_improves_both_tasks():
    config = build_config()
    samples, test_samples = render_samples(config, 600), render_samples(config, 1000, seed=1)

    models = [train_model(config, samples, count) for count in (1, 60)]
    before, after = (score_model(config, remove_kernel_heads(model), test_samples) for model in models)
    served_before, served_after = (score_model(config, model, test_samples) for model in models)

    assert after.beam > before.beam + 10
    assert after.blockage > before.blockage + 5
    assert served_after.beam > max(served_before.beam - MAX_LOSS_POINTS, before.beam + 10)
    assert served_after.blockage > before.blockage + 5
    assert served_after.blockage > served_before.blockage - MAX_LOSS_POINTS


def test_one_round_refits_the_heads_after_the_encoders_change():
    config = build_config()
    samples, test_samples = render_samples(config, 300), render_samples(config, 1000, seed=1)
    first, second = train_model(config, samples, 30), train_model(build_config(seed=1), samples, 30)

    # The stepped weights are encoders too, so a model with stale heads has the second one's.
    stepped_weights = {key: array for key, array in second.private.items() if key.startswith(STEPPED_KEY_PREFIX)}
    stale = ModelState(second.encoders, {**first.private, **stepped_weights})
    refitted = train_one_round(config, samples, second.encoders, first.private).model

    def compute_loss_points(model, select_heads):
        expected, actual = (score_model(config, select_heads(item), test_samples).points for item in (second, model))
        return expected - actual

    def remove_readings_kernel(model):
        return ModelState(model.encoders, {key: x for key, x in model.private.items() if f"/{READINGS}/" not in key})

    # The kernel on the readings does not depend on the encoders, so it hides a part of the stale heads' loss.
    assert compute_loss_points(stale, remove_kernel_heads) > 20
    assert compute_loss_points(stale, remove_readings_kernel) > 20
    assert compute_loss_points(stale, lambda model: model) > 10
    assert compute_loss_points(refitted, remove_kernel_heads) < 2
    assert compute_loss_points(refitted, lambda model: model) < 2


def test_equal_seeds_give_equal_updates():
    config = build_config()
    first, second = (train_one_round(config, render_samples(config, 300)) for _ in range(2))

    np.testing.assert_array_equal(first.updates["camera"].delta, second.updates["camera"].delta)


def test_node_without_labels_has_no_heads_and_no_updates():
    config = build_config()

    result = train_one_round(config, SampleBatch(render_samples(config, 20).inputs, {}))

    assert (result.model.private, result.held_out_score) == ({}, None)
    assert not any(update.label_count or update.delta.any() for update in result.updates.values())


def test_dead_sensor_gets_no_update():
    config = build_config()
    samples = render_samples(config, 50)
    samples.inputs["camera"][:] = np.nan

    assert list(train_one_round(config, samples).updates) == ["position"]


@pytest.mark.parametrize("value", [np.nan, np.inf, 3e38, 1e12])
def test_bad_reading_does_not_stop_the_other_rows_from_training(value):
    config = build_config()
    samples = render_samples(config, 50)
    samples.inputs["camera"][3] = value

    result = train_one_round(config, samples)

    assert set(result.updates) == {"camera", "position"}
    assert all(np.isfinite(update.delta).all() and update.delta.any() for update in result.updates.values())
    assert all(np.isfinite(values).all() for values in result.model.private.values())


@pytest.mark.parametrize("row_count", [1, 2])
def test_node_with_few_samples_has_finite_heads(row_count):
    config = build_config()

    private = train_one_round(config, render_samples(config, row_count)).model.private

    assert np.isfinite(private["beam"]).all() and np.isfinite(private["blockage"]).all()


def test_head_has_the_beam_count_of_its_node():
    config = build_config(tasks=("beam",), beam_count=16)
    samples = render_samples(config, 30)

    result = train_one_round(config, SampleBatch(samples.inputs, {"beam": samples.labels["beam"][:, ::2]}))

    assert result.model.private["beam"].shape == (16, 49)


def test_task_whose_labels_are_all_old_keeps_a_head():
    config = build_config(("position",))
    samples = render_samples(config, 6000)
    samples.labels["blockage"][50:] = np.nan

    assert "blockage" in train_one_round(config, samples).model.private


def test_wrong_shape_is_refused_and_adds_nothing():
    config = build_config()
    trainer, samples = Trainer(config, 0), render_samples(config, 5)

    with pytest.raises(ValueError, match=r"'beam' must have shape \(5, 32\), got \(5, 16\)"):
        trainer.add_samples(SampleBatch(samples.inputs, {"beam": samples.labels["beam"][:, :16]}))
    assert trainer.train_round(create_encoders(config), {}, None).model.private == {}


def test_an_update_names_the_fraction_of_its_samples_that_trained():
    config = build_config()

    update = train_one_round(config, render_samples(config, 300)).updates["camera"]

    assert update.label_count == 300
    assert 0.7 < update.trained_fraction < 0.95


def test_a_few_rare_events_do_not_count_as_many_samples():
    config = build_config(tasks=("blockage",))
    samples = render_samples(config, 300)
    labels = np.zeros_like(samples.labels["blockage"])
    labels[:5] = 1

    update = train_one_round(config, SampleBatch(samples.inputs, {"blockage": labels})).updates["camera"]

    assert 5 <= update.trained_fraction * update.label_count < 20
