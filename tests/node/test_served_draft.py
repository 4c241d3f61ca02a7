"""Without a manifest, the promotion of a draft on one holder must not force it on the others."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.selection import Selection, Source
from sheafmesh.node.definition import compute_encoder_digests, get_log_ids
from sheafmesh.node.withdrawals import list_superseded_log_ids
from tests.node.lone_node import LONE_CONFIG, fix_comparisons


def change_to_earlier_file(fleet, monkeypatch, restoring_index=None):
    """Return a fleet whose comparisons reject the encoder of an earlier file. Node `restoring_index` has served it."""
    fix_comparisons(monkeypatch, Comparison(-50, 5, 300), 2, min_row_count=10)
    first, earlier = fleet.hosts[0].config.fleet, replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96]})
    earlier_fleets = (replace(first, encoders=first.encoders | {"radar": earlier}), first)
    deployment, build_config = fleet.simulation.deployment, fleet.simulation.deployment.build_node_config
    digests = tuple(compute_encoder_digests(item)["radar"] for item in earlier_fleets)
    deployment.build_node_config = lambda index, *items: replace(
        build_config(index, *items),
        earlier_fleets=earlier_fleets,
        served_digests=digests if index == restoring_index else digests[1:],
    )
    for host in fleet.hosts:
        fleet.change_encoders(host, radar=earlier)
    return fleet


def test_draft_that_one_holder_has_promoted_is_still_compared_on_the_others(trained_fleet, monkeypatch):
    fleet = change_to_earlier_file(trained_fleet, monkeypatch)
    promoted = fleet.hosts[1]

    promoted.node.finish_rollout()

    assert fleet.list_served_sources(fleet.hosts[0], 25)[-1] == (Source.RETAINED,)
    assert promoted.get_status().rollout is None
    fleet.change_encoders(promoted, radar=promoted.config.fleet.encoders["radar"])
    assert fleet.list_served_sources(fleet.hosts[0], 10)[-1] == (Source.RETAINED,)


def reinstall_holder(fleet, host, **fields):
    """Start `host` with an empty disk, without `identity.key.served`, and with `fields` in its configuration."""
    deployment = fleet.simulation.deployment
    build_config = deployment.build_node_config
    deployment.build_node_config = lambda index, *items: replace(
        build_config(index, *items), **({"served_digests": (), **fields} if index == host.index else {})
    )
    host.replace_disk()
    host.start_process()


def test_draft_that_a_new_holder_has_promoted_is_still_compared_on_the_others(trained_fleet, monkeypatch):
    fleet = change_to_earlier_file(trained_fleet, monkeypatch)
    reinstall_holder(fleet, installed := fleet.hosts[1])
    assert fleet.list_served_sources(installed, 14)[-1] == (Source.RETAINED,)

    installed.node.finish_rollout()

    assert fleet.list_served_sources(fleet.hosts[0], 20)[-1] == (Source.RETAINED,)
    assert installed.get_status().rollout is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/served-draft-counts-as-rollback.md")
def test_draft_that_a_new_holder_has_served_without_peers_is_still_compared_on_the_others(trained_fleet, monkeypatch):
    fleet = change_to_earlier_file(trained_fleet, monkeypatch)
    reinstall_holder(fleet, installed := fleet.hosts[0], peers=(), max_guest_links=0)
    fleet.list_served_sources(installed, 8)

    installed.update_peers()

    assert fleet.list_served_sources(fleet.hosts[1], 20)[-1] == (Source.RETAINED,)


def test_rollback_of_one_holder_reaches_a_holder_that_is_three_links_away(trained_fleet, monkeypatch):
    fleet = change_to_earlier_file(trained_fleet, monkeypatch, restoring_index=0)

    assert fleet.list_served_sources(fleet.hosts[3], 35)[-1] == (Source.SHARED,)
    assert fleet.get_rollouts() == [None] * 4


@pytest.mark.parametrize(
    ("served_digests", "history_digests", "is_superseded"),
    [
        ((), (), False),
        (("aa" * 16,), (), True),
        ((), ("aa" * 16,), True),
        (("bb" * 16, "aa" * 16), (), False),
        (("\ufffdx", "abc", "aa" * 16), (), True),
    ],
    ids=["never_left", "wiped", "file_lost", "restored", "damaged_file"],
)
def test_only_an_encoder_that_a_rollout_has_replaced_is_superseded(served_digests, history_digests, is_superseded):
    config = replace(LONE_CONFIG, served_digests=served_digests)
    selection = Selection(history=tuple(({"radar": digest}, {}) for digest in history_digests))

    log_ids = list_superseded_log_ids(config, {"radar": "bb" * 16}, selection).get("radar", ())

    assert (get_log_ids({"radar": "aa" * 16})["radar"] in log_ids) == is_superseded
