from dataclasses import replace

import numpy as np
import pytest
import torch

from sheafmesh.config import EncoderDefinition
from sheafmesh.model import kernel
from sheafmesh.model.export import export_model
from sheafmesh.model.fitting import compute_task_features
from sheafmesh.model.heads import fit_task_head
from sheafmesh.model.kernel_head import (
    KERNEL_KEY_PREFIX,
    SHARED,
    STEPPED,
    STEPPED_KEY_PREFIX,
    TUNING_KEY_PREFIX,
    compute_prior_head,
)
from sheafmesh.model.mixing import _compute_encoder_shares, compute_kernel_weight
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import LogEvidence, TrainingPlan
from sheafmesh.model.stepped import continue_steps
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.sheaf.pull import Prior, pull_head
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.regression import RegressionTask
from sheafmesh.testbed.scoring import score_model
from tests.model.support import (
    build_config,
    create_encoders,
    create_trainer,
    remove_kernel_heads,
    render_samples,
    run_rounds,
    train_averaged_model,
)

CONFIG = build_config(("radar", "camera"), ("beam",))
TEST_SAMPLES = render_samples(CONFIG, 500, seed=1)


def fit_rounds(trainer, round_count, private=None, plan=None):
    """Return the last result on encoders that never train, on which a linear head is poor."""
    private = private or {}
    for _ in range(round_count):
        result = trainer.train_round(create_encoders(CONFIG), private, None, plan)
        private = result.model.private
    return result


def predict_beams(model, inputs=TEST_SAMPLES.inputs):
    return Predictor(CONFIG).predict(model, "beam", inputs)


def list_keys(model, prefix):
    return [key for key in model.private if key.startswith(prefix)]


@pytest.fixture(scope="module")
def result():
    return fit_rounds(create_trainer(CONFIG, render_samples(CONFIG, 600)), 6)


def test_tuning_gradient_is_that_of_the_leave_one_out_error():
    generator = torch.Generator().manual_seed(0)
    rows, targets, log_ratios = (torch.randn(shape, generator=generator) for shape in ((2, 2, 20, 4), (20, 3), (3, 3)))
    distances, gram = torch.cdist(rows, rows).square() / 8, rows[0, 0] @ rows[0, 0].T
    ratios = log_ratios.clone().requires_grad_()
    widths, amplitudes, ridge = kernel._decode_ratios(kernel.ENCODER_PRIOR, ratios)
    gaussians = torch.einsum("sl,lsij->lij", -widths, distances).exp()
    matrix = gram + torch.einsum("l,lij->ij", amplitudes, gaussians) + ridge * torch.eye(20)
    residuals = [
        targets[row] - matrix[row, others] @ torch.linalg.solve(matrix[others][:, others], targets[others])
        for row, others in enumerate(~torch.eye(20, dtype=torch.bool))
    ]
    loss = (
        20 * torch.stack(residuals).square().sum().log() + kernel.PARAMETERS.prior_precision * ratios.square().sum() / 2
    )

    actual = kernel._compute_gradient(kernel.ENCODER_PRIOR, log_ratios, gram, distances, targets)

    torch.testing.assert_close(actual, torch.autograd.grad(loss, ratios)[0], atol=0.01, rtol=0.01)


def test_each_kernel_head_improves_on_an_untrained_encoder(result):
    frozen = fit_rounds(create_trainer(CONFIG, render_samples(CONFIG, 600)), 6, plan=TrainingPlan(is_frozen=True))
    models = (remove_kernel_heads(result.model), frozen.model, result.model)

    linear, shared, both = (score_model(CONFIG, model, TEST_SAMPLES).beam for model in models)

    assert not list_keys(frozen.model, STEPPED_KEY_PREFIX)
    assert linear + 5 < shared < both - 2


def test_reported_score_is_that_of_the_served_model(result):
    score = result.task_scores["beam"]
    assert abs(score.metrics["score"] - score_model(CONFIG, result.model, TEST_SAMPLES).beam) < score.margin


def test_linear_head_answers_without_a_sensor_of_the_kernel(result):
    inputs = {sensor: readings[:4].astype(np.float32) for sensor, readings in TEST_SAMPLES.inputs.items()}
    expected = predict_beams(result.model, inputs)
    expected[1] = predict_beams(remove_kernel_heads(result.model), {"radar": inputs["radar"]})[1]
    inputs["camera"][1] = np.nan

    np.testing.assert_allclose(predict_beams(result.model, inputs), expected, atol=1e-4)
    np.testing.assert_allclose(predict_beams(result.model, {"radar": inputs["radar"]})[1], expected[1], atol=1e-4)


def test_kernel_leaves_out_a_sensor_that_most_rows_lack():
    samples = render_samples(CONFIG, 300)
    samples.inputs["camera"][20:] = np.nan
    model, inputs = fit_rounds(create_trainer(CONFIG, samples), 3).model, {"radar": TEST_SAMPLES.inputs["radar"]}

    scores = [
        score_model(CONFIG, item, replace(TEST_SAMPLES, inputs=inputs)).beam
        for item in (remove_kernel_heads(model), model)
    ]

    assert scores[1] > scores[0] + 5


