"""Nodes with too few labels to tell which of their models is better."""

import re

import pytest
from msgspec.structs import replace

from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.fault_search import run_seed
from sheafmesh.testbed.simulator.long_schedule import LongSchedule, draw_schedule
from sheafmesh.testbed.simulator.long_search import run_schedule
from sheafmesh.testbed.simulator.simulation import create_simulation


@pytest.mark.parametrize("seed", [6502, 700583])
def test_fault_schedule_with_few_labels_has_no_failure(seed):
    assert run_seed(seed, "log").failures == []


def score_small_node(overrides, seed):
    """Return its score beside a large node that has another task. Their encoder has two hidden units."""
    common = {"node_count": 1, "sensor_sets": ["camera"], "packet_loss": 0}
    groups = [
        common | {"name": name, "task_sets": [task], "sample_count_range": [count, count]}
        for name, task, count in zip(("small", "large"), ("beam", "blockage"), (60, 1000), strict=True)
    ]
    simulation = create_simulation(overrides, seed=seed, round_count=60, group=groups, topologies={"main-area": "line"})
    deployment, host = simulation.deployment, simulation.hosts[0]
    encoder = replace(deployment.fleet.encoders["camera"], arguments={"hidden_sizes": [2]})
    deployment.fleet = replace(deployment.fleet, encoders=deployment.fleet.encoders | {"camera": encoder})
    simulation.run_until(50.99)
    samples = deployment.samples.render_validation_samples(0, 0, 2000)
    return score_model(host.config, host.node.served.model, samples).points


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a few held-out rows cannot show that SHARED is worse")
def test_small_node_scores_as_well_in_the_mesh_as_alone():
    for seed in (2, 4, 6):  # Under some roundings one of them passes.
        assert score_small_node([], seed) >= score_small_node(["encoder.sync=none", "sheaf.mode=off"], seed) - 2


def run_eroding_fleet(*wipe_rounds, seed=10):
    """Return a fleet's failures. That of the default `seed` gets 3 points worse for the node `near` after round 10."""
    drawn = draw_schedule(seed)
    schedule = LongSchedule(drawn.seed, drawn.rng, drawn.sensors, drawn.groups, round_count=45)
    for number in wipe_rounds:
        schedule.add_event("wipe", number, number + 2, "near")
    return run_schedule(schedule).failures


def test_small_node_keeps_its_score_while_the_shared_encoder_gets_worse_for_it():
    assert run_eroding_fleet() == []


def test_small_node_keeps_its_score_through_a_wipe():
    assert run_eroding_fleet(30) == []


@pytest.mark.parametrize("seed", [62033, 34])
def test_no_node_falls_below_its_best_in_fault_free_fleets(seed):
    """Seed 34's `survivor` can lose 2.9 points, and its `near` 2.3. Only their losses of under 4 and 3 are expected."""
    failures = run_eroding_fleet(seed=seed)
    known_failure = re.compile(r"regression: .* 1 ready nodes of group (survivor score [23]|near score 2)\.\d points")

    if seed == 34 and failures and all(map(known_failure.match, failures)):
        pytest.xfail("journal/bugs/few-labels-fall-below-best.md")
    assert failures == []


def test_loser_of_a_fork_keeps_its_score_although_its_rows_cannot_show_the_loss():
    assert run_seed(81018, "log").failures == []
