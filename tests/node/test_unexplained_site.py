"""A node whose labels depend on other latent values than those that the shared encoder has learned."""

from functools import cache

import numpy as np
import pytest

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.selection import Source
from sheafmesh.model.trainer import Trainer
from sheafmesh.node import candidates, local_trial
from sheafmesh.node.local_model import LocalModel
from tests.sync.log.radar_fleet import create_star, measure_accuracy, store_site_samples
from tests.sync.log.support import run_round

JOIN_ROUND, READY_ROUND, SCORED_ROUND, SITE_LATENT_INDEX = 20, 24, 35, 2


def start_new_node(is_linked=True, neighbor_row_count=10_000, row_count=1000, latent_index=SITE_LATENT_INDEX):
    """Return the simulation at JOIN_ROUND, and the host that starts then."""
    simulation = create_star(2, {"hidden_sizes": [4]}, neighbors=None if is_linked else [[], []])
    neighbor, host = simulation.hosts.values()
    store_site_samples(neighbor, neighbor_row_count if is_linked else 0)
    run_round(simulation, 1)
    host.replace_disk()
    store_site_samples(host, row_count, latent_index)
    run_round(simulation, JOIN_ROUND)
    host.start_process()
    return simulation, host


def score_new_node(is_linked):
    """Return the accuracy in each round from READY_ROUND to SCORED_ROUND."""
    simulation, host = start_new_node(is_linked)
    scores = []
    for round_number in range(READY_ROUND, SCORED_ROUND + 1):
        run_round(simulation, round_number)
        scores.append(measure_accuracy(host, SITE_LATENT_INDEX))
    return scores


@cache
def list_unlinked_scores():
    return score_new_node(is_linked=False)


def test_new_node_scores_as_well_beside_a_neighbor_with_another_site_as_alone():
    scores, unlinked_scores = score_new_node(is_linked=True), list_unlinked_scores()

    assert scores[-1] >= unlinked_scores[-1] - 2
    assert min(scores) >= unlinked_scores[0] - 2


def test_first_answer_is_as_good_as_alone_if_the_labels_arrive_after_the_catch_up():
    simulation, host = start_new_node(row_count=0)
    run_round(simulation, READY_ROUND + 2)

    store_site_samples(host, 1000, SITE_LATENT_INDEX)
    run_round(simulation, READY_ROUND + 3)

    assert measure_accuracy(host, SITE_LATENT_INDEX) >= list_unlinked_scores()[0] - 2


@pytest.fixture
def local_models(monkeypatch):
    """Return a list that gets each `LocalModel` when its node starts."""
    models, initialize = [], LocalModel.__init__
    monkeypatch.setattr(LocalModel, "__init__", lambda self, *args: (initialize(self, *args), models.append(self))[0])
    return models


def test_trial_neither_delays_a_node_with_an_explained_site_nor_repeats_after_a_restart(local_models):
    simulation, host = start_new_node(neighbor_row_count=3000, row_count=200, latent_index=0)
    run_round(simulation, READY_ROUND)
    assert host.node.served.is_in_sync
    assert local_models[-1].update_count >= local_trial.MIN_UPDATE_COUNT
    run_round(simulation, READY_ROUND + 2)

    host.kill_process()
    host.start_process()
    run_round(simulation, READY_ROUND + 6)

    assert host.node.served.sources == (Source.SHARED,)
    assert local_models[-1].update_count == 0


def test_node_with_too_few_samples_to_select_local_runs_no_trial(local_models):
    simulation, host = start_new_node(neighbor_row_count=3000, row_count=140, latent_index=0)
    run_round(simulation, READY_ROUND + 2)

    assert host.node.served.is_in_sync
    assert local_models[-1].update_count == 0


def test_trial_waits_for_a_job_that_has_not_exceeded_its_round(local_models, monkeypatch):
    simulation, host = start_new_node(neighbor_row_count=3000, row_count=200, latent_index=0)
    with monkeypatch.context() as patch:
        patch.setattr(Trainer, "has_exceeded_round", lambda _: True)
        run_round(simulation, READY_ROUND)
    assert host.node.served.is_in_sync
    assert local_models[-1].update_count == 0

    run_round(simulation, READY_ROUND + 2)

    assert local_models[-1].update_count >= local_trial.MIN_UPDATE_COUNT


