from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from sheafmesh.config import TaskDefinition
from sheafmesh.data import buffer as sample_buffer
from sheafmesh.model import embeddings
from sheafmesh.model.fitting import compute_task_features, create_initial_fusion
from sheafmesh.model.head_trainer import ARRIVALS_KEY, MIN_GROUPED_ROW_COUNT, SEQUENCES_KEY
from sheafmesh.model.heads import fit_task_head
from sheafmesh.model.state import ModelState, TrainingPlan
from sheafmesh.model.trainer import Trainer
from sheafmesh.node.learner import JobInput, Learner
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.base import LabelHistory
from sheafmesh.tasks.beam.rotation import align_beam_powers
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.tasks.drift import reports, tracking
from sheafmesh.tasks.drift.changepoints import list_change_points
from sheafmesh.tasks.drift.reports import RotationPrior
from sheafmesh.tasks.drift.tracking import estimate_correction
from sheafmesh.testbed import scenes
from sheafmesh.testbed.samples import concatenate_batches
from sheafmesh.testbed.scoring import score_model
from tests.model.support import (
    SITE,
    build_config,
    create_encoders,
    remove_kernel_heads,
    render_samples,
    train_averaged_model,
)

CONFIG = build_config(("position",), ("beam", "blockage"))
CONFIG.fleet.tasks["blockage"] = TaskDefinition(arguments={"drift_correction": True})
TURNED_SITE = replace(SITE, yaw_rad=SITE.yaw_rad + 0.2)


@pytest.fixture(scope="module")
def model():
    return train_averaged_model(CONFIG, render_samples(CONFIG, 1000), 30)


def render_history(*segments, seed=1):
    rng = np.random.default_rng(seed)
    return concatenate_batches(
        [scenes.render_samples(site, CONFIG.sensors, CONFIG.tasks, count, rng) for site, count in segments]
    )


def estimate_for_model(model, samples, reported_row=None, config=CONFIG):
    task_features = compute_task_features(config, model.encoders, model.private["fusion"], samples)
    return estimate_correction(get_tasks(config), task_features, samples, build_prior(reported_row))


def build_prior(reported_row):
    return RotationPrior({} if reported_row is None else {reported_row: 1.0})


def create_untrained_model(config):
    return ModelState(create_encoders(config), {"fusion": create_initial_fusion(config)})


def score_at_site(model, site):
    return score_model(CONFIG, model, render_history((site, 1000), seed=0))


def score_heads(model, samples, site):
    task_features = compute_task_features(CONFIG, model.encoders, model.private["fusion"], samples)
    heads = {
        name: fit_task_head(get_tasks(CONFIG)[name], features.values, samples.labels[name][features.rows]).head
        for name, features in task_features.items()
    }
    return score_at_site(remove_kernel_heads(ModelState(model.encoders, {**model.private, **heads})), site)


@pytest.mark.parametrize("is_permuted", [False, True])
@pytest.mark.parametrize(("old_count", "new_count"), [(500, 6), (60, 40), (60, 56), (15, 15)])
def test_head_follows_a_turned_antenna(model, old_count, new_count, is_permuted):
    codebook = tuple(np.random.default_rng(0).permutation(32)) if is_permuted else SITE.codebook
    old_site, new_site = replace(SITE, codebook=codebook), replace(TURNED_SITE, codebook=codebook)
    samples = render_history((old_site, old_count), (new_site, new_count))
    expected = score_heads(model, render_history((new_site, old_count + new_count)), new_site).beam

    correction = estimate_for_model(model, samples)

    assert correction.rotation_probability > 0.9
    uncorrected = score_heads(model, samples, new_site).beam
    assert score_heads(model, correction.relabel_samples(samples), new_site).beam > max(expected - 10, uncorrected + 10)


