import dataclasses
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from sheafmesh.mesh.identity import Authority, encode_revert_claim
from sheafmesh.runtime.fleet.reverts import RevertFailures, SentOrder, wait_until_reverted
from sheafmesh.sync.log import restore_points
from sheafmesh.sync.log.chain import Chain
from sheafmesh.sync.log.entry import Entry
from sheafmesh.sync.log.messages import RevertOrder
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.restore_points import find_point
from sheafmesh.sync.snapshot import decode_snapshot, encode_snapshot
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.faulty_fleet import create_fleet, get_digests, get_findings, get_holder, get_sequencer_index
from tests.sync.log.support import count_events, get_relay, run_round


def create_order(simulation, index, authority=None, round_offset=0, point_index=0, sensor="camera"):
    """Return an order for a restore point of node `index`, by default the oldest."""
    log = simulation.hosts[index].node.log_engine.describe_restore_points()[sensor]
    fields = log.log_id, log.next_order_round + round_offset, log.points[point_index].entry_id
    authority = authority or simulation.deployment._authority
    return RevertOrder(*fields, authority.sign_revert(encode_revert_claim(*fields)), log.points[point_index].round)


def list_applied_rounds(simulation):
    engines = [host.node.log_engine for host in simulation.hosts.values()]
    return [engine.describe_restore_points()["camera"].applied_order_round for engine in engines]


def test_order_through_one_node_restores_every_holder_once():
    simulation = create_fleet(4, "line")
    run_round(simulation, 10)
    index = 0 if get_sequencer_index(simulation) > 1 else 3
    order, point = create_order(simulation, index), get_holder(simulation, index)._weights.points[0]
    expected_digest = decode_snapshot(point.snapshot, get_relay(simulation, index).store.codec.layout).digest
    simulation.hosts[index].node.log_engine.add_revert_order(order)
    digest_sets = []
    for round_number in range(11, 20):
        run_round(simulation, round_number)
        digest_sets.append(set(get_digests(simulation).values()))
        simulation.hosts[index].node.log_engine.add_revert_order(order)
    assert digest_sets.count({expected_digest}) == 1
    assert all(len(digests) == 1 for digests in digest_sets)
    assert list_applied_rounds(simulation) == [order.round] * 4
    assert [count_events(simulation, name) for name in ("ordered_reverts", "reverts", "quarantines")] == [1, 0, 0]


def test_order_outlasts_a_restart_in_a_partition_and_reaches_a_holder_without_the_point():
    simulation = create_fleet(4, "line")
    run_round(simulation, 10)
    index = 0 if get_sequencer_index(simulation) > 1 else 3
    others = sorted(simulation.hosts.keys() - {index})
    simulation.blocked_links |= {link for other in others for link in ((index, other), (other, index))}
    simulation.hosts[index].node.log_engine.add_revert_order(order := create_order(simulation, index))
    run_round(simulation, 11)
    simulation.hosts[index].restart_process()
    weights = get_holder(simulation, next(i for i in others if i != get_sequencer_index(simulation)))._weights
    object.__setattr__(weights.trained, "points", ())
    run_round(simulation, 14)
    simulation.blocked_links.clear()
    run_round(simulation, 26)
    assert list_applied_rounds(simulation) == [order.round] * 4
    assert len(set(get_digests(simulation).values())) == 1
    assert count_events(simulation, "quarantines") == 0


def test_forged_future_and_expired_orders_change_nothing():
    simulation = create_fleet(2, "line")
    run_round(simulation, CHECKS.vote_interval + 2)
    forged_order = create_order(simulation, 0, Authority(bytes(range(32))))
    engine = simulation.hosts[0].node.log_engine
    with pytest.raises(ValueError, match="authority_key did not sign"):
        engine.add_revert_order(forged_order)
    with pytest.raises(ValueError, match="authority_key did not sign"):
        get_relay(simulation, 0).receive_message("n-1", forged_order, simulation.time)
    with pytest.raises(ValueError, match="order_round = 7 is outside 1 to 6"):
        engine.add_revert_order(create_order(simulation, 0, round_offset=1))
    orders = get_relay(simulation, 0).revert_orders
    with pytest.raises(ValueError, match="order_round = 6 is outside"):
        orders.issue_order(create_order(simulation, 0), simulation.time + CHECKS.order_lifetime_rounds)
    assert orders.latest is None


def cut_off_node(simulation, index):
    others = simulation.hosts.keys() - {index}
    simulation.blocked_links |= {link for other in others for link in ((index, other), (other, index))}


