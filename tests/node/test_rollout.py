"""A fleet changes its encoders node by node, in the simulator."""

import dataclasses
import math

import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import EncoderDefinition
from sheafmesh.mixture.acceptance import MIN_ROLLOUT_ROW_COUNT
from sheafmesh.mixture.records import SLOT_RECORD_PREFIX, decode_selection
from sheafmesh.mixture.selection import Source
from sheafmesh.model import served_head
from sheafmesh.node.definition import get_layouts
from sheafmesh.node.readiness import Readiness
from sheafmesh.sync.bound import compute_reconvergence_bound_rounds
from sheafmesh.testbed.checkers.regression import MAX_LOSS_POINTS
from sheafmesh.testbed.scoring import score_model
from tests.node.rollout_fleet import TRAINED_ROUND, Fleet
from tests.sync.log.support import block_downloads


@pytest.fixture
def fleet(trained_fleet):
    return trained_fleet


def test_encoder_that_only_some_nodes_know_disturbs_nobody(fleet):
    fleet.restart_node(fleet.hosts[1], sonar=EncoderDefinition(input_shape=(4,)))
    fleet.run_rounds(6)

    for status in (host.get_status() for host in fleet.hosts):
        assert all(link.is_up for link in status.links)
        assert (status.encoders["radar"].is_in_sync, status.rollout) == (True, None)
        assert not status.refusals.keys() & {"fleet_mismatch", "invalid_payload"}


def test_better_encoder_replaces_the_old_one_on_all_nodes_despite_restarts(fleet):
    larger = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96, 96]})
    old_sizes = {len(host.node.served.model.encoders["radar"]) for host in fleet.hosts}
    for host in [*fleet.hosts, *fleet.hosts]:
        old_weights = host.node.served.model.encoders["radar"]
        fleet.restart_node(host, radar=larger)
        np.testing.assert_array_equal(host.node.served.model.encoders["radar"], old_weights)

    fleet.finish_rollouts(150)
    fleet.run_rounds(3)

    for host in fleet.hosts:
        assert len(host.node.served.model.encoders["radar"]) not in old_sizes
        assert host.node.served.is_in_sync
        records = host.store.load_checkpoint().records
        slots = decode_selection(records).slots
        assert all(slot.digests["radar"] == host.get_status().encoder_digests["radar"] for slot in slots.values())
        assert {int(key.split("/")[1]) for key in records if key.startswith(SLOT_RECORD_PREFIX)} == slots.keys()


def score_large_nodes(fleet):
    """Return each large node's score on 2,000 new rows, and the mean of their scores on about 30 held-out rows each."""
    hosts, render_samples = fleet.hosts[:3], fleet.simulation.deployment.samples.render_validation_samples
    scores = [score_model(host.config, host.node.served.model, render_samples(host.index, 0, 2000)) for host in hosts]
    return [score.points for score in scores], np.mean([host.get_status().held_out_score for host in hosts])


def test_worse_encoder_never_serves_and_undoing_the_change_resumes_the_old_log(fleet):
    narrow = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    old_scores, old_held_out_score = score_large_nodes(fleet)
    for host in fleet.hosts:
        fleet.restart_node(host, radar=narrow)
    for _ in range(25):
        fleet.run_rounds(1)
        assert [host.node.served.sources for host in fleet.hosts] == [(Source.RETAINED,)] * len(fleet.hosts)

    assert all(rollout.gain < -5 for rollout in fleet.get_rollouts())
    scores, held_out_score = score_large_nodes(fleet)
    assert scores == pytest.approx(old_scores, abs=MAX_LOSS_POINTS)
    assert held_out_score == pytest.approx(old_held_out_score, abs=5)

    for host in fleet.hosts:
        fleet.restart_node(host)
        assert host.get_status().encoders["radar"].trained_index >= TRAINED_ROUND - 5
    fleet.finish_rollouts(60)


def test_status_names_the_required_action_only_while_too_few_rows_can_decide(fleet):
    host, larger = fleet.hosts[3], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96, 96]})
    fleet.restart_node(host, radar=larger)
    fleet.run_rounds(3)
    assert "validation_file" in host.get_status().rollout.required_action

    for other in fleet.hosts[:3]:
        fleet.restart_node(other, radar=larger)
    fleet.run_rounds(6)

    assert fleet.hosts[1].get_status().rollout.required_action is None


