"""A node that loses its disk during a rollout trains the earlier encoder, in the simulator."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.selection import Source
from sheafmesh.node.checkpoint import list_replaced_definitions
from sheafmesh.node.definition import compute_encoder_digests, get_layouts
from sheafmesh.node.stored_logs import StoredLogs
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from sheafmesh.testbed.simulator.fault_search import run_seed
from tests.node.lone_node import LoneNode, change_fleet, fix_comparisons
from tests.node.test_rollout import roll_out_larger_encoder
from tests.sync.log.support import cut_link
from tests.sync.log.test_forks import compute_distance


@pytest.fixture
def fleet(trained_fleet):
    return keep_first_definition(trained_fleet)


def keep_first_definition(fleet):
    """Give each node the first definition, as `enroll` does."""
    deployment, build_config = fleet.simulation.deployment, fleet.simulation.deployment.build_node_config
    deployment.build_node_config = lambda *items: replace(build_config(*items), earlier_fleets=(deployment.fleet,))
    return fleet


@pytest.fixture
def no_snapshots(monkeypatch):
    """No reachable node has the replaced log."""
    monkeypatch.setattr(StoredLogs, "has_log", lambda *_: False)


def wipe_node(fleet, host):
    """Return what the node serves in each round of the reconvergence bound."""
    host.replace_disk()
    host.start_process()
    bound_rounds = compute_reconvergence_bound_rounds(host.config.fleet, get_layouts(host.config.fleet), 0)
    return fleet.list_served_sources(host, bound_rounds)


@pytest.mark.parametrize("situation", ["connected", "beside_a_trial", "cut_off"])
def test_wiped_node_serves_the_earlier_encoder_within_the_bound_and_rejoins_its_log_later(fleet, situation):
    host, narrow = fleet.hosts[0], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    parameter_count = len(host.node.served.model.encoders["radar"])
    for item in fleet.hosts:
        fleet.restart_node(item, radar=narrow)
    if situation == "beside_a_trial":
        fleet.hosts[1].node.finish_rollout()
    fleet.run_rounds(8)
    if situation == "cut_off":
        cut_link(fleet.simulation, 0, 1)

    sources = wipe_node(fleet, host)
    assert (set(sources), sources[-1]) == ({(), (Source.RETAINED,)}, (Source.RETAINED,))
    fleet.simulation.blocked_links.clear()
    fleet.change_encoders(host, radar=narrow)
    assert set(fleet.list_served_sources(host, 20)) - {()} == {(Source.RETAINED,)}
    assert len(host.node.served.model.encoders["radar"]) == parameter_count

    for item in fleet.hosts:
        fleet.change_encoders(item)
    assert fleet.list_served_sources(host, 25)[-1] == (Source.SHARED,)


def test_wiped_node_regains_the_retained_weights_of_its_neighbours(fleet):
    for host in fleet.hosts:
        fleet.restart_node(host, radar=replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]}))
    wipe_node(fleet, fleet.hosts[0])

    assert compute_distance(*(host.node.served.model.encoders["radar"] for host in fleet.hosts[:2])) < 0.25


@pytest.mark.usefixtures("no_snapshots")
@pytest.mark.parametrize("gain", [Comparison(), Comparison(-10, 5, 300)], ids=["uncompared", "slightly_worse"])
def test_wiped_node_with_few_labels_takes_a_trained_log(fleet, monkeypatch, gain):
    fix_comparisons(monkeypatch, gain, 1.1, min_row_count=10)
    for host in fleet.hosts:
        fleet.restart_node(host, radar=replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96]}))
    fleet.run_rounds(10)

    assert set(wipe_node(fleet, fleet.hosts[3])) == {(), (Source.SHARED,)}


@pytest.mark.usefixtures("no_snapshots")
def test_wiped_node_that_took_the_new_log_follows_the_reversal(fleet, monkeypatch):
    fix_comparisons(monkeypatch, Comparison())
    for host in fleet.hosts:
        fleet.restart_node(host, radar=replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96]}))
    fleet.run_rounds(10)
    assert wipe_node(fleet, fleet.hosts[3])[-1] == (Source.SHARED,)

    for host in fleet.hosts:
        fleet.restart_node(host)

    assert fleet.list_served_sources(fleet.hosts[3], 15)[-1] == (Source.SHARED,)


@pytest.mark.parametrize("is_draft", [False, True])
def test_node_that_never_served_an_earlier_definition_returns_to_it_only_with_other_holders(
    trained_fleet, monkeypatch, is_draft
):
    """All comparisons favour the served encoder. The first node has joined after the change to that."""
    fix_comparisons(monkeypatch, Comparison(-50, 5, 300), 2, min_row_count=10)
    fleet = trained_fleet
    first, larger = fleet.hosts[0].config.fleet, replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96]})
    earlier_fleets = (replace(first, encoders=first.encoders | {"radar": larger}), first)
    deployment, build_config = fleet.simulation.deployment, fleet.simulation.deployment.build_node_config
    served_digests = () if is_draft else (compute_encoder_digests(earlier_fleets[0])["radar"],)
    deployment.build_node_config = lambda index, *items: replace(
        build_config(index, *items), earlier_fleets=earlier_fleets, served_digests=served_digests if index else ()
    )

    for host in fleet.hosts:
        fleet.change_encoders(host, radar=larger)

    assert fleet.list_served_sources(fleet.hosts[0], 35)[-1] == (Source.RETAINED if is_draft else Source.SHARED,)


@pytest.mark.usefixtures("no_snapshots")
def test_substitute_trains_on_samples_that_return_after_it_began_to_serve(fleet, monkeypatch):
    fix_comparisons(monkeypatch, Comparison(-50, 5, 300), 2, min_row_count=10)
    host = fleet.hosts[3]
    for item in fleet.hosts:
        fleet.restart_node(item, radar=replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]}))
    wipe_node(fleet, host)
    fleet.run_rounds(15)
    weights = host.node.served.model.encoders["radar"]

    host.node.add_samples(fleet.simulation.deployment.samples.render_validation_samples(3, 0, 1000))
    fleet.run_rounds(15)

    assert host.node.served.sources == (Source.RETAINED,)
    assert compute_distance(host.node.served.model.encoders["radar"], weights) > 0.1


def test_substitute_ends_once_no_other_holder_retains_an_encoder(fleet, monkeypatch):
    fix_comparisons(monkeypatch, Comparison())
    wiped, *others = fleet.hosts
    for host in fleet.hosts:
        fleet.restart_node(host, radar=replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96]}))
    assert wipe_node(fleet, wiped)[-1] == (Source.RETAINED,)

    for host in others:
        host.node.finish_rollout()

    assert fleet.list_served_sources(wiped, 22)[-1] == (Source.SHARED,)


def test_node_that_is_wiped_after_the_rollout_needs_no_substitute(fleet):
    roll_out_larger_encoder(fleet)
    fleet.run_rounds(7)

    assert set(wipe_node(fleet, fleet.hosts[3])) == {(), (Source.SHARED,)}


@pytest.mark.parametrize("has_custom_factory", [False, True])
def test_wiped_node_without_the_earlier_definition_does_not_follow_a_trial_of_a_rejected_encoder(
    trained_fleet, has_custom_factory, request
):
    if has_custom_factory:
        request.getfixturevalue("no_peer_definitions")
    fleet = trained_fleet
    for host in fleet.hosts:
        fleet.restart_node(host, radar=replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]}))
    fleet.hosts[1].node.finish_rollout()
    fleet.run_rounds(8)

    assert set(wipe_node(fleet, fleet.hosts[0])) == ({()} if has_custom_factory else {(), (Source.RETAINED,)})


@pytest.mark.parametrize("seed", [131, 7538, 7673, 7819, 20309, 25587])
def test_fault_schedule_with_an_empty_disk_in_a_rollout_has_no_failure(seed):
    assert run_seed(seed, "log").failures == []


@pytest.mark.parametrize(
    ("seeds", "is_substitute"), [((1, 0), True), ((0, 1, 0), False), ((0, 1, 0, 2), False), ((0, 1, 0, 1, 2), True)]
)
def test_withdrawn_definition_is_no_substitute_although_a_neighbour_serves_it(seeds, is_substitute):
    initial_config = LoneNode().config
    *earlier, config = (change_fleet(initial_config, seed=seed) for seed in seeds)
    config = replace(config, earlier_fleets=tuple(item.fleet for item in earlier))

    fetchable, _ = list_replaced_definitions(config, compute_encoder_digests(config.fleet))

    assert (1 in [definition.seed for definition in fetchable]) == is_substitute