def list_restored_rounds(simulation, index, end_round):
    """Run until `end_round`, and return the round of each restored point on the branch of node `index`."""
    rounds = {}
    while simulation.time < end_round:
        has_ancestor = get_holder(simulation, index)._follower.chain.has_ancestor
        all_points = (point for other in simulation.hosts for point in get_holder(simulation, other)._weights.points)
        points = tuple(point for point in all_points if has_ancestor(point.entry_id))
        run_round(simulation, int(simulation.time) + 1)
        for entry in get_holder(simulation, index)._follower.chain.entries:
            if restored_index := entry.fields.checks.restored_index:
                rounds.setdefault(entry.hash, find_point(points, restored_index))
    return [point and point.round for point in rounds.values()]


@pytest.mark.parametrize("point_index", [-1, 2], ids=["of the lost branch", "thinned"])
def test_winning_branch_applies_an_order_for_a_point_that_it_lacks(point_index):
    common = {"sensor_sets": ["camera"], "packet_loss": 0}
    groups = [
        common | {"name": "small", "node_count": 1, "sample_count_range": [48, 48]},
        common | {"name": "large", "node_count": 2, "sample_count_range": [160, 160]},
    ]
    simulation, loser, winner = create_simulation(["encoder.privacy=off"], group=groups, round_count=200), 0, 1
    run_round(simulation, 22)
    cut_off_node(simulation, loser)
    run_round(simulation, 46)
    order = create_order(simulation, loser, point_index=point_index)
    simulation.hosts[loser].node.log_engine.add_revert_order(order)
    run_round(simulation, 50)
    for index in simulation.hosts.keys() - {loser}:
        replay = get_holder(simulation, index)._weights.trained
        points = tuple(point for point in replay.points if point.entry_index != order.entry_id[2])
        object.__setattr__(replay, "points", points)
    assert list_applied_rounds(simulation)[loser] == order.round

    simulation.blocked_links.clear()
    (restored_round,) = list_restored_rounds(simulation, winner, 62)

    assert restored_round is not None and restored_round <= order.point_round
    assert list_applied_rounds(simulation) == [order.round] * 3
    assert len(set(get_digests(simulation).values())) == 1
    assert count_events(simulation, "ordered_reverts") == 2


@pytest.mark.parametrize("restarts", [False, True])
def test_winning_branch_that_missed_two_orders_keeps_no_step_that_the_first_reverted(restarts):
    common = {"sensor_sets": ["camera"], "packet_loss": 0}
    groups = [
        common | {"name": "small", "node_count": 1, "sample_count_range": [48, 48]},
        common | {"name": "large", "node_count": 2, "sample_count_range": [160, 160]},
    ]
    simulation, loser, winner = create_simulation(["encoder.privacy=off"], group=groups, round_count=200), 0, 1
    run_round(simulation, 22)
    cut_off_node(simulation, loser)
    orders = []
    for point_index, end_round in ((1, 40), (-1, 44)):
        orders.append(create_order(simulation, loser, point_index=point_index))
        simulation.hosts[loser].node.log_engine.add_revert_order(orders[-1])
        run_round(simulation, end_round)
        assert list_applied_rounds(simulation)[loser] == orders[-1].round
    if restarts:
        simulation.hosts[loser].restart_process()
    run_round(simulation, 48)

    simulation.blocked_links.clear()
    (restored_round,) = list_restored_rounds(simulation, winner, 64)

    assert restored_round is not None and restored_round <= orders[0].point_round < 22 < orders[1].point_round
    assert list_applied_rounds(simulation) == [orders[1].round] * 3