def test_head_follows_a_gradual_rotation(model):
    sites = [replace(SITE, yaw_rad=SITE.yaw_rad + 0.015 * step) for step in range(21)]
    samples = render_history((SITE, 100), *((site, 2) for site in sites), (sites[-1], 10))

    assert score_heads(model, estimate_for_model(model, samples).relabel_samples(samples), sites[-1]).beam > 60


def test_one_distant_outlier_moves_no_label(model):
    for seed in range(1, 11):
        samples = render_history((SITE, 100), seed=seed)
        samples.labels["beam"][-1] = np.roll(samples.labels["beam"][-1], 7)

        assert "beam" not in estimate_for_model(model, samples).labels


@pytest.mark.parametrize("outlier_count", [2, 3])
def test_few_outliers_in_one_direction_move_no_label_without_a_report(model, outlier_count):
    for seed in range(1, 10):
        samples = render_history((SITE, 100), (TURNED_SITE, outlier_count), seed=seed)

        assert not estimate_for_model(model, samples).labels


def test_round_with_an_estimate_encodes_the_samples_once(model):
    def score_histories(*segments):
        for seed in range(1, 21):
            trainer = Trainer(CONFIG, 0)
            trainer.add_samples(render_history((SITE, 90), *segments, seed=seed))
            with mock.patch.object(embeddings, "_embed_rows", side_effect=embeddings._embed_rows) as spy:
                result = trainer.train_round(model.encoders, model.private, None)
            assert spy.call_count == 2  # Once on the shared weights, and once on the stepped ones.
            yield score_at_site(result.model, TURNED_SITE).beam

    # In three of the histories, reflections leave the evidence of ten labels at the threshold.
    assert sorted(score_histories((TURNED_SITE, 10)))[3] > 60
    assert min(score_histories((TURNED_SITE, 10), (TURNED_SITE, 10))) > 60


@pytest.mark.parametrize("is_mislabelled", [False, True])
def test_correction_follows_the_labels_that_remain_after_an_edit(model, is_mislabelled):
    trainer, private = Trainer(CONFIG, 0), model.private
    samples = render_history((SITE, 200), (TURNED_SITE, 20))
    trainer.add_samples(samples)
    for _ in range(2):
        private = trainer.train_round(model.encoders, private, None).model.private
    assert score_at_site(ModelState(model.encoders, private), TURNED_SITE).beam > 60

    for count in range(1, 4):
        remaining = samples.select_rows(slice(count, 200 if is_mislabelled else None))
        trainer.add_samples(replace(remaining, is_replacement=True))
        private = trainer.train_round(model.encoders, private, None).model.private

        assert score_at_site(ModelState(model.encoders, private), SITE if is_mislabelled else TURNED_SITE).beam > 60


def test_renumbered_rows_keep_their_reports_and_arrival_rounds():
    before = reports.ReportState(row_counts=(14, 18), weights={16: 0.25, 17: 0.5}, initial_row_count=13)
    state = tracking.DriftState(before, rows=range(10, 20))

    after = tracking.renumber_rows(state, np.array([0, -1, 1, 2, 3, 4, -1, 5, 6, 7]), 20, is_edited=True).reports

    assert (after.row_counts, after.weights, after.initial_row_count) == ((23, 26), {25: 0.75}, 22)


def test_blockage_head_follows_a_moved_obstacle(model):
    old_site, new_site = replace(SITE, obstacle_bearing=-0.5), replace(SITE, obstacle_bearing=0.5)
    samples = render_history((old_site, 600), (new_site, 150))

    corrected = estimate_for_model(model, samples).relabel_samples(samples)

    assert score_heads(model, corrected, new_site).blockage > score_heads(model, samples, new_site).blockage + 5


def test_random_new_labels_do_not_replace_the_older_ones(model):
    samples = render_history((SITE, 1100))
    for labels in samples.labels.values():
        labels[800:] = np.random.default_rng(0).permutation(labels[800:])

    corrected = estimate_for_model(model, samples).relabel_samples(samples)

    # An outlier shortly before the random labels cannot be told from them.
    for task, labels in samples.labels.items():
        np.testing.assert_array_equal(corrected.labels[task][:780], labels[:780])
    assert score_heads(model, corrected, SITE).beam > score_heads(model, samples.select_rows(slice(800)), SITE).beam - 2


