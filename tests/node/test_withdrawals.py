"""A node whose model is withdrawn compares the configured encoder with the model that the other holders serve."""

import pytest
from msgspec.structs import replace

from sheafmesh.config.encoder_history import EncoderHistory
from sheafmesh.mixture.records import decode_selection
from sheafmesh.mixture.selection import Source
from sheafmesh.node.definition import compute_encoder_digest
from tests.node.test_replaced_logs import keep_first_definition


@pytest.mark.parametrize("has_missed_abort", [False, True])
def test_aborted_canary_gives_way_to_the_retained_encoder_and_not_to_a_worse_one(trained_fleet, has_missed_abort):
    fleet = keep_first_definition(trained_fleet)
    host, deployment = fleet.hosts[2], fleet.simulation.deployment
    first = fleet.encoders["radar"]
    canary, worse = (replace(first, arguments={"hidden_sizes": [size]}) for size in (96, 1))
    digests = {
        name: compute_encoder_digest(replace(deployment.fleet, encoders={"radar": encoder}), "radar")
        for name, encoder in (("first", first), ("canary", canary), ("worse", worse))
    }
    fleet.restart_node(host, radar=canary)
    fleet.run_rounds(3)
    host.node.finish_rollout()
    assert fleet.list_served_sources(host, 8)[-1] != (Source.RETAINED,)
    for other in fleet.hosts:
        if other is not host:
            fleet.change_encoders(other, radar=worse)
    fleet.simulation.run_until(fleet.simulation.time + 5)
    names = ("first", "canary", "first", "worse") if has_missed_abort else ("first", "worse", "canary", "worse")
    histories, build_config = (
        {"radar": EncoderHistory().add_digests(map(digests.get, names))},
        deployment.build_node_config,
    )
    deployment.build_node_config = lambda *items: replace(build_config(*items), encoder_histories=histories)

    fleet.change_encoders(host, radar=worse)

    sources = fleet.list_served_sources(host, 16)
    assert sources[-1] and all(Source.RETAINED in item for item in sources if item)
    selection = decode_selection(host.store.load_checkpoint().records)
    assert selection.slots[selection.replaced_id].digests == {"radar": digests["first"]}
    assert selection.rollback_evidence is None