def test_command_reports_an_order_that_lost_to_another_of_its_round():
    simulation = create_fleet(2, "line")
    run_round(simulation, 18)
    engines = [host.node.log_engine for host in simulation.hosts.values()]
    orders = [create_order(simulation, index, point_index=1 + index) for index in simulation.hosts]
    for engine, order in zip(engines, orders, strict=True):
        engine.add_revert_order(order)
    assert orders[0].round == orders[1].round

    def list_restore_points():
        run_round(simulation, int(simulation.time) + 1)
        return msgspec.to_builtins(engines[0].describe_restore_points())

    client = SimpleNamespace(list_restore_points=list_restore_points)
    sent_orders = [{"camera": SentOrder(order.round, order.entry_id[2])} for order in orders]

    results = [wait_until_reverted(client, item, 600) for item in sent_orders]

    assert results == [RevertFailures([], ["camera"]), RevertFailures([], [])]


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_sequencer_without_the_ordered_point_waits_for_the_holder_that_has_it(is_earlier_release):
    simulation = create_fleet(2, "line")
    run_round(simulation, 18)
    sequencer_index = get_sequencer_index(simulation)
    index, replay = 1 - sequencer_index, get_holder(simulation, sequencer_index)._weights.trained
    order, voter = create_order(simulation, index, point_index=2), get_holder(simulation, index).voter
    object.__setattr__(replay, "points", replay.points[:1])
    if is_earlier_release:
        create_tally = voter.create_tally
        voter.create_tally = lambda *arguments: replace(create_tally(*arguments), order_target=None)
    simulation.hosts[sequencer_index].node.log_engine.add_revert_order(order)

    assert list_restored_rounds(simulation, index, 22) == [order.point_round]


def test_status_reports_an_order_that_no_holder_can_apply():
    simulation = create_fleet(2, "line", round_count=200)
    run_round(simulation, 10)
    order = create_order(simulation, 0)
    for index in simulation.hosts:
        object.__setattr__(get_holder(simulation, index)._weights.trained, "points", ())
    simulation.hosts[0].node.log_engine.add_revert_order(order)
    run_round(simulation, order.round + CHECKS.order_timeout_rounds + 2)

    assert [get_findings(simulation, index).unapplied_order_round for index in simulation.hosts] == [order.round] * 2
    assert all(host.get_status().encoders["camera"].is_in_sync for host in simulation.hosts.values())


def test_revert_returns_the_schedule_by_its_steps_and_makes_the_labels_fresh_again():
    simulation = create_fleet(2, "line")
    run_round(simulation, 12)
    for index in simulation.hosts:
        contributor = get_holder(simulation, index)._contributor
        contributor.add_update = partial(add_no_update, contributor.add_update)
    run_round(simulation, 26)
    for index in simulation.hosts:
        freshness = get_holder(simulation, index)._contributor._freshness
        freshness._record = freshness._record._replace(freshness=0.0)
    step_count = get_relay(simulation, 0).state.position.head.fields.progress.step_count
    order = create_order(simulation, 0, point_index=3)
    assert 14 < order.point_round < 20
    simulation.hosts[0].node.log_engine.add_revert_order(order)
    run_round(simulation, 30)

    assert list_applied_rounds(simulation) == [order.round] * 2
    assert get_relay(simulation, 0).state.position.head.fields.progress.step_count == step_count
    assert all(get_holder(simulation, index)._contributor._freshness.is_fresh for index in simulation.hosts)


def add_no_update(add_update, base, _, position):
    add_update(base, None, position)


@pytest.mark.parametrize("is_served_tip_known", [False, True])
def test_holder_keeps_points_from_before_the_known_terms_only_on_its_own_branch(is_served_tip_known):
    simulation = create_fleet(2, "line")
    run_round(simulation, 14)
    weights = get_holder(simulation, 0)._weights
    served, codec = weights.trained_chain.tip, get_relay(simulation, 0).store.codec
    terms = ((served.index, served.term_id + (not is_served_tip_known)),)
    fields = replace(served.fields, index=99, snapshot_index=99, term_start_index=99, term_nonce=1, recent_terms=terms)
    chain = Chain((Entry.create(fields),), encode_snapshot(weights.trained.replica, codec.layout))
    expected = [point for point in weights.points if is_served_tip_known]

    assert weights.points
    assert list(weights.start_replay(chain)().points) == expected


def test_point_that_is_ordered_just_before_its_thinning_is_restored(monkeypatch):
    monkeypatch.setattr(restore_points, "CHECKS", dataclasses.replace(CHECKS, max_point_count=3))

    def run_fleet(end_round):
        run_round(simulation := create_fleet(2, "line"), end_round)
        return simulation

    def list_points(simulation):
        return get_holder(simulation, 0)._weights.points

    simulation, last_round = run_fleet(10), 10
    while list_points(simulation)[1].entry_index == 2 * CHECKS.vote_interval:
        run_round(simulation, last_round := last_round + 1)
    simulation = run_fleet(last_round - 1)
    index = 1 - get_sequencer_index(simulation)
    simulation.hosts[index].node.log_engine.add_revert_order(order := create_order(simulation, index, point_index=1))

    assert list_restored_rounds(simulation, index, last_round + 12) == [order.point_round]