def test_few_surprising_blockage_labels_do_not_invert_the_others(model):
    samples = render_history((SITE, 100))
    blockage = samples.labels["blockage"].copy()
    blockage[-5:] = 1 - blockage[-5:]

    corrected = estimate_for_model(model, replace(samples, labels={"blockage": blockage})).labels

    assert np.abs(corrected.get("blockage", blockage) - blockage).max() < 0.5


@pytest.mark.parametrize("row_count", [1, 8, 20, 100, 1000])
def test_unchanged_site_keeps_its_score(model, row_count):
    for seed in range(1, 11):
        samples = render_samples(CONFIG, row_count, seed)

        correction = estimate_for_model(model, samples)

        assert correction.rotation_probability < 0.5
        if correction.labels:
            expected = score_heads(model, samples, SITE).points
            assert score_heads(model, correction.relabel_samples(samples), SITE).points > expected - 2


def test_four_new_labels_are_enough_only_with_a_report_for_their_first_row(model):
    def score_history(seed, reported_row):
        samples = render_history((SITE, 100), (TURNED_SITE, 4), seed=seed)
        corrected = estimate_for_model(model, samples, reported_row).relabel_samples(samples)
        return score_heads(model, corrected, TURNED_SITE).beam

    scores = np.array([[score_history(seed, row) for row in (None, 50, 100)] for seed in range(1, 10)])

    assert scores[:, :2].max() < 15
    assert np.median(scores[:, 2]) > 60


@pytest.mark.parametrize("label_count", [1, 2, 3])
def test_few_labels_are_not_reported(model, label_count):
    for seed in range(1, 10):
        samples = render_history((SITE, 100), (TURNED_SITE, label_count), seed=seed)

        assert estimate_for_model(model, samples).rotation_probability < reports.PARAMETERS.min_probability


@pytest.mark.parametrize("is_replacement", [False, True])
@pytest.mark.parametrize(("label_count", "is_rotated"), [(2, False), (4, False), (4, True)])
def test_few_rows_show_a_rotation_after_a_reload_only_if_they_arrived_after_the_first_model(
    model, label_count, is_rotated, is_replacement
):
    samples, trainer, private = render_history((SITE, 100), (TURNED_SITE, label_count)), Trainer(CONFIG, 0), {}
    initial_row_count = 100 if is_rotated or label_count == 2 else len(samples)
    for rows in (slice(initial_row_count), slice(initial_row_count, None)):
        trainer.add_samples(samples.select_rows(rows))
        private = trainer.train_round(model.encoders, private, None).model.private

    trainer = trainer if is_replacement else Trainer(CONFIG, 0)
    trainer.add_samples(replace(samples, is_replacement=is_replacement))
    for _ in range(tracking.PARAMETERS.min_interval_rounds):
        result = trainer.train_round(model.encoders, private, None, neighbor_reports=[1.0])

    assert (score_at_site(result.model, TURNED_SITE).beam > 40) == is_rotated
    assert (score_at_site(result.model, SITE).beam > 60) != is_rotated
    own_report = result.rotation_report - (1 - reports.PARAMETERS.own_weight)
    assert own_report > 0.01 if is_rotated else own_report == 0


def test_report_alone_moves_no_label(model):
    assert not estimate_for_model(model, render_history((SITE, 100)), reported_row=100).labels


def test_rows_in_order_along_the_street_are_not_a_change(model):
    samples = render_samples(CONFIG, 200, seed=1)

    ordered = samples.select_rows(samples.inputs["position"][:, 0, 1].argsort())

    assert not estimate_for_model(model, ordered).labels