def test_exported_model_includes_both_kernel_heads(result, tmp_path):
    inputs = {sensor: readings[:5].astype(np.float32) for sensor, readings in TEST_SAMPLES.inputs.items()}
    inputs["radar"][2] = np.nan
    export_model(CONFIG, result.model, tmp_path / "model.pt2")

    outputs = torch.export.load(tmp_path / "model.pt2").module()(
        {key: torch.tensor(inputs[key]) for key in CONFIG.sensors}
    )

    np.testing.assert_allclose(outputs["beam"].numpy(), predict_beams(result.model, inputs), atol=1e-4)


def test_deleted_samples_leave_the_model_in_the_next_round():
    samples = render_samples(CONFIG, 150)
    samples.labels["beam"][100:] = np.roll(samples.labels["beam"][100:], 11, axis=1)
    trainer, remaining = create_trainer(CONFIG, samples), samples.select_rows(slice(100))
    private = fit_rounds(trainer, 4).model.private

    trainer.add_samples(replace(remaining, is_replacement=True))
    model = fit_rounds(trainer, 1, private).model

    assert {len(model.private[key]) for key in list_keys(model, KERNEL_KEY_PREFIX) if "centres" in key} == {100}
    expected = score_model(CONFIG, fit_rounds(create_trainer(CONFIG, remaining), 5).model, TEST_SAMPLES).beam
    assert score_model(CONFIG, fit_rounds(trainer, 4, model.private).model, TEST_SAMPLES).beam > expected - 3
    trainer.add_samples(replace(samples.select_rows(slice(0)), is_replacement=True))
    assert fit_rounds(trainer, 1, model.private).model.private == {}


def test_restarted_trainer_changes_the_outputs_no_more_than_another_round():
    samples = render_samples(CONFIG, 100)
    trainer = create_trainer(CONFIG, samples)
    model = fit_rounds(trainer, 20).model

    models = (fit_rounds(item, 1, model.private).model for item in (trainer, create_trainer(CONFIG, samples)))

    continued, restarted = (np.abs(predict_beams(item) - predict_beams(model)).mean() for item in models)
    assert restarted < 1.5 * continued


def test_heads_settle_on_fixed_encoders_and_follow_new_rows():
    samples = render_samples(CONFIG, 90)
    trainer = create_trainer(CONFIG, samples.select_rows(slice(60)))
    models = [fit_rounds(trainer, 1).model]
    for round_count in (4, 25, 20):
        models.append(fit_rounds(trainer, round_count, models[-1].private).model)
    trainer.add_samples(samples.select_rows(slice(60, 90)))
    models.append(fit_rounds(trainer, 1, models[-1].private).model)

    weights = [model.private[STEPPED_KEY_PREFIX + "radar"].astype(np.float32) for model in models]
    early, _, late, new = np.linalg.norm(np.diff(weights, axis=0), axis=1)
    assert late < 0.15 * early < 0.5 * new


def test_heads_on_another_branch_are_those_of_a_first_round():
    samples, other_encoders = render_samples(CONFIG, 100), create_encoders(build_config(CONFIG.sensors, seed=1))
    trainer = create_trainer(CONFIG, samples)
    private = run_rounds(trainer, other_encoders, 10)[-1].model.private

    models = fit_rounds(trainer, 1, private).model, fit_rounds(create_trainer(CONFIG, samples), 1).model

    actual, expected = (score_model(CONFIG, model, TEST_SAMPLES).beam for model in models)
    assert actual > expected - 2


@pytest.mark.parametrize(("encoder_seed", "is_continued"), [(0, True), (1, False)])
def test_tuning_of_an_earlier_model_continues_only_near_its_encoders(encoder_seed, is_continued):
    trainer = create_trainer(CONFIG, render_samples(CONFIG, 60))
    earlier, key = fit_rounds(trainer, 8).model.private, f"{TUNING_KEY_PREFIX}beam/{SHARED}"
    earlier = {**earlier, key: earlier[key] + 4}
    model = trainer.train_round(create_encoders(build_config(CONFIG.sensors, seed=encoder_seed)), {}, None).model

    tuning = continue_steps(model, earlier, label_count=50_000)[key]

    earlier_distance, own_distance = (np.linalg.norm(tuning - private[key]) for private in (earlier, model.private))
    assert (earlier_distance < own_distance) == is_continued


@pytest.mark.parametrize(
    ("row_count", "stepped_scale", "expected_share"), [(50, 1.05, 0.5), (50, 2, 0), (50, 0.5, 1), (10, 2, 0.5)]
)
def test_encoder_heads_have_equal_shares_unless_one_has_a_far_higher_error(row_count, stepped_scale, expected_share):
    residuals = np.random.default_rng(0).normal(size=(row_count, 8))

    shares = _compute_encoder_shares({SHARED: residuals, STEPPED: stepped_scale * residuals})

    assert shares == pytest.approx({SHARED: 1 - expected_share, STEPPED: expected_share})


