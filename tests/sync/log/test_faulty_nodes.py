import dataclasses

import pytest
from msgspec.structs import replace

from sheafmesh.model.state import UpdateVerdict
from sheafmesh.sync import outer
from sheafmesh.sync.engine import Fault
from sheafmesh.sync.log import builder
from sheafmesh.sync.log.deletions import Deletion
from sheafmesh.sync.log.labels import DeletedLabels
from sheafmesh.sync.log.ledger import Credit
from sheafmesh.sync.log.messages import Complaint
from sheafmesh.sync.log.parameters import CHECKS
from sheafmesh.sync.log.tally import Revert
from tests.sync.log.faulty_fleet import (
    corrupt_replay,
    create_fleet,
    get_digests,
    get_faults,
    get_findings,
    get_holder,
    get_sequencer_index,
)
from tests.sync.log.support import count_events, create_line, get_encoder_statuses, get_relay, run_round


def test_sequencer_with_wrong_weights_is_replaced_and_changes_no_other_holder(monkeypatch):
    simulation = create_fleet(5)
    run_round(simulation, 8)
    faulty_index = get_sequencer_index(simulation)
    corrupt_replay(simulation, faulty_index, monkeypatch)
    run_round(simulation, 22)
    assert get_faults(simulation) == {faulty_index: Fault.WRONG_WEIGHTS}
    for index in simulation.hosts.keys() - {faulty_index}:
        status = simulation.hosts[index].get_status()
        assert "replica_drifts" not in status.counters
        assert status.encoders["camera"].is_in_sync
        assert status.encoders["camera"].sequencer != simulation.hosts[faulty_index].id


@pytest.mark.parametrize(
    ("role", "fraction", "fault"),
    [("holder", 0.2, Fault.HARMFUL_UPDATE), ("relay", 0.4, Fault.WRONG_SUM), ("sequencer", 1, Fault.WRONG_STEP)],
)
def test_node_with_negated_results_is_quarantined(role, fraction, fault):
    event = {"kind": "faulty_compute", "round_range": [8, 30], "targets": ["n"], "factor": -1}
    simulation = create_fleet(5, event=[event | {"role": role, "fraction": fraction}])
    run_round(simulation, 7)
    assert not get_faults(simulation)
    targets, sequencers = set(simulation.deployment.city.draw_targets(0)), {get_sequencer_index(simulation)}
    expected_indices = {"holder": targets, "relay": targets - sequencers, "sequencer": sequencers}[role]
    run_round(simulation, 20)
    assert get_faults(simulation) == dict.fromkeys(expected_indices, fault)
    assert count_events(simulation, "handovers") == 0
    assert all(status.is_in_sync for status in get_encoder_statuses(simulation).values())


def test_sequencer_with_only_wrong_steps_contributes_until_another_fault_is_proved():
    event = {"kind": "faulty_compute", "round_range": [8, 30], "targets": ["n"], "factor": -1, "role": "sequencer"}
    simulation = create_fleet(5, event=[event])
    run_round(simulation, 7)
    faulty_index = get_sequencer_index(simulation)
    relay = get_relay(simulation, faulty_index)
    full_weight = relay.state.position.head.fields.weight
    run_round(simulation, 18)
    assert get_faults(simulation) == {faulty_index: Fault.WRONG_STEP}
    assert get_sequencer_index(simulation) != faulty_index
    assert relay.state.position.head.fields.weight > 0.9 * full_weight
    relay.quarantine.record_failure(Fault.HARMFUL_UPDATE, simulation.time)
    run_round(simulation, 22)
    assert get_faults(simulation) == {faulty_index: Fault.HARMFUL_UPDATE}
    assert relay.state.position.head.fields.weight < 0.9 * full_weight


@pytest.mark.parametrize("has_own_check", [True, False])
def test_overstated_weight_reaches_no_entry_and_its_sender_is_named(has_own_check):
    simulation = create_fleet(3, "line")
    run_round(simulation, 6)
    faulty_index = 2 if get_sequencer_index(simulation) == 0 else 0
    accumulator = get_relay(simulation, faulty_index).accumulator
    add_part = accumulator.add_part
    accumulator.add_part = lambda part: add_part(dataclasses.replace(part, weight=100 * part.weight))
    if not has_own_check:
        get_relay(simulation, faulty_index).inspector.verify_sum = lambda *_: True
    for round_number in range(7, 12):
        run_round(simulation, round_number)
        assert get_relay(simulation, 1).state.position.head.fields.weight <= 3 * outer.MAX_CONTRIBUTION_WEIGHT
    if has_own_check:
        assert list(get_faults(simulation)) == [faulty_index]
    else:
        assert get_findings(simulation, 1).refused_peers == (simulation.hosts[faulty_index].id,)