def test_report_does_not_shift_correlated_rows():
    angles = np.linspace(0.3, 0.6, 50)
    features, targets = create_index_labelled_rows(angles)
    targets[-20:] = np.roll(targets[-20:], 2, axis=1)

    assert (
        align_beam_powers(features, targets, list_change_points(features, targets), build_prior(30)).powers is targets
    )


def test_untrained_encoder_is_not_a_rotation():
    config = build_config(("camera", "lidar"), ("beam",))
    for seed in range(30):
        samples = render_samples(config, 30, seed)

        correction = estimate_for_model(create_untrained_model(config), samples, config=config)

        assert correction.rotation_probability < 0.5


@pytest.mark.parametrize("sensor", ["radar", "position"])
def test_long_history_on_an_untrained_encoder_is_not_a_change(sensor):
    config = build_config((sensor,), ("beam",))
    for seed in range(10):
        samples = render_samples(config, 3000, seed)

        correction = estimate_for_model(create_untrained_model(config), samples, config=config)

        assert not correction.labels
        assert correction.rotation_probability < 0.5


def create_index_labelled_rows(angles):
    features = np.exp(-(((angles[:, None] - np.linspace(0, 1, 48)) / 0.03) ** 2))
    features /= np.linalg.norm(features, axis=1, keepdims=True)
    return features.astype(np.float32), np.eye(32, dtype=np.float32)[(32 * angles).astype(int)]


def align_labels(features, targets):
    return align_beam_powers(features, targets, list_change_points(features, targets), RotationPrior()).powers


def remove_change(features, targets, held_out_count=0):
    is_held_out = np.arange(len(targets)) >= len(targets) - held_out_count
    history = LabelHistory(features, targets, is_held_out)
    return BeamTask(beam_count=targets.shape[1]).correct_labels(history, RotationPrior()).labels


def test_held_out_rows_that_the_encoder_fits_worse_are_not_a_change():
    rng = np.random.default_rng(0)
    angles = rng.uniform(0.2, 0.8, 500)
    _, targets = create_index_labelled_rows(angles)
    angles[-72:] += rng.normal(scale=0.1, size=72)
    features, _ = create_index_labelled_rows(angles)

    assert remove_change(features, targets, held_out_count=72) is targets


def test_rows_that_wait_for_their_group_are_no_evidence_of_a_change(model):
    trainer, row_count = Trainer(CONFIG, 0), MIN_GROUPED_ROW_COUNT + 20
    trainer.add_samples(render_history((SITE, row_count)))

    with mock.patch.object(tracking, "estimate_correction", wraps=estimate_correction) as estimate:
        trainer.train_round(model.encoders, model.private, None)

    is_held_out = estimate.call_args.args[-1]
    assert is_held_out[-20:].all()
    assert is_held_out.mean() < 0.5


def assert_labels_stay(features, targets):
    assert align_labels(features, targets) is targets
    np.testing.assert_array_equal(
        remove_change(features, targets).argmax(1),
        targets.argmax(1),
    )


@pytest.mark.parametrize("repeat_count", [3, 10, 40])
def test_repeated_scene_with_index_labels_is_not_a_change(repeat_count):
    angles = np.concatenate([np.random.default_rng(0).random(400), np.full(repeat_count, 0.5)])
    features, targets = create_index_labelled_rows(angles)

    assert align_labels(features, targets) is targets
    # The repeated scene is on the boundary of two beams, and 40 copies of it may move that boundary.
    is_distant = np.abs(angles - 0.5) >= (1 / 32 if repeat_count == 40 else 0)
    corrected = remove_change(features, targets)
    np.testing.assert_array_equal(corrected.argmax(axis=1)[is_distant], targets.argmax(axis=1)[is_distant])


def test_few_index_labels_of_an_unchanged_site_all_stay():
    for angles in np.random.default_rng(0).random((200, 40)):
        assert_labels_stay(*create_index_labelled_rows(angles))


