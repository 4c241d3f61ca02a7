"""Runs one schedule of long faults with real training, and applies the report's checkers with no exceptions."""

import tempfile
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from statistics import fmean

import numpy as np

from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.regression import BASELINE_SCORE_COUNT, list_group_regressions
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import Scenario
from sheafmesh.testbed.simulator.host import FIRST_EXTRA_SAMPLE_NUMBER, Host
from sheafmesh.testbed.simulator.long_schedule import SCHEDULE, LongSchedule, draw_schedule
from sheafmesh.testbed.simulator.observer import combine_observers
from sheafmesh.testbed.simulator.recording import RecordingObserver
from sheafmesh.testbed.simulator.runner import start_record
from sheafmesh.testbed.simulator.seed_search import SeedResult, run_to_end
from sheafmesh.testbed.simulator.serving_invariants import ServingInvariants
from sheafmesh.testbed.simulator.simulation import Simulation

# Every periodic round of `simulate` is kept this long after an event starts or ends, and then one in this many.
DENSE_SCORING_ROUNDS = 100
SPARSE_SCORING_STRIDE = 20
CONTROL_ROUNDS = 100
MIN_GAIN_POINTS = 1.0


class _LongObserver(RecordingObserver):
    """Raises a node's errors, and scores rarely where nothing has happened for a long time."""

    def __init__(self, deployment: Deployment, output_directory: Path) -> None:
        super().__init__(deployment, output_directory)
        schedule, events = self._models.schedule, deployment.scenario.events
        schedule.scored_rounds = schedule.periodic_rounds
        change_times = [0, *(event.start_time for event in events), *(event.end_time for event in events)]
        heal_rounds = {heal.event.end_time + (heal.bound_rounds or 0) for heal in schedule.heals}
        schedule.probed_rounds -= {
            number
            for index, number in enumerate(schedule.periodic_rounds[:-1])
            if index % SPARSE_SCORING_STRIDE
            and not any(-DENSE_SCORING_ROUNDS / 5 <= number - start <= DENSE_SCORING_ROUNDS for start in change_times)
        } - heal_rounds
        schedule.scored_rounds = [number for number in schedule.periodic_rounds if number in schedule.probed_rounds]

    def observe_error(self, error: Exception) -> None:
        raise error

    def _is_captured(self, sender_id: str, time: float) -> bool:
        return int(time) + 1 in self._models.schedule.probed_rounds and super()._is_captured(sender_id, time)


def draw_scenario(seed: int) -> Scenario:
    """Return the seed's fleet and events."""
    return draw_schedule(seed).build_scenario()


def run_seed(seed: int, overrides: Sequence[str] = (), has_faults: bool = True) -> SeedResult:
    """Simulate and evaluate the seed's schedule, or without `has_faults` its fleet alone, as a control."""
    return run_schedule(draw_schedule(seed) if has_faults else draw_control_schedule(seed), overrides)


def draw_control_schedule(seed: int) -> LongSchedule:
    """Return the seed's fleet without its faults."""
    schedule = draw_schedule(seed)
    round_count = min(schedule.round_count, CONTROL_ROUNDS)
    return LongSchedule(seed, schedule.rng, schedule.sensors, schedule.groups, round_count=round_count)


def run_schedule(
    schedule: LongSchedule, overrides: Sequence[str] = (), inspect_end: Callable[[Simulation], None] | None = None
) -> SeedResult:
    """Simulate and evaluate `schedule`. `inspect_end` gets the finished simulation."""
    result, start_seconds = SeedResult(schedule.seed), time.process_time()
    result.coverage.update(f"episode.{name}" for name in schedule.episodes)
    deployment = Deployment(schedule.build_scenario(), overrides)
    result.coverage["full_days"] = int(deployment.scenario.round_count > SCHEDULE.day_rounds)
    with tempfile.TemporaryDirectory() as directory:
        start_record(deployment, "long-faults", Path(directory))
        recording, serving = _LongObserver(deployment, Path(directory)), ServingInvariants()
        simulation = Simulation(deployment, combine_observers(recording, serving))
        _schedule_extra_samples(simulation, schedule)
        if not run_to_end(simulation, recording, result):
            return result
        if inspect_end:
            inspect_end(simulation)
        result.failures += serving.failures
        run = Run([Path(directory)])
        for findings in find_violations(run).values():
            for finding in findings:
                result.add_finding(run, finding)
        result.worst_loss_points = max((item.loss_points for _, item in list_group_regressions(run)), default=0.0)
        if schedule.labelling_round is not None:
            _check_gain(run, schedule.labelling_round, result)
    result.coverage["served_rounds"] = serving.served_round_count
    result.coverage["scores"] = len(run.observations.scores)
    result.coverage["cpu_seconds"] = round(time.process_time() - start_seconds)
    return result


def _schedule_extra_samples(simulation: Simulation, schedule: LongSchedule) -> None:
    samples = simulation.deployment.samples
    for index, host in simulation.hosts.items():
        group_name = simulation.deployment.city.nodes[index].group.name
        if group_name == "copies":
            batch = samples.render_round_samples(index, 0)
            copies = batch.select_rows(np.tile(np.arange(len(batch)), SCHEDULE.copy_count))
            simulation.schedule_call(0, index, partial(_store_samples, host, copies))
        elif group_name == "learner" and schedule.labelling_round is not None:
            batch = samples.render_validation_samples(index, schedule.labelling_round, SCHEDULE.new_label_count)
            simulation.schedule_call(schedule.labelling_round + 0.5, index, partial(_store_samples, host, batch))


def _store_samples(host: Host, batch: SampleBatch) -> None:
    host.store_samples(range(FIRST_EXTRA_SAMPLE_NUMBER, FIRST_EXTRA_SAMPLE_NUMBER + len(batch)), batch)


def _check_gain(run: Run, labelling_round: int, result: SeedResult) -> None:
    """Compare the cut-off node's best score before its new labels with its last ones `learning_rounds` later.

    The mean of its earlier scores would credit the new labels with what it was still learning from the old ones.
    """
    index = run.deployment.city.index_by_id["learner-0"]
    scores = sorted((score.round, score.metrics["points"]) for score in run.observations.scores if score.node == index)
    before = max([points for number, points in scores if number <= labelling_round][-BASELINE_SCORE_COUNT:])
    last_round = labelling_round + SCHEDULE.learning_rounds
    after = fmean([points for number, points in scores if number <= last_round][-BASELINE_SCORE_COUNT:])
    if after < before + MIN_GAIN_POINTS:
        detail = f"scored {before:.1f} points before {SCHEDULE.new_label_count} new labels and {after:.1f} after them"
        result.failures.append(f"learning: in round {labelling_round}, the cut-off node {detail}")
