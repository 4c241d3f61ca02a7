"""An earlier model counts as `shared` only if the node's logs descend from its encoders."""

import pytest

from sheafmesh.mixture import selection
from sheafmesh.mixture.selection import Source
from tests.node.test_slots import FULL_ROUND, create_pair, get_members
from tests.sync.log.support import run_round

MIXED = (Source.SHARED, Source.RETAINED)


def assert_sources_through_restart(simulation, expected):
    host = simulation.hosts[0]
    for is_restarted in (False, True):
        if is_restarted:
            host.restart_process()
            run_round(simulation, int(simulation.time) + 6)
        status = host.get_status()
        assert all(encoder.is_in_sync for encoder in status.encoders.values())
        assert (status.served_sources, host.node.served.is_in_sync) == (expected, expected != MIXED)


def get_chain(host):
    return host.node._engine._holders["radar"]._weights.trained_chain


@pytest.mark.usefixtures("prior_weights")
def test_member_from_local_is_reported_as_retained():
    simulation = create_pair(20, event=[{"kind": "join", "round_range": [0, 18], "targets": ["large"]}])
    run_round(simulation, 18)
    assert simulation.hosts[0].node.served.sources == (Source.LOCAL,) and get_members(simulation)

    run_round(simulation, 36)

    assert_sources_through_restart(simulation, MIXED)


@pytest.mark.usefixtures("prior_weights")
@pytest.mark.parametrize(("first_round", "expected"), [(0, MIXED), (5, MIXED), (FULL_ROUND, (Source.SHARED,))])
def test_member_is_retained_after_a_lost_fork_only_if_it_was_taken_on_the_lost_branch(
    first_round, expected, monkeypatch
):
    # The held-out rows may favour the winning log for 10 rounds, which would delete the members.
    monkeypatch.setattr(selection, "_is_superseded", lambda *_: False)
    heal_round = first_round + 16
    event = {"kind": "partition", "round_range": [first_round, heal_round], "targets": ["small"]}
    simulation = create_pair(70, event=[event])  # With under 64 positions, the node would serve LOCAL.
    host = simulation.hosts[0]
    run_round(simulation, heal_round)
    assert host.node.served.sources == (Source.SHARED,) and get_members(simulation)
    entry_id = get_chain(host).tip.id

    run_round(simulation, heal_round + 18)

    assert not get_chain(host).has_ancestor(entry_id) and get_members(simulation)
    assert_sources_through_restart(simulation, expected)


@pytest.mark.usefixtures("prior_weights")
def test_status_lists_the_members_that_answer():
    simulation = create_pair()
    run_round(simulation, FULL_ROUND)
    weights = [member.weights["beam"][""] for member in simulation.hosts[0].node.served.model.members]

    first, second = simulation.hosts[0].get_status().earlier_models

    assert 0 < first.round < second.round <= FULL_ROUND
    assert [first.weights["beam"], second.weights["beam"]] == pytest.approx(weights)
    assert (first.source, second.source) == (Source.SHARED, Source.SHARED)
    assert_sources_through_restart(simulation, (Source.SHARED,))


def list_sync_flags_after_a_fork(**keys):
    simulation = create_pair(40, event=[{"kind": "partition", "round_range": [0, 6], "targets": ["small"]}], **keys)
    host, flags = simulation.hosts[0], []
    run_round(simulation, 6)
    entry_id = get_chain(host).tip.id
    for round_number in range(7, 36):
        run_round(simulation, round_number)
        status = host.get_status()
        if not get_chain(host).has_ancestor(entry_id) and all(item.is_in_sync for item in status.encoders.values()):
            flags.append(host.node.served.is_in_sync)
            assert flags[-1] == all(item.source is Source.SHARED for item in status.earlier_models)
    return flags


def test_fork_loser_answers_in_sync_as_soon_as_its_branch_has_no_weight():
    histories = [list_sync_flags_after_a_fork(**keys) for keys in ({}, {"seed": 1}, {"seed": 2})]

    assert all(all(flags[-5:]) for flags in histories)
    assert not all(flags[0] for flags in histories)  # A lost branch may have no weight from the start.