def test_votes_revert_and_replace_a_sequencer_whose_own_check_misses_its_wrong_steps():
    event = {"kind": "faulty_compute", "round_range": [10, 60], "targets": ["n"], "factor": -1, "role": "sequencer"}
    simulation = create_fleet(14, event=[event])
    run_round(simulation, 9)
    faulty_index = get_sequencer_index(simulation)
    inspector = get_relay(simulation, faulty_index).inspector
    inspector.verify_total = inspector.verify_step = lambda *_: True
    assert count_events(simulation, "reverts") == 0
    run_round(simulation, 24)
    assert count_events(simulation, "reverts") == 1
    assert get_sequencer_index(simulation) != faulty_index
    assert all(status.is_in_sync for status in get_encoder_statuses(simulation).values())
    assert count_events(simulation, "replica_drifts") == 0


def test_holder_that_miscomputes_one_entry_repairs_its_weights_without_a_snapshot(monkeypatch):
    simulation = create_fleet(4)
    run_round(simulation, 8)
    repair_node = corrupt_replay(simulation, (get_sequencer_index(simulation) + 1) % 4, monkeypatch)
    run_round(simulation, 9)
    repair_node()
    assert len(set(get_digests(simulation).values())) == 2
    run_round(simulation, 11)
    assert len(set(get_digests(simulation).values())) == 1
    counts = [count_events(simulation, name) for name in ("replica_drifts", "quarantines", "snapshot_downloads")]
    assert counts == [1, 0, 0]


def test_wrong_snapshot_does_not_quarantine_the_holder_that_loaded_it():
    simulation = create_fleet(4)
    run_round(simulation, 8)
    index = (get_sequencer_index(simulation) + 1) % 4
    weights = get_holder(simulation, index)._weights
    weights.trained, weights._initial_weights = None, 2 * weights._initial_weights
    run_round(simulation, 26)
    assert count_events(simulation, "replica_drifts") > 0
    assert count_events(simulation, "quarantines") == 0
    assert len(set(get_digests(simulation).values())) == 1


@pytest.mark.parametrize("is_sequencer_faulty", [True, False])
def test_of_two_holders_the_one_that_contradicts_itself_is_named(monkeypatch, is_sequencer_faulty):
    simulation = create_fleet(2, "line")
    run_round(simulation, 8)
    faulty_index = get_sequencer_index(simulation) ^ (not is_sequencer_faulty)
    corrupt_replay(simulation, faulty_index, monkeypatch)
    run_round(simulation, 16)
    assert get_faults(simulation) == {faulty_index: Fault.WRONG_WEIGHTS}
    run_round(simulation, 16 + CHECKS.min_quarantine_rounds)
    assert get_findings(simulation, 1 - faulty_index).is_disputed
    assert "replica_drifts" not in simulation.hosts[1 - faulty_index].get_status().counters


@pytest.mark.parametrize("step_factor", [-1, 5])
def test_sequencer_discards_a_wrong_step_from_a_correct_total(monkeypatch, step_factor):
    simulation = create_fleet(3)
    run_round(simulation, 5)
    faulty_index = get_sequencer_index(simulation)

    def build_wrong_factor(codec, total, weight, basis, plan, *arguments):
        plan = plan._replace(step_size=step_factor * plan.step_size)
        return outer.build_entry_factor(codec, total, weight, basis, plan, *arguments)

    monkeypatch.setattr(builder, "build_entry_factor", build_wrong_factor)
    digests = get_digests(simulation)
    run_round(simulation, 7)
    assert get_faults(simulation) == {faulty_index: Fault.WRONG_STEP}
    assert get_digests(simulation) == digests


def test_relay_without_the_sensor_reports_its_wrong_sums():
    simulation = create_line(["camera", "radar", "camera"])
    run_round(simulation, 4)
    accumulator = get_relay(simulation, 1).accumulator
    take_total = accumulator.take_total

    def take_negated_total(entry):
        total = take_total(entry)
        return total and dataclasses.replace(total, values=-total.values, encoded=b"")

    accumulator.take_total = take_negated_total
    run_round(simulation, 8)
    assert get_faults(simulation) == {1: Fault.WRONG_SUM}


def test_only_the_refusals_of_several_neighbours_quarantine_a_node():
    simulation = create_fleet(3, "line")
    run_round(simulation, 3)
    inspector, complaint = get_relay(simulation, 1).inspector, Complaint(0, is_refusal=True)
    for peer_id in ["n-0"] * 6:
        inspector.receive_complaint(peer_id, complaint, simulation.time)
    assert not get_faults(simulation)
    for peer_id in ["n-2"] * 3:
        inspector.receive_complaint(peer_id, complaint, simulation.time)
    assert get_faults(simulation) == {1: Fault.OUT_OF_RANGE}


