import dataclasses
from functools import partial

import numpy as np
import pytest

from sheafmesh.sync import outer
from sheafmesh.sync.engine import Fault
from sheafmesh.testbed.simulator.simulation import create_simulation
from tests.sync.log.support import count_events, get_encoder_statuses, get_relay, run_round


def get_faults(simulation):
    return {index: status.fault for index, status in get_encoder_statuses(simulation).items() if status.fault}


def get_sequencer_index(simulation):
    return next(index for index, status in get_encoder_statuses(simulation).items() if status.depth == 0)


def create_fleet(holder_count, topology="geometric", **keys):
    """Return holders that contribute in every round, with few enough rows for quick rounds."""
    group = {"name": "n", "node_count": holder_count, "sensor_sets": ["camera"], "packet_loss": 0}
    group |= {"sample_count_range": [48, 48]}
    return create_simulation(["encoder.privacy=off"], group=[group], topologies={"main-area": topology}, **keys)


def corrupt_replay(simulation, index, monkeypatch):
    """Make one node's expansion of entries wrong, and return the function that repairs it."""
    weights = simulation.hosts[index].node._engine._holders["camera"]._weights
    start_replay, expand_factor = weights.start_replay, outer.expand_factor

    def replay_with_wrong_product(replay_chain):
        with monkeypatch.context() as context:
            context.setattr(outer, "expand_factor", lambda *arguments: expand_factor(*arguments) + np.float32(0.1))
            return replay_chain()

    weights.start_replay = lambda chain: partial(replay_with_wrong_product, start_replay(chain))
    return partial(delattr, weights, "start_replay")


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
    assert all(status.is_in_sync for status in get_encoder_statuses(simulation).values())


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
        assert get_encoder_statuses(simulation)[1].refused_peers == (simulation.hosts[faulty_index].id,)


def test_votes_revert_and_replace_a_sequencer_whose_own_check_misses_its_wrong_steps():
    event = {"kind": "faulty_compute", "round_range": [14, 60], "targets": ["n"], "factor": -1, "role": "sequencer"}
    simulation = create_fleet(14, event=[event])
    run_round(simulation, 13)
    faulty_index = get_sequencer_index(simulation)
    get_relay(simulation, faulty_index).inspector.verify_step = lambda *_: True
    assert count_events(simulation, "reverts") == 0
    run_round(simulation, 30)
    assert count_events(simulation, "reverts") == 1
    assert get_sequencer_index(simulation) != faulty_index
    assert all(status.is_in_sync for status in get_encoder_statuses(simulation).values())
    assert count_events(simulation, "replica_drifts") == 0
