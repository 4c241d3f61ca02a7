"""A user's task whose number of targets follows from its labels."""

import dataclasses

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import Member, ModelState, TrainingPlan
from sheafmesh.model.validation import ALL_SENSORS
from sheafmesh.node.learner import JobInput, Learner
from sheafmesh.node.saved_model import select_private
from sheafmesh.storage.types import SampleBatch
from sheafmesh.tasks import Task
from sheafmesh.tasks.guard import GuardedTask
from tests.model import test_sensor_subsets as subsets
from tests.model.support import create_encoders


class LevelTask(Task):
    output_size = 1

    def compute_targets(self, labels):
        return torch.nn.functional.one_hot(torch.tensor(labels[:, 0]).long())

    def convert_outputs(self, outputs):
        return outputs.argmax(dim=1, keepdim=True).float()

    def compute_metrics(self, predictions, labels):
        return {"score": 100 * np.mean(predictions == labels)}


FLEET = replace(subsets.CONFIG.fleet, tasks={"level": TaskDefinition(factory=f"{__name__}:LevelTask")})
CONFIG = replace(subsets.CONFIG, fleet=FLEET, sensors=("position",), tasks=("level",))


@pytest.mark.parametrize("levels", [[0, 0, 0, 1, 2], [2, 2, 0], [0, 0, 2], [0, -1, 0, 3], [1, 0], [1]])
def test_only_a_label_that_raises_has_no_target(levels):
    targets = GuardedTask("level", LevelTask()).compute_targets(np.float32(levels)[:, None])

    expected = np.where(np.less(levels, 0)[:, None], np.nan, np.eye(max(levels) + 1)[levels])
    np.testing.assert_array_equal(targets, expected)


def test_linked_node_learns_a_class_that_arrives_later():
    positions = subsets.create_samples(0, 600).inputs["position"]
    labels = np.digitize(positions[:, :1], [-0.3, 0.3]).astype(np.float32)
    samples, encoders = SampleBatch({"position": positions}, {"level": labels}), create_encoders(CONFIG)
    first, later = (samples.select_rows(np.flatnonzero(mask)) for mask in (labels < 2, labels == 2))
    learners, messages, models = [Learner(CONFIG, {}, None, seed) for seed in range(2)], [{}, {}], []
    for number in range(8):
        for index, learner in enumerate(learners):
            batches = [first] * (number == 0) + [later] * (number == 4 and index == 1)
            job = JobInput(number, lambda: encoders, batches, {"peer": b"key"}, messages[1 - index], TrainingPlan)
            messages[index] = (result := learner.run_round(job)).projections
        models.append(result.training.model)

    private = select_private(CONFIG, CONFIG.sensors, dict(models[-1].private))
    member = Member(dataclasses.replace(models[0], config=CONFIG), {"level": {ALL_SENSORS: 0.5}})
    predictions = Predictor(CONFIG).predict(ModelState(encoders, private, members=(member,)), "level", samples.inputs)

    assert np.mean(predictions == labels) > 0.9