def test_retained_model_replaces_its_stepped_weights_after_a_deletion(fleet):
    host, narrow = fleet.hosts[0], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    fleet.restart_node(host, radar=narrow)
    before = host.node.served.model
    fleet.run_rounds(2)
    np.testing.assert_array_equal(host.node.served.model.private["stepped/radar"], before.private["stepped/radar"])

    remaining = fleet.simulation.deployment.samples.render_round_samples(0, 0).select_rows(slice(200))
    host.node.add_samples(dataclasses.replace(remaining, is_replacement=True, withdrawn_count=200), len(remaining))
    fleet.run_rounds(2)

    after = host.node.served.model
    np.testing.assert_array_equal(after.encoders["radar"], before.encoders["radar"])
    assert not np.array_equal(after.private["stepped/radar"], before.private["stepped/radar"])


def test_operator_can_end_a_rollout(fleet):
    host, smaller = fleet.hosts[3], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [4]})
    fleet.restart_node(host, radar=smaller)
    host.node.finish_rollout()

    fleet.finish_rollouts(10)


def test_new_samples_compare_the_models_too(monkeypatch):
    monkeypatch.setattr(served_head, "compute_source_weights", lambda *_: {})  # A kernel head would hide the encoder.
    fleet = Fleet(sample_rate_per_round=30)  # Each node then compares on over 100 rows.
    for host in fleet.hosts:
        fleet.restart_node(host, radar=replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]}))
    fleet.run_rounds(12)

    rollouts = fleet.get_rollouts()
    assert all(rollout.arrival_gain < -5 for rollout in rollouts)
    assert sum(rollout.arrival_row_count for rollout in rollouts) >= 3 * MIN_ROLLOUT_ROW_COUNT


def test_promotion_survives_a_kill_before_the_new_encoder_is_ready(fleet):
    host, smaller = fleet.hosts[3], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [4]})
    fleet.restart_node(host, radar=smaller)
    host.node.finish_rollout()
    fleet.run_rounds(1)
    assert not host.node.has_pending_request
    assert host.get_status().rollout

    fleet.restart_node(host, radar=smaller)

    fleet.finish_rollouts(10)


def roll_out_larger_encoder(fleet):
    larger = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [96, 96]})
    for host in fleet.hosts:
        fleet.restart_node(host, radar=larger)
    fleet.finish_rollouts(150)


def test_disk_from_before_a_finished_rollout_never_serves_its_old_encoder(fleet):
    host = fleet.hosts[3]
    image = host.store.copy_image()
    roll_out_larger_encoder(fleet)

    host.replace_disk(image)
    host.start_process()
    sources = fleet.list_served_sources(host, 3)
    host.kill_process()
    host.start_process()
    sources += fleet.list_served_sources(host, 12)

    assert set(sources) == {(), (Source.SHARED,)}
    assert host.node.served.is_in_sync


def test_old_disk_waits_for_an_unfinished_rollout_at_most_for_the_bound(fleet, monkeypatch):
    host, narrow = fleet.hosts[3], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    image = host.store.copy_image()
    for item in fleet.hosts:
        fleet.restart_node(item, radar=narrow)
    fleet.run_rounds(3)
    monkeypatch.setattr(Readiness, "_get_required_evidence", lambda *_: math.inf)
    host.replace_disk(image)
    host.start_process()

    bound_rounds = compute_reconvergence_bound_rounds(host.config.fleet, get_layouts(host.config.fleet), 0)
    sources = fleet.list_served_sources(host, bound_rounds)

    assert (set(sources[:-3]), sources[-1]) == ({()}, (Source.RETAINED,))


def test_old_disk_that_cannot_fetch_the_new_log_serves_its_retained_encoder_at_the_bound(fleet):
    host = fleet.hosts[3]
    image = host.store.copy_image()
    roll_out_larger_encoder(fleet)
    transmit_datagram = block_downloads(fleet.simulation, sender_index=2)
    host.replace_disk(image)
    host.start_process()

    bound_rounds = compute_reconvergence_bound_rounds(host.config.fleet, get_layouts(host.config.fleet), 0)
    sources = fleet.list_served_sources(host, bound_rounds)
    assert (set(sources[:-3]), sources[-1]) == ({()}, (Source.RETAINED,))

    fleet.simulation.links.transmit_datagram = transmit_datagram
    sources = fleet.list_served_sources(host, bound_rounds)
    assert all(sources)
    assert sources[-1] == (Source.SHARED,)


