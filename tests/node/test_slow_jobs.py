"""A node whose jobs take longer than a round."""

import weakref
from unittest.mock import Mock

import numpy as np

from sheafmesh.node.lateness import WINDOW_ROUND_COUNT
from tests.sync.log.support import create_line, cut_link, get_log_weights

JOB_ROUNDS, HEAL_ROUND, DELAY_JOB_COUNT = 3, 30, 2


def heal_fork(job_rounds):
    """Return the loser's status, and the rounds until its log has weights that the winners have had."""
    simulation = create_line(["radar"] * 3)
    winner, _, loser = simulation.hosts.values()
    simulation.run_until(5)
    simulation.timing = Mock(
        draw_job_times=lambda time, rng: (time, time + (job_rounds if rng is loser._rng else 0.05)),
        draw_commit_time=lambda time, _: time,
    )
    cut_link(simulation, 1, 2)
    winner_weights = set()
    for time in np.arange(5, 2 * HEAL_ROUND, 0.25):
        simulation.run_until(time)
        assert loser.get_status().is_ready
        winner_weights.add(get_log_weights(winner, "radar").tobytes())
        is_healed = get_log_weights(loser, "radar").tobytes() in winner_weights
        if time == HEAL_ROUND:
            assert not is_healed
            simulation.blocked_links.clear()
        elif time > HEAL_ROUND and is_healed:
            return loser.get_status(), time - HEAL_ROUND
    raise AssertionError(f"no heal with job_rounds = {job_rounds}")


def test_slow_loser_answers_in_every_round_and_heals_at_most_two_jobs_later():
    (fast_status, fast_rounds), (slow_status, slow_rounds) = map(heal_fork, (0.05, JOB_ROUNDS))
    assert fast_status.late_round_fraction == 0
    assert slow_status.late_round_fraction >= (HEAL_ROUND - 5) // JOB_ROUNDS / WINDOW_ROUND_COUNT
    assert fast_rounds < slow_rounds <= fast_rounds + DELAY_JOB_COUNT * JOB_ROUNDS


def test_job_does_not_keep_the_batches_that_the_buffer_has_copied():
    simulation = create_line(["radar"] * 2)
    simulation.timing = Mock(draw_job_times=lambda time, _: (time, time), draw_commit_time=lambda time, _: time)
    simulation.run_until(2.99)
    node, batch = simulation.hosts[0].node, simulation.deployment.samples.render_validation_samples(0, 0, 8)
    node.add_samples(batch)
    reference = weakref.ref(batch.inputs["radar"])
    del batch
    job = node.take_job(node._clock.get_seconds(3.99))
    assert reference() is not None
    job()
    assert reference() is None
