"""What a node in a rollout reports about the new encoder, to its neighbours and to the operator."""

import pytest
from msgspec.structs import replace

from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.node.summary import summarize_status
from sheafmesh.storage.types import SampleBatch
from tests.node.lone_node import LONE_CONFIG, LoneNode, change_encoder, create_noisy_samples, fix_comparisons


@pytest.mark.parametrize(("points", "expected"), [(-12, -12), (5, 0)])
def test_neighbours_learn_of_a_loss_that_is_not_significant(start_node, monkeypatch, points, expected):
    lone = start_node("shared")
    fix_comparisons(monkeypatch, Comparison(points, 25, 20, points, 40))
    lone.restart_node(change_encoder(lone.config, "radar", arguments={"hidden_sizes": [1]}))
    lone.run_rounds(3)
    selector = lone.node._selector

    assert selector.pool_losses([selector.pool_gains([])])["radar"].points == expected


def test_summary_has_the_score_of_the_new_encoder_and_not_that_of_the_replaced_one(start_node):
    lone = start_node("retained")
    served = lone.run_rounds(3)[-1]
    status = replace(lone.node.get_status(lone.now), live_score=served.score)
    expected = lone.measure_accuracy(lone.node._committed_result.fitted.current.model)
    assert expected < served.score - 15

    points = summarize_status(status, lone.config).encoder_points

    assert all(name.endswith(" in rollout") for name in points)
    assert list(points.values()) == pytest.approx([expected] * 2, abs=7)


def test_task_with_equal_labels_needs_no_independent_rows():
    lone = LoneNode(replace(LONE_CONFIG, tasks=("beam", "blockage")))
    samples = create_noisy_samples(lone.config, 500, seed=0)
    labels = {**samples.labels, "blockage": 0 * samples.labels["blockage"]}
    lone.node.add_samples(SampleBatch(samples.inputs, labels, is_replacement=True), 500)

    lone.run_rounds(2)

    assert lone.node._committed_result.fitted.observation.label_counts == {"beam": 500, "blockage": 0}