def test_position_error_of_one_drive_is_not_a_rotation_even_after_a_report():
    angles = np.random.default_rng(0).uniform(0.3, 0.6, 50).reshape(5, 10)
    features, targets = create_index_labelled_rows(np.sort(angles).ravel())
    targets[-20:] = np.roll(targets[-20:], 3, axis=1)

    alignment = align_beam_powers(features, targets, list_change_points(features, targets), build_prior(30))

    assert alignment.powers is targets


@pytest.mark.parametrize("has_powers", [False, True])
def test_few_reported_rows_do_not_rotate_a_codebook_of_unconfirmed_order(has_powers):
    features, targets = create_index_labelled_rows(np.random.default_rng(0).uniform(0.3, 0.6, 200))
    if has_powers:  # A flattened grid of 4 by 8 beams.
        cells = np.indices((4, 8)).reshape(2, -1).T
        targets = targets @ np.exp(-np.square(cells[:, None] - cells).sum(axis=2)).astype(np.float32)
        targets *= np.random.default_rng(1).uniform(0.9, 1.0, targets.shape).astype(np.float32)
    targets[-2:] = np.roll(targets[-2:], 8, axis=1)

    alignment = align_beam_powers(features, targets, list_change_points(features, targets), build_prior(198))

    assert alignment.powers is targets
    assert alignment.rotation_probability == 0


def test_index_labels_show_a_rotation():
    features, targets = create_index_labelled_rows(np.random.default_rng(0).uniform(0.3, 0.6, 500))
    expected = targets.argmax(axis=1) + 5
    targets[-10:] = np.roll(targets[-10:], 5, axis=1)

    aligned = align_labels(features, targets)

    assert np.mean(aligned.argmax(axis=1) == expected) > 0.9


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("beam_count", [2, 3, 32, 256])
@pytest.mark.parametrize("value", [0.0, 1.0])
def test_constant_rows_stay(beam_count, value):
    assert_labels_stay(np.full((20, 49), value / 7, np.float32), np.full((20, beam_count), value, np.float32))


def test_correction_stays_on_its_rows_while_the_buffer_turns_over(model, monkeypatch):
    monkeypatch.setattr(sample_buffer, "MAX_BUFFERED_ROWS", 100)
    samples, trainer = render_history((SITE, 90), (TURNED_SITE, 16)), Trainer(CONFIG, 0)

    with mock.patch.object(tracking, "estimate_correction", wraps=estimate_correction) as estimate:
        for rows in (slice(100), slice(100, 103), slice(103, 106)):
            trainer.add_samples(samples.select_rows(rows))
            result = trainer.train_round(model.encoders, model.private, None)

            assert score_at_site(result.model, TURNED_SITE).beam > 60
    assert estimate.call_count == 1


def test_encoders_do_not_train_on_the_newest_arrivals(model, monkeypatch):
    monkeypatch.setattr(tracking, "PARAMETERS", replace(tracking.PARAMETERS, start_round_count=1))

    def compute_delta(*batches):
        trainer = Trainer(CONFIG, 0)
        for batch in batches:
            trainer.add_samples(batch)
            result = trainer.train_round(model.encoders, model.private, None)
        return result.updates["position"].delta

    initial = render_samples(CONFIG, 50)
    held_out, trained = (
        [compute_delta(initial, render_samples(CONFIG, count, seed)) for seed in (1, 2)]
        for count in (tracking.PARAMETERS.max_untrained_row_count, tracking.PARAMETERS.max_untrained_row_count + 1)
    )

    np.testing.assert_array_equal(*held_out)
    assert not np.array_equal(*trained)


