"""Holders with spent privacy budgets cannot teach a log again what other holders' steps overwrite."""

import numpy as np
import pytest

from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch, SampleSelection
from tests.sync.log.radar_fleet import BEAM_COUNT, MIXING_MATRIX, create_star, measure_accuracy, probe_encoder
from tests.sync.log.support import run_round

ROOF_SITE, POLE_SITE, NEW_SITE = 0, 2, 4
SPENT_ROUND = 70


def create_sweeps(row_count, seed, latent_index):
    """Return samples with the powers of all beams. Indices of so few rows would not teach the log a site."""
    latent = np.random.default_rng(seed).normal(size=(row_count, 32))
    angles = np.arctan2(*latent.T[latent_index : latent_index + 2]) + np.pi
    powers = 10 ** (np.cos(angles[:, None] - (np.arange(BEAM_COUNT) + 0.5) * 2 * np.pi / BEAM_COUNT) - 1)
    return SampleBatch({"radar": (latent @ MIXING_MATRIX).astype(np.float32)}, {"beam": powers.astype(np.float32)})


def create_spent_fleet():
    """Return a simulation, its five poles with spent budgets, and its roof, which has no budget."""
    simulation = create_star(6, seed=1)
    *poles, roof = simulation.hosts.values()
    for host in poles:
        host.store_samples(range(200), create_sweeps(200, 100 + host.index, POLE_SITE))
    roof.store_samples(range(1000), create_sweeps(1000, 109, ROOF_SITE))
    run_round(simulation, SPENT_ROUND)
    return simulation, poles, roof


def measure_mean_accuracy(poles):
    return np.mean([measure_accuracy(host, POLE_SITE) for host in poles])


@pytest.fixture(scope="module")
def retrained_fleet():
    """Return the poles, the roof that has replaced its samples, and the poles' earlier accuracy."""
    simulation, poles, roof = create_spent_fleet()
    accuracy = measure_mean_accuracy(poles)
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    roof.store_samples(range(3000, 5500), create_sweeps(2500, 7, NEW_SITE))
    run_round(simulation, SPENT_ROUND + 30)
    poles[1].restart_process()
    run_round(simulation, SPENT_ROUND + 45)
    return poles, roof, accuracy


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/deletion-erases-spent-holders.md")
def test_shared_encoder_keeps_the_spent_holders_site_for_the_other_nodes(retrained_fleet):
    """Its probe falls from about 80 to 36."""
    _, roof, _ = retrained_fleet
    weights = roof.node.log_engine._holders["radar"]._weights.trained.replica.served_weights

    assert probe_encoder(roof, weights, POLE_SITE) > 70


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/earlier-model-serves-deleted-labels.md")
def test_earlier_encoders_lose_the_features_of_deleted_labels_whose_readings_resemble_the_own(retrained_fleet):
    for host in retrained_fleet[0]:
        for member in host.node.served.model.members:
            assert probe_encoder(host, member.model.encoders["radar"], ROOF_SITE) < 50


def test_spent_holders_keep_their_accuracy_after_another_holders_deletion(retrained_fleet):
    """They score about 82, on the retrained log 65, and alone 61."""
    poles, roof, accuracy = retrained_fleet

    assert accuracy > 75
    assert min(measure_accuracy(host, POLE_SITE) for host in poles) > accuracy - 7
    assert measure_mean_accuracy(poles) > accuracy - 4
    model = roof.node.served.model
    for item in (model, *(member.model for member in model.members)):
        assert probe_encoder(roof, item.encoders["radar"], ROOF_SITE) < 60  # It was 85.


def test_spent_holders_keep_their_snapshots_while_another_holders_new_labels_train():
    """The new labels take the snapshots' priors at once, and the poles' site from the log only later."""
    simulation, poles, roof = create_spent_fleet()
    accuracy = measure_mean_accuracy(poles)

    roof.store_samples(range(3000, 5500), create_sweeps(2500, 7, NEW_SITE))
    run_round(simulation, SPENT_ROUND + 45)

    assert all(host.node.served.earlier_models for host in poles)
    assert min(measure_accuracy(host, POLE_SITE) for host in poles) > accuracy - 7


def create_area_sweeps(row_count, seed, latent_index, area_offset):
    """Return `create_sweeps` of an area whose readings have `area_offset` in 8 further latent values."""
    samples = create_sweeps(row_count, seed, latent_index)
    readings = samples.inputs["radar"] + np.float32(area_offset * MIXING_MATRIX[24:].sum(axis=0))
    return SampleBatch({"radar": readings}, samples.labels)


def measure_area_accuracy(host, latent_index, area_offset):
    """Chance is 12.5."""
    samples = create_area_sweeps(1000, 999, latent_index, area_offset)
    beams = Predictor(host.config).predict_rows(host.node.served.model, samples.inputs)["beam"].argmax(axis=1)
    return 100 * np.mean(beams == samples.labels["beam"].argmax(axis=1))


def test_small_holders_stop_answering_from_deleted_labels_if_the_log_relearns_their_site():
    simulation = create_star(4, seed=1)
    *poles, roof = simulation.hosts.values()
    for host in poles:
        host.store_samples(range(200), create_area_sweeps(200, 100 + host.index, POLE_SITE, -1))
    roof.store_samples(range(1200), create_area_sweeps(1200, 108, POLE_SITE, -1))
    roof.store_samples(range(2000, 3200), create_area_sweeps(1200, 109, ROOF_SITE, 1))
    run_round(simulation, 30)
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection(ids=list(map(str, range(2000, 3200))))))
    roof.store_samples(range(6000, 7200), create_area_sweeps(1200, 110, NEW_SITE, 1))
    run_round(simulation, 65)

    for host in poles:
        assert measure_area_accuracy(host, ROOF_SITE, 1) < 30


@pytest.fixture(scope="module")
def overwritten_fleet():
    """Return the poles, and their earlier accuracies. The roof has deleted its labels of their area and of another."""
    simulation = create_star(6, seed=1)
    *poles, roof = simulation.hosts.values()
    for host, row_count in zip(poles, (200, 200, 200, 200, 60), strict=True):
        host.store_samples(range(row_count), create_area_sweeps(row_count, 100 + host.index, POLE_SITE, -1))
    roof.store_samples(range(400), create_area_sweeps(400, 108, POLE_SITE, -1))
    roof.store_samples(range(2000, 2500), create_area_sweeps(500, 109, ROOF_SITE, 1))
    run_round(simulation, 30)
    accuracies = [measure_area_accuracy(host, POLE_SITE, -1) for host in poles]
    roof.edit_samples(lambda store: store.delete_samples(SampleSelection()))
    roof.store_samples(range(3000, 5500), create_area_sweeps(2500, 7, NEW_SITE, 1))
    run_round(simulation, 66)
    poles[1].restart_process()
    run_round(simulation, 69)
    return poles, accuracies


def test_small_holders_stop_answering_from_deleted_labels_if_the_log_loses_their_site(overwritten_fleet):
    for host, accuracy in zip(*overwritten_fleet, strict=True):
        assert measure_area_accuracy(host, POLE_SITE, -1) > accuracy - 7
        assert measure_area_accuracy(host, ROOF_SITE, 1) < 28