def test_early_trial_leaves_nodes_with_a_small_loss_as_they_would_be_without_it(local_models, monkeypatch):
    def run_new_fleet():
        simulation = create_star(2)
        for host in simulation.hosts.values():
            store_site_samples(host, 500)
        run_round(simulation, 36)
        return [host.node.served for host in simulation.hosts.values()]

    actual = run_new_fleet()
    assert all(model.update_count >= local_trial.MIN_UPDATE_COUNT for model in local_models)
    monkeypatch.setattr(local_trial.LocalTrial, "start_round", lambda *_: False)

    for served, expected in zip(actual, run_new_fleet(), strict=True):
        assert served.sources == expected.sources
        np.testing.assert_equal(dict(served.model.private), dict(expected.model.private))


def test_serving_node_on_a_busy_machine_takes_one_update_of_its_trial_in_a_round(local_models):
    simulation = create_star(2, {"hidden_sizes": [4]})
    for host in simulation.hosts.values():
        store_site_samples(host, 500)
    run_round(simulation, 1)
    simulation.hosts[0].node._learner._is_machine_busy = lambda: True
    update_counts = []
    for round_number in range(2, 23):
        run_round(simulation, round_number)
        update_counts.append([model.update_count for model in local_models])

    on_busy_machine, on_idle_machine = np.diff(update_counts, axis=0).max(axis=0)
    assert on_busy_machine == 1 < on_idle_machine


def start_outweighed_node(monkeypatch, neighbor_row_count, row_count):
    """Return a new fleet, and a host whose updates are dropped, as if the other holders' outweighed them."""
    simulation = create_star(2, {"hidden_sizes": [4]}, seed=0)
    neighbor, host = simulation.hosts.values()
    store_site_samples(neighbor, neighbor_row_count)
    store_site_samples(host, row_count, SITE_LATENT_INDEX)
    run_round(simulation, 1)
    finish_training = host.node.log_engine.finish_training
    monkeypatch.setattr(host.node.log_engine, "finish_training", lambda _, time: finish_training({}, time))
    return simulation, host


def test_node_of_a_new_fleet_selects_local_before_an_idle_one_would_start(monkeypatch):
    simulation, host = start_outweighed_node(monkeypatch, 3000, 2000)
    run_round(simulation, local_trial.MIN_UPDATE_COUNT - 3)
    assert host.node.served.sources == (Source.SHARED,)

    run_round(simulation, local_trial.MIN_UPDATE_COUNT + 6)

    assert Source.LOCAL in host.node.served.sources
    assert measure_accuracy(host, SITE_LATENT_INDEX) >= list_unlinked_scores()[0]


@pytest.mark.parametrize(
    ("points", "margin", "expected_source", "keeps_encoders"),
    [(-20, 15, Source.LOCAL, True), (-8, 5, Source.SHARED, True), (-20, 25, Source.SHARED, False)],
    ids=["large", "small", "insignificant"],
)
def test_early_trial_acts_on_a_significant_loss_at_its_end(
    local_models, monkeypatch, points, margin, expected_source, keeps_encoders
):
    monkeypatch.setattr(candidates, "compare_candidates", lambda *_: Comparison(points, margin, 50, -50, 10))
    simulation, host = start_outweighed_node(monkeypatch, 1000, 500)

    run_round(simulation, local_trial.MIN_UPDATE_COUNT + 8)

    (local_model,) = (model for model in local_models if model._config.id == host.config.id)
    assert local_model.update_count >= local_trial.MAX_UPDATE_COUNT
    assert host.node.served.sources[0] is expected_source
    assert bool(local_model.list_fitted_tasks()) == keeps_encoders


def test_local_with_a_few_updates_does_not_displace_a_more_accurate_snapshot(monkeypatch):
    """The current model scores about 65, its first snapshot 86, and LOCAL 78 after its first updates."""
    monkeypatch.setattr(local_trial.LocalTrial, "start_round", lambda *_: False)
    simulation, host = start_outweighed_node(monkeypatch, 6000, 1000)
    scores = []

    for round_number in range(28, 37):
        run_round(simulation, round_number)
        scores.append(measure_accuracy(host, SITE_LATENT_INDEX))

    assert min(scores) >= scores[0] - 2
