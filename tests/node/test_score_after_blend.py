"""The score of a node with earlier models in the round in which a blend is declined or ends."""

import pytest

from sheafmesh.tasks import SCORE_METRIC, get_tasks
from tests.node.test_slots import create_pair, get_members, predict_beams, render_samples
from tests.sync.log.support import run_round

HEAL_ROUND = 16


def test_status_scores_the_served_model_in_every_round_after_a_lost_fork():
    simulation = create_pair(event=[{"kind": "partition", "round_range": [0, HEAL_ROUND], "targets": ["small"]}])
    host, samples = simulation.hosts[0], render_samples(simulation)
    run_round(simulation, 1)
    host.node._selector.trainer.set_validation_samples(samples)
    run_round(simulation, HEAL_ROUND - 1)
    assert host.node._selector.selection.slots  # Whether they have a weight varies from round to round.
    mixed_round_count = 0

    for round_number in range(HEAL_ROUND, HEAL_ROUND + 14):
        run_round(simulation, round_number)

        outputs = predict_beams(simulation, host.node.served.model)
        expected = get_tasks(host.config)["beam"].compute_metrics(outputs, samples.labels["beam"])[SCORE_METRIC]
        assert host.get_status().held_out_score == pytest.approx(expected, abs=0.15)
        mixed_round_count += bool(get_members(simulation))
    assert mixed_round_count
