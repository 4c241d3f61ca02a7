"""Holders of a large pretrained encoder agree through its low-rank snapshots, also after a wipe and a restart."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from sheafmesh.config import EncoderDefinition
from sheafmesh.model import state_rank
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.sync.factored import FactoredReplica
from sheafmesh.sync.log import builder
from tests.model.support import build_config
from tests.sync.log.radar_fleet import create_star, store_site_samples
from tests.sync.log.support import run_round

RANK, ARGUMENTS = 12, {"hidden_sizes": [96, 96]}


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    monkeypatch.setattr(state_rank, "STATE_RANK", RANK)
    monkeypatch.setattr(state_rank, "MIN_PARAMETERS_PER_BUDGET_BYTE", 0.1)


def get_replay(host):
    return host.node.log_engine._holders["radar"]._weights.trained


def test_wiped_and_restarted_holders_have_the_weights_of_their_peer(monkeypatch):
    monkeypatch.setattr(builder, "CATCH_UP", replace(builder.CATCH_UP, max_snapshot_interval=5))
    simulation = create_star(2, ARGUMENTS, pretrained_modules=("",))
    first, second = simulation.hosts.values()
    for host in (first, second):
        store_site_samples(host, 400)
    run_round(simulation, 12)
    first.restart_process()
    second.kill_process()
    second.replace_disk()
    second.start_process()
    store_site_samples(second, 400)
    run_round(simulation, 30)

    replays = get_replay(first), get_replay(second)
    assert all(isinstance(replay.replica, FactoredReplica) and replay.chain.base.index > 12 for replay in replays)
    assert second.get_status().counters["snapshot_downloads"]
    assert not any(host.get_status().counters.get("replica_drifts") for host in (first, second))
    weights = [restore_model(host.config, host.store.load_checkpoint()).encoders["radar"] for host in (first, second)]
    assert weights[0].any()
    np.testing.assert_array_equal(*weights)
    np.testing.assert_array_equal(weights[1], second.node.served.model.encoders["radar"])


@pytest.mark.parametrize(
    ("pretrained_modules", "budget_bytes", "expected"),
    [(("",), 32_000, RANK), (("",), 10**6, 0), ((), 32_000, 0), (("0",), 32_000, 0)],
    ids=["pretrained", "large_budget", "new", "partly_new"],
)
def test_only_a_pretrained_encoder_that_is_large_for_the_budget_has_a_rank(pretrained_modules, budget_bytes, expected):
    definition = EncoderDefinition(input_shape=(32,), arguments=ARGUMENTS, pretrained_modules=pretrained_modules)
    fleet = msgspec.structs.replace(build_config(radar=definition).fleet, budget_bytes=budget_bytes)
    layout, weights = get_encoder_layout(fleet, "radar"), create_initial_weights(fleet, "radar")
    assert state_rank.choose_state_rank(fleet, "radar", layout, weights) == expected