def test_frozen_refit_keeps_the_stepped_weights(result):
    trainer = create_trainer(CONFIG, render_samples(CONFIG, 600))

    model = fit_rounds(trainer, 2, result.model.private, TrainingPlan(is_frozen=True)).model

    keys = list_keys(result.model, STEPPED_KEY_PREFIX)
    assert keys and all(model.private[key] is result.model.private[key] for key in keys)


@pytest.mark.parametrize(("learned_label_count", "has_kernel"), [(100, True), (50_000, False)])
def test_kernel_drops_out_unless_the_encoders_may_have_memorised_the_rows(learned_label_count, has_kernel):
    config = build_config(("lidar",), ("beam",))
    encoders = train_averaged_model(config, render_samples(config, 2_000, seed=2), 30).encoders
    trainer, private = create_trainer(config, render_samples(config, 100)), {}
    plan = TrainingPlan(evidence={"lidar": LogEvidence(learned_label_count, np.inf)})

    for _ in range(9):
        private = trainer.train_round(encoders, private, None, plan).model.private

    for prefix in (KERNEL_KEY_PREFIX, STEPPED_KEY_PREFIX):
        assert any(key.startswith(prefix) for key in private) == has_kernel


def test_kernel_that_gains_on_the_untrained_rows_stays_as_the_encoders_learn_from_more_labels():
    config, rng = build_config(("camera",), ("beam",), beam_count=24), np.random.default_rng(0)
    frequencies = rng.normal(0, 3, (*config.get_input_shape("camera"), 2))

    def draw_samples(row_count):
        latents = rng.uniform(size=(row_count, 2))
        readings = np.sin(np.inner(latents, frequencies) + frequencies[..., 0]).astype(np.float32)
        return SampleBatch({"camera": readings}, {"beam": np.eye(24, dtype="f4")[(24 * latents[:, 0]).astype(int)]})

    encoders = train_averaged_model(config, draw_samples(1_500), 10).encoders
    samples, test_samples = draw_samples(1_500), draw_samples(2_000)
    trainer, private, scores = create_trainer(config, samples), {}, []
    for label_count in (100, 100, 100, 50_000, 50_000):
        plan = TrainingPlan(evidence={"camera": LogEvidence(label_count, np.inf)})
        model = trainer.train_round(encoders, private, None, plan).model
        private, scores = model.private, [*scores, score_model(config, model, test_samples).beam]

    features = compute_task_features(config, encoders, private["fusion"], samples)["beam"].values
    linear = fit_task_head(get_tasks(config)["beam"], features, samples.labels["beam"])
    assert compute_kernel_weight(linear, 50_000) == 0
    assert scores[-1] > max(scores[2] - 0.5, score_model(config, remove_kernel_heads(model), test_samples).beam + 2)


def test_prior_mean_of_a_pull_is_the_weighted_section():
    rng = np.random.default_rng(0)
    features, section = rng.standard_normal((10, 49), np.float32) / 7, rng.standard_normal((32, 49))
    fit = fit_task_head(RegressionTask(output_size=32), torch.from_numpy(features), (features @ section.T).astype("f4"))
    coupled = pull_head(fit, Prior(fit.ridge * np.eye(49), lambda *_: section), 0)

    assert coupled.weight > 0.3
    np.testing.assert_allclose(compute_prior_head(fit, coupled.head), coupled.weight * section, atol=0.01)


def test_checkpoint_does_not_grow_with_the_samples(result):
    larger = fit_rounds(create_trainer(CONFIG, render_samples(CONFIG, 2_000)), 2).model
    assert len(encode_arrays(larger.private)) == len(encode_arrays(result.model.private)) < 400_000


def test_identical_readings_give_finite_predictions():
    samples = render_samples(CONFIG, 60)
    inputs = {
        sensor: readings[np.arange(60) % 2] + np.float32(1e-7) * readings for sensor, readings in samples.inputs.items()
    }
    model = fit_rounds(create_trainer(CONFIG, replace(samples, inputs=inputs)), 3).model

    assert all(np.isfinite(array).all() for array in model.private.values())
    assert np.isfinite(predict_beams(model)).all()


def test_kernel_that_is_tuned_on_few_rows_does_not_displace_the_code_head(monkeypatch):
    position = EncoderDefinition(input_shape=(2,))
    config = build_config(("radar", "position"), ("beam",), position=position)
    samples = render_samples(config, 20)
    samples = replace(samples, inputs={**samples.inputs, "position": samples.inputs["position"][:, 0, :2]})

    def fit_code_weight():
        return run_rounds(create_trainer(config, samples), create_encoders(config), 5)[-1].model.private[key]

    key = "code/beam/position/weight"
    actual = fit_code_weight()
    monkeypatch.setattr("sheafmesh.model.served_head.compute_source_weights", lambda *_: {})

    assert actual == fit_code_weight()
