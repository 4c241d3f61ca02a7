"""A holder whose snapshots offset what the log memorises, through another holder's deletion."""

import numpy as np
import pytest
from msgspec.structs import replace

from audit.checks.regression import MAX_DROP_POINTS
from sheafmesh.config import EncoderDefinition
from sheafmesh.storage.types import SampleBatch, SampleSelection
from sheafmesh.testbed.scoring import score_model
from tests.sync.log import radar_fleet
from tests.sync.log.support import run_round

READING_SIZE, ROOF_SITE, POLE_SITE = 64, 0, 2
DELETION_ROUND = 30


def create_sweeps(row_count, seed, first_feature):
    readings = np.random.default_rng(seed).normal(size=(row_count, READING_SIZE)).astype(np.float32)
    angles = np.arctan2(readings[:, first_feature + 1], readings[:, first_feature])
    powers = 10 ** (np.cos(angles[:, None] - np.linspace(0, 2 * np.pi, radar_fleet.BEAM_COUNT, endpoint=False)) - 1)
    return SampleBatch({"radar": readings}, {"beam": powers.astype(np.float32)})


def measure_loss(seed):
    """Return the points that a pole has lost after its snapshots have left, and after a restart."""
    simulation, samples = radar_fleet.create_star(2, seed=seed), create_sweeps(4000, 999, POLE_SITE)
    deployment, (roof, pole) = simulation.deployment, simulation.hosts.values()
    deployment.fleet = replace(deployment.fleet, encoders={"radar": EncoderDefinition(input_shape=(READING_SIZE,))})
    for host in (roof, pole):
        host.config = deployment.build_node_config(host.index)
    roof.store_samples(range(1500), create_sweeps(1500, seed, ROOF_SITE))
    pole.store_samples(range(600), create_sweeps(600, 50 + seed, POLE_SITE))
    run_round(simulation, DELETION_ROUND)
    points = score_model(pole.config, pole.node.served.model, samples).points

    roof.edit_samples(lambda store: store.delete_samples(SampleSelection(ids=list(map(str, range(900))))))
    run_round(simulation, DELETION_ROUND + 30)
    pole.restart_process()
    run_round(simulation, DELETION_ROUND + 34)

    assert all(item.round > DELETION_ROUND + 20 for item in pole.node.served.earlier_models)
    return points - score_model(pole.config, pole.node.served.model, samples).points


def test_holder_keeps_its_score_when_its_snapshots_leave_after_another_holders_deletion():
    assert measure_loss(5) <= MAX_DROP_POINTS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/deletion-lowers-present-holder.md")
def test_holder_keeps_a_score_that_its_local_model_cannot_reach(monkeypatch):
    monkeypatch.setattr(radar_fleet, "BEAM_COUNT", 32)

    for seed in (3, 1, 6):  # Each loses 6 to 9 points. The first one above the limit ends the test.
        assert measure_loss(seed) <= MAX_DROP_POINTS