def test_slow_restart_into_a_rollout_serves_the_retained_encoder_after_the_catch_up(fleet):
    narrow = replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    fleet.hosts[1].kill_process()
    for host in (fleet.hosts[0], *fleet.hosts[2:]):
        fleet.change_encoders(host, radar=narrow)
    fleet.simulation.run_until(fleet.simulation.time + 8)
    fleet.change_encoders(fleet.hosts[1], radar=narrow)

    sources = fleet.list_served_sources(fleet.hosts[1], 12)

    assert (sources[0], sources[-1]) == ((), (Source.RETAINED,))


@pytest.mark.parametrize(
    ("is_changed", "has_custom_factory"),
    [(False, False), (True, False), (True, True)],
    ids=["old_definition", "new_definition", "custom_factory"],
)
def test_node_that_is_wiped_during_a_rollout_does_not_serve_an_untrained_encoder(
    fleet, is_changed, has_custom_factory, request
):
    if has_custom_factory:
        request.getfixturevalue("no_peer_definitions")
    wiped, narrow = fleet.hosts[3], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [1]})
    for host in fleet.hosts[: 3 + is_changed]:
        fleet.restart_node(host, radar=narrow)
    wiped.replace_disk()
    wiped.start_process()

    is_fetched = is_changed and not has_custom_factory
    assert set(fleet.list_served_sources(wiped, 14)) == ({(), (Source.RETAINED,)} if is_fetched else {()})
    assert wiped.get_status().is_catching_up != is_fetched

    for host in fleet.hosts:
        fleet.change_encoders(host)
    assert fleet.list_served_sources(wiped, 15)[-1] == (Source.SHARED,)


def test_node_that_is_wiped_as_a_rollout_starts_answers_within_the_bound_about_as_well_as_before(fleet):
    host, encoder = fleet.hosts[2], fleet.encoders["radar"]
    similar = replace(encoder, arguments={"hidden_sizes": [size + 1 for size in encoder.arguments["hidden_sizes"]]})
    samples = fleet.simulation.deployment.samples.get_evaluation(host.config, 0).render_test_samples()
    earlier_points = score_model(host.config, host.node.served.model, samples).points
    for item in fleet.hosts:
        fleet.change_encoders(item, radar=similar)
    fleet.run_rounds(1)
    host.replace_disk()
    host.start_process()

    bound_rounds = compute_reconvergence_bound_rounds(host.config.fleet, get_layouts(host.config.fleet), 0)
    sources = fleet.list_served_sources(host, bound_rounds)

    assert (set(sources[:-3]), sources[-1]) == ({()}, (Source.SHARED,))
    assert score_model(host.config, host.node.served.model, samples).points > earlier_points - 2


def test_restart_into_a_rollout_serves_the_stored_model_under_a_new_round_before_any_job(fleet):
    host, smaller = fleet.hosts[0], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [4]})
    before = host.node.served
    host.kill_process()
    fleet.simulation.run_until(before.round + 2.1)
    fleet.change_encoders(host, radar=smaller)
    fleet.simulation.run_until(before.round + 2.9)

    served = host.node.served
    assert (served.round, served.sources) == (before.round + 2, (Source.RETAINED,))
    assert "trained_rounds" not in host.get_status().counters
    assert host.store.load_checkpoint().round == served.round
    np.testing.assert_equal(dict(served.model.private), dict(before.model.private))
    fleet.simulation.run_until(before.round + 3.99)
    assert (host.node.served.round, host.get_status().counters["trained_rounds"]) == (before.round + 3, 1)


def test_disk_stays_current_through_starts_that_each_end_before_a_job(fleet):
    host, smaller = fleet.hosts[0], replace(fleet.encoders["radar"], arguments={"hidden_sizes": [4]})
    first_round = host.node.served.round + 2
    for round_number in range(first_round, first_round + 8, 2):
        host.kill_process()
        fleet.simulation.run_until(round_number + 0.1)
        fleet.change_encoders(host, radar=smaller)
        fleet.simulation.run_until(round_number + 0.9)

        assert (host.node.served.round, host.node.served.sources) == (round_number, (Source.RETAINED,))