def test_trace_names_the_holder_whose_own_check_misses_its_negated_updates():
    event = {"kind": "faulty_compute", "round_range": [4, 60], "targets": ["n"], "factor": -1, "role": "holder"}
    simulation = create_fleet(8, event=[event | {"fraction": 1 / 8}])
    run_round(simulation, 3)
    (faulty_index,) = simulation.deployment.city.draw_targets(0)
    verifier = simulation.hosts[faulty_index].node._learner._trainer._verifier
    verifier.verify_delta = lambda *_: UpdateVerdict.ACCEPTED
    run_round(simulation, 5)
    sequencer = get_holder(simulation, get_sequencer_index(simulation))._sequencer
    sequencer._choose_revert = lambda *_: Revert(CHECKS.vote_interval)
    run_round(simulation, 6)
    del sequencer._choose_revert
    run_round(simulation, 22)
    assert get_faults(simulation) == {faulty_index: Fault.OPPOSED_SUM}


def test_trace_names_no_holder_whose_verified_updates_oppose_the_others(monkeypatch):
    simulation = create_fleet(4)
    run_round(simulation, 5)
    monkeypatch.setattr("sheafmesh.sync.log.inspection.is_opposed", lambda *_: True)
    sequencer = get_holder(simulation, get_sequencer_index(simulation))._sequencer
    sequencer._choose_revert = lambda *_: Revert(CHECKS.vote_interval)
    run_round(simulation, 6)
    del sequencer._choose_revert
    run_round(simulation, 20)
    assert get_relay(simulation, 0).state.position.head.fields.checks.total_norm
    assert count_events(simulation, "quarantines") == 0


@pytest.mark.parametrize(("novelty", "error_ratio", "expected_count"), [(0, 1.5, 1), (0.8, 1.5, 0), (0.8, 3, 1)])
def test_votes_revert_only_errors_beyond_the_noise_of_the_freshness(novelty, error_ratio, expected_count):
    simulation = create_fleet(13)
    run_round(simulation, 9)
    for host in simulation.hosts.values():
        trainer = host.node._learner._trainer
        trainer._verifier.compare_weights = lambda update, *_: dataclasses.replace(update, error_ratio=error_ratio)
        trainer._novelty = novelty
    run_round(simulation, 14)
    assert count_events(simulation, "reverts") == expected_count


def test_two_holders_against_two_report_a_dispute():
    simulation = create_fleet(4)
    run_round(simulation, 0)
    for index in (0, 1):
        weights = get_holder(simulation, index)._weights
        weights.trained, weights._initial_weights = None, 2 * weights._initial_weights
    run_round(simulation, 8)
    assert [get_findings(simulation, index).is_disputed for index in simulation.hosts] == [True] * 4
    assert count_events(simulation, "quarantines") == 0


def test_wiped_holder_catches_up_with_a_quarantined_one_and_becomes_the_sequencer():
    event = {"kind": "faulty_compute", "round_range": [4, 60], "targets": ["n"], "factor": 30, "role": "holder"}
    simulation = create_fleet(2, "line", event=[event | {"fraction": 0.5}])
    run_round(simulation, 10)
    (faulty_index,) = get_faults(simulation)
    old_head, host = get_relay(simulation, faulty_index).state.position.head, simulation.hosts[1 - faulty_index]
    host.replace_disk()
    simulation.run_until(24)
    digest = get_holder(simulation, faulty_index)._weights.trained.replica.digest
    run_round(simulation, 28)
    assert get_holder(simulation, faulty_index)._weights.trained.replica.digest == digest
    host.start_process()
    run_round(simulation, 38)
    assert list(get_faults(simulation)) == [faulty_index]
    assert host.node.served is not None
    assert get_holder(simulation, host.index)._follower.chain.has_ancestor(old_head.id)
    assert {(item.sequencer, item.is_in_sync) for item in get_encoder_statuses(simulation).values()} == {
        (host.id, True)
    }


@pytest.mark.parametrize(
    "changes",
    [
        {"deleted": DeletedLabels(weight=5000, label_count=10)},
        {"deleted": DeletedLabels(weight=7, label_count=10**6)},
        {"deleted": DeletedLabels(weight=7, label_count=10, pooled_count=1000)},
        {"reports": (Credit(Deletion(2**20), present_count=10**6),)},
        {"reports": (Credit(Deletion(2**20, 5, remaining_count=10**6), present_count=48),)},
    ],
)
def test_survey_with_a_deletion_count_out_of_range_is_refused_and_erases_nothing(changes):
    simulation = create_fleet(3, "line")
    run_round(simulation, 6)
    faulty_index = 2 if get_sequencer_index(simulation) == 0 else 0
    contributor = get_holder(simulation, faulty_index)._contributor
    summarize_labels = contributor.summarize_labels
    contributor.summarize_labels = lambda *arguments: replace(summarize_labels(*arguments), **changes)
    run_round(simulation, 11)
    fields = get_relay(simulation, 1).state.position.head.fields
    assert get_findings(simulation, 1).refused_peers == (simulation.hosts[faulty_index].id,)
    assert fields.progress.retraining_round == 0
    assert fields.ledger.get_credit(2**20) is fields.ledger.pool
