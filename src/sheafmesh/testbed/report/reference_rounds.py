"""The rounds at which a run's references are trained, and their metrics in those rounds."""

import math
from itertools import pairwise

import numpy as np

from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.models import list_metrics
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.references import ReferenceNode, compute_references
from sheafmesh.testbed.report.scores import References

# The references are trained again whenever the typical node's label count has grown by this factor.
MAX_SAMPLE_GROWTH = 1.5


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
            # Recovery is concave, so interpolation would understate the references at the first unexcused round.
            for time in (event.end_time, event.end_time + scenario.expect.recovery_rounds):
                rounds.add(min((number for number in scored_rounds if number >= time), default=scored_rounds[-1]))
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


def train_references(deployment: Deployment) -> References:
    """Return the references' metrics. They are cached on disk, so a launcher may call this while its fleet runs."""
    schedule, samples = Schedule(deployment), deployment.samples
    references = {}
    for round_number in list_reference_rounds(deployment, schedule) if schedule.scored_weights else ():
        nodes = [
            ReferenceNode(
                config=deployment.build_node_config(node.index),
                samples=samples.render_training_samples(node.index, round_number - 1),
                site=samples.get_site(node.index, round_number),
                is_scored=node.index in schedule.scored_weights,
                pre_drift_row_count=samples.get_pre_drift_sample_count(node.index, round_number),
            )
            for node in deployment.city.nodes
            if node.index not in samples.bad_label_nodes
        ]
        references[round_number] = {
            deployment.city.index_by_id[node_id]: {
                "local": list_metrics(scores.local),
                "central": list_metrics(scores.central),
            }
            for node_id, scores in compute_references(nodes, deployment.scenario.seed).items()
        }
    return references