def test_new_node_waits_for_its_encoders_before_the_first_estimate(model):
    trainer, private, own_reports = Trainer(CONFIG, 0), {}, []
    samples = render_history((SITE, 90), (TURNED_SITE, 4))

    for number in range(tracking.PARAMETERS.min_interval_rounds):
        trainer.add_samples(samples.select_rows(slice(None if number else 90)))
        result = trainer.train_round(model.encoders, private, None)
        private = result.model.private
        own_reports.append(result.rotation_report)

    assert own_reports == [0] * (len(own_reports) - 1) + [pytest.approx(reports.PARAMETERS.own_weight, abs=0.01)]


@pytest.mark.parametrize(("neighbor_site", "is_followed"), [(TURNED_SITE, True), (SITE, False)])
@pytest.mark.parametrize(("label_count", "arrival_round"), [(4, 0), (10, tracking.PARAMETERS.min_interval_rounds)])
def test_neighbor_with_a_rotation_corroborates_four_new_labels(
    model, neighbor_site, is_followed, label_count, arrival_round
):
    scores = [score_after_exchange(model, neighbor_site, label_count, arrival_round, seed) for seed in range(1, 16)]

    # Three seeds in five must exceed the limit.
    statistics = np.mean(scores), np.mean(scores[:9]), np.median(scores[:9]), sorted(scores)[6]
    assert min(statistics) > 55 and np.mean(scores[:5]) > 40 if is_followed else max(scores) < 15


@pytest.mark.parametrize(("label_count", "arrival_round"), [(4, 0), (10, tracking.PARAMETERS.min_interval_rounds)])
def test_three_of_the_first_five_seeds_follow_a_reported_rotation(model, label_count, arrival_round):
    scores = [score_after_exchange(model, TURNED_SITE, label_count, arrival_round, seed) for seed in range(1, 6)]

    assert np.median(scores) > 40


def test_three_outliers_of_a_neighbor_and_four_own_turn_no_label(model):
    assert min(score_after_exchange(model, TURNED_SITE, 3, 0, seed, SITE) for seed in range(1, 6)) > 70


def score_after_exchange(model, neighbor_site, label_count, arrival_round, seed, scored_site=TURNED_SITE):
    batches = [
        render_history((SITE, 100), (TURNED_SITE, 4), seed=seed),
        render_history((SITE, 100), (neighbor_site, label_count), seed=2),
    ]
    private = {**model.private, ARRIVALS_KEY: np.full(2, 100, np.float32)}
    del private[SEQUENCES_KEY]  # Those of the fixture's samples.
    learners = [Learner(CONFIG, private, None, seed=0) for _ in batches]
    messages = [{}, {}]

    def select_arrivals(batch, number):
        arrivals = [(0, slice(100)), (arrival_round, slice(100, None))]
        return [batch.select_rows(rows) for round_number, rows in arrivals if round_number == number]

    for number in range(arrival_round + tracking.PARAMETERS.min_interval_rounds + 1):
        results = [
            learner.run_round(
                JobInput(
                    number,
                    lambda: model.encoders,
                    select_arrivals(batch, number),
                    {"peer": b"key"},
                    received,
                    TrainingPlan,
                )
            )
            for learner, batch, received in zip(learners, batches, reversed(messages), strict=True)
        ]
        messages = [result.projections for result in results]

    return score_at_site(results[0].training.model, scored_site).beam


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(30))
def test_alignment_of_arbitrary_rows_is_finite(seed):
    rng = np.random.default_rng(seed)
    row_count, beam_count = rng.choice([8, 9, 13, 60, 400]), rng.choice([2, 5, 32, 64])
    features = (rng.normal(size=(row_count, 49)) * (rng.random((row_count, 1)) < rng.random()) / 7).astype(np.float32)
    powers = rng.random((row_count, beam_count)) ** rng.choice([1, 50]) - rng.choice([0, 0.5])
    powers = (powers * 10.0 ** rng.integers(-12, 12)).astype(np.float32)

    alignment = align_beam_powers(features, powers, list_change_points(features, powers), build_prior(row_count - 1))

    assert np.isfinite(alignment.powers).all()
    assert 0 <= alignment.rotation_probability <= 1
