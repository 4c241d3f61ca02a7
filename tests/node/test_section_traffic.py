"""Sections flow, and stay within their share of the budget."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.node import learner
from sheafmesh.node.limits import verify_budget
from sheafmesh.sheaf import coupling, messages, quorum
from sheafmesh.sheaf.parameters import SheafParameters
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.data.support import build_config


def create_pair(sample_count, **keys):
    group = {"name": "n", "node_count": 2, "sensor_sets": ["position"], "sample_count_range": [sample_count] * 2}
    return create_simulation([], None, group=[group], **keys)


def test_unlabelled_samples_start_no_extra_rounds():
    simulation = create_pair(0)
    simulation.run_until(10)
    host = simulation.hosts[0]
    readings = np.ones((1, *host.config.get_input_shape("position")), np.float32)
    batch = SampleBatch({"position": readings}, {"beam": np.full((1, host.config.beam_count), np.nan, np.float32)})
    commit_count = host.get_status().counters["commits"]
    for index in range(1, 41):
        host.node.add_samples(batch)
        simulation.run_until(10 + index / 10)
    assert host.get_status().counters["commits"] - commit_count <= 4


@pytest.mark.parametrize("budget_bytes", [7000, 5000, 3000])
def test_accepted_budget_carries_beam_sections(monkeypatch, budget_bytes):
    """A simulated fleet relays four encoders and needs more, so its sections get the share of `budget_bytes`."""
    config = build_config((2,))
    verify_budget(replace(config, fleet=replace(config.fleet, budget_bytes=budget_bytes)), peer_count=1)
    monkeypatch.setattr(learner, "SHEAF_BUDGET_SHARE", learner.SHEAF_BUDGET_SHARE * budget_bytes / 32_000)
    monkeypatch.setattr(quorum, "PARAMETERS", SheafParameters(min_site_count=2))
    simulation = create_pair(200, budget_bytes=32_000, parameter_count=100_000)
    monkeypatch.setattr(coupling, "decode_message", decode_message := Mock(wraps=coupling.decode_message))
    simulation.run_until(20)
    received = [messages.decode_message(call.args[0]).projections for call in decode_message.call_args_list]
    assert "harmonics" in {item.space for message in received for item in message if item.values.size}
