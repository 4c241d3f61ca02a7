import sys

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import Task, get_tasks
from sheafmesh.tasks.guard import GuardedTask
from tests.model.support import build_config, create_encoders, create_trainer, render_samples, run_rounds

BAD_LABEL = 2.0
OPTIONAL_HOOKS = ("count_scored_rows", "calibrate_outputs", "smooth_targets", "get_feature_scales", "create_experts")


class FragileTask(Task):
    """`hook` fails on labels of `BAD_LABEL`, or always if it is optional, by an exception or by returning `failure`."""

    output_size = 1

    def __init__(self, hook, failure):
        self.hook, self.failure = hook, failure
        if hook in (*OPTIONAL_HOOKS, "create_label_stalk"):
            setattr(self, hook, lambda *arguments: self.spoil_rows(hook, np.ones((2, 1)), np.ones((2, 1), bool)))

    def spoil_rows(self, hook, values, is_bad):
        if hook != self.hook or not is_bad.any():
            return values
        if self.failure == "exception":
            raise ZeroDivisionError("no echo")
        if self.failure == "exit":
            sys.exit("no echo")
        return np.where(is_bad, float(self.failure), values)

    def compute_targets(self, labels):
        return self.spoil_rows("compute_targets", labels.astype(np.float64), labels == BAD_LABEL)

    def convert_outputs(self, outputs):
        return torch.as_tensor(self.spoil_rows("convert_outputs", outputs.numpy(), outputs.numpy() < 1.7))

    def compute_metrics(self, predictions, labels):
        errors = self.spoil_rows("compute_metrics", np.abs(predictions - labels), labels == BAD_LABEL)
        return {"score": 100 * (1 - errors.mean())}


@pytest.mark.parametrize("failure", ["exception", "nan", "inf"])
@pytest.mark.parametrize(
    "hook", ["compute_targets", "convert_outputs", "compute_metrics", *OPTIONAL_HOOKS, "create_label_stalk"]
)
def test_failing_hook_leaves_both_tasks_trained_and_scored(hook, failure):
    config = build_config(("position",), ("beam",))
    definition = TaskDefinition(factory=f"{__name__}:FragileTask", arguments={"hook": hook, "failure": failure})
    fleet = replace(config.fleet, tasks={**config.fleet.tasks, "distance": definition})
    samples, config = render_samples(config, 300), replace(config, fleet=fleet, tasks=("beam", "distance"))
    distances = 2 + np.tanh(samples.inputs["position"][:, 0, :1])
    if hook in ("compute_targets", "compute_metrics"):
        distances[::7] = BAD_LABEL
    samples = SampleBatch(samples.inputs, {**samples.labels, "distance": distances})

    result = run_rounds(create_trainer(config, samples), create_encoders(config), 3)[-1]

    assert result.updates["position"].delta.any()
    assert result.task_scores["distance"].metrics["score"] > 50 and "beam" in result.task_scores
    assert np.isfinite(Predictor(config).predict(result.model, "beam", samples.inputs)).all()
    assert isinstance(get_tasks(config)["distance"], GuardedTask)


@pytest.mark.parametrize("failure", ["exception", "exit", "nan", "inf"])
def test_only_the_failing_rows_are_lost(failure, caplog):
    labels = np.array([[1], [BAD_LABEL], [4], [3]], np.float32)
    targets = GuardedTask(f"targets-{failure}", FragileTask("compute_targets", failure)).compute_targets(labels)
    task = GuardedTask(f"metrics-{failure}", FragileTask("compute_metrics", failure))

    np.testing.assert_array_equal(targets, [[1], [np.nan], [4], [3]])
    assert task.compute_metrics(labels + 0.25, labels) == {"score": 75}
    assert task.compute_metrics(labels[1:2], labels[1:2]) == {}
    assert caplog.text.count(f"task metrics-{failure}: compute_metrics failed") == 1


@pytest.mark.parametrize("row_count", [2, 3, 40])
def test_transposed_targets_stay_with_their_rows(row_count):
    task, labels = FragileTask("", ""), np.arange(row_count, dtype=np.float32)[:, None]
    task.compute_targets = lambda labels: np.array([labels[:, 0], -labels[:, 0]])
    np.testing.assert_array_equal(GuardedTask("distance", task).compute_targets(labels), np.hstack([labels, -labels]))


@pytest.mark.parametrize(
    "compute_targets",
    [
        lambda labels: np.hstack([labels, labels]) if BAD_LABEL in labels else labels,
        lambda labels: labels[labels != BAD_LABEL],
    ],
    ids=["more columns", "fewer rows"],
)
def test_targets_of_another_shape_cost_only_their_rows(compute_targets):
    task, labels = FragileTask("", ""), np.array([[BAD_LABEL], [1], [4], [3]], np.float32)
    task.compute_targets = compute_targets
    np.testing.assert_array_equal(GuardedTask("distance", task).compute_targets(labels), [[np.nan], [1], [4], [3]])


def test_any_exception_of_convert_labels_is_a_refusal():
    task = FragileTask("convert_labels", "exception")
    task.convert_labels = lambda array: {"near": 1}[array[0]]
    with pytest.raises(ValueError, match="convert_labels raised KeyError"):
        GuardedTask("distance", task).convert_labels(np.array(["far"]))
