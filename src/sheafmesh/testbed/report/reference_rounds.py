"""The rounds at which a run's references are trained, and their metrics in those rounds."""

import math
import multiprocessing
import os
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import pairwise

import numpy as np

from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.references import ReferenceMetrics, ReferenceNode, compute_references, leave_interrupts_to_parent
from sheafmesh.testbed.report.scores import ADAMW_CENTRAL, References

# The references are trained again whenever the typical node's label count has grown by this factor.
MAX_SAMPLE_GROWTH = 1.5
# The plain references are trained for the earlier rounds only if one is this close to the product's in the last.
PLAIN_MARGIN_POINTS = 5.0
MIN_RENDERED_NODES_PER_PROCESS = 250
_REFERENCE_NAMES = {
    "local": ("product_local", "plain_local"),
    "central": ("product_central", "plain_central", "lossless_central"),
    ADAMW_CENTRAL: ("product_central", "plain_central"),
}


def list_reference_rounds(deployment: Deployment, schedule: Schedule) -> list[int]:
    """Return the scored rounds at which to train the references. Other rounds' scores are interpolated.

    Without arrivals or drift one training serves all rounds exactly.
    """
    scenario, scored_rounds = deployment.scenario, schedule.scored_rounds
    rounds = {scored_rounds[-1]}
    for event in scenario.events:
        if event.kind == "drift":
            rounds.add(
                max((number for number in scored_rounds if number <= event.start_time), default=scored_rounds[0])
            )
            # Recovery is concave, so interpolation would understate the references at the first non-exempt round.
            for time in (event.end_time, event.end_time + scenario.expect.recovery_rounds):
                rounds.add(min((number for number in scored_rounds if number >= time), default=scored_rounds[-1]))
        elif event.kind == "input_shift":  # The test samples change abruptly, so nothing is interpolated across that.
            for exempt_rounds in schedule.list_exempt_rounds(event):
                rounds.update([number for number in scored_rounds if number < exempt_rounds.start][-1:])
                for time in (exempt_rounds.start, exempt_rounds.stop):
                    rounds.update([number for number in scored_rounds if number >= time][:1])
    if not schedule.scored_weights or not any(group.sample_rate_per_round for group in scenario.groups):
        return sorted(rounds)

    log_counts = {
        number: np.mean(
            [math.log1p(deployment.samples.get_sample_count(i, number - 1)) for i in schedule.scored_weights]
        )
        for number in scored_rounds
    }
    if scenario.expect.deadline_round is not None:
        rounds.add(min(number for number in scored_rounds if number >= scenario.expect.deadline_round))
    later_round = scored_rounds[-1]
    for earlier, current in reversed(list(pairwise(scored_rounds))):
        if current in rounds or log_counts[later_round] - log_counts[earlier] > math.log(MAX_SAMPLE_GROWTH):
            rounds.add(current)
            later_round = current
    return sorted(rounds | {scored_rounds[0]})


def train_references(
    deployment: Deployment, report_progress: Callable[[float], None] = lambda fraction: None
) -> References:
    """Return the references' metrics. They are cached on disk, so a launcher may call this while its fleet runs."""
    schedule, samples = Schedule(deployment), deployment.samples
    rounds = list_reference_rounds(deployment, schedule) if schedule.scored_weights else []
    fleets: list[list[ReferenceNode]] = [[] for _ in rounds]
    indices = sorted(set(range(deployment.scenario.node_count)) - samples.bad_label_nodes)
    for index, all_samples in zip(indices, render_fleet_samples(deployment, indices), strict=True):
        config = deployment.build_node_config(index)
        for round_number, nodes in zip(rounds, fleets, strict=True):
            nodes.append(
                ReferenceNode(
                    config=config,
                    samples=all_samples.select_rows(slice(samples.get_sample_count(index, round_number - 1))),
                    evaluation=samples.get_evaluation(config, round_number),
                    is_scored=index in schedule.scored_weights,
                    pre_drift_row_count=samples.get_pre_drift_sample_count(index, round_number),
                    moves=samples.list_moves(index, round_number, is_declared=False),
                    declared_moves=samples.list_moves(index, round_number),
                )
            )
    weights = {deployment.node_ids[index]: weight for index, weight in schedule.scored_weights.items()}
    train_fleets = partial(compute_references, fleets, deployment.scenario.seed, report_progress=report_progress)
    results = train_fleets(plain_fleet_count=1)
    if results and any(
        _average_points(results[-1], weights, f"plain_{system}") + PLAIN_MARGIN_POINTS
        > _average_points(results[-1], weights, f"product_{system}")
        for system in ("local", "central")
    ):
        results = train_fleets()
    references = {}
    for round_number, result in zip(rounds, results, strict=True):
        # The trainer with the higher fleet mean counts. A choice for each node would select for noise.
        get_points = partial(_average_points, result, weights)
        best_names = {system: max(names, key=get_points) for system, names in _REFERENCE_NAMES.items()}
        references[round_number] = {
            deployment.city.index_by_id[node_id]: metrics
            | {system: metrics[name] for system, name in best_names.items()}
            for node_id, metrics in result.items()
        }
    return references


def render_fleet_samples(deployment: Deployment, indices: Sequence[int]) -> list[SampleBatch]:
    """Return all training samples of these nodes. One process would take minutes for a city's."""
    render_samples = partial(deployment.samples.render_training_samples, last_round=deployment.scenario.round_count - 1)
    process_count = min(len(os.sched_getaffinity(0)), len(indices) // MIN_RENDERED_NODES_PER_PROCESS)
    if process_count <= 1:
        return list(map(render_samples, indices))
    with multiprocessing.get_context("fork").Pool(process_count, _start_renderer, (render_samples,)) as pool:
        return pool.map(_render_node_samples, indices)


_render_samples: Callable[[int], SampleBatch]


def _start_renderer(render_samples: Callable[[int], SampleBatch]) -> None:
    global _render_samples
    _render_samples = render_samples
    leave_interrupts_to_parent()


def _render_node_samples(index: int) -> SampleBatch:
    return _render_samples(index)


def _average_points(nodes: ReferenceMetrics, weights: Mapping[str, float], name: str) -> float:
    """Return the fleet's mean for the reference `name`, or minus infinity if it was not trained."""
    points = [nodes[node_id][name]["points"] if name in nodes[node_id] else -math.inf for node_id in weights]
    return float(np.average(points, weights=list(weights.values())))
