"""The results of a user's hooks leave the guard as plain values of the expected shape."""

import msgspec
import numpy as np
import torch

from sheafmesh.tasks import Task
from sheafmesh.tasks.guard import GuardedTask


class TensorStalk:
    def compute_contribution(self, labels):
        labels *= 2
        return torch.from_numpy(labels).mean(0, keepdim=True)

    def compute_harmonics(self, labels, count):
        return np.ones((labels.shape[1] + 1, 2))


class StalkTask(Task):
    output_size = np.int64(3)

    def compute_metrics(self, predictions, labels):
        return {}

    def create_label_stalk(self):
        return TensorStalk()


def test_output_size_of_a_numpy_type_can_be_encoded_in_the_metadata():
    assert msgspec.json.encode(GuardedTask("task", StalkTask()).output_size) == b"3"


def test_stalk_gets_copies_and_returns_arrays_of_the_expected_shape_or_nothing():
    stalk, labels = GuardedTask("task", StalkTask()).create_label_stalk(), np.ones((5, 3), np.float32)

    contribution = stalk.compute_contribution(labels)

    assert (contribution.dtype, contribution.tolist()) == (np.float64, [[2, 2, 2]])
    assert (labels == 1).all()
    assert stalk.compute_harmonics(labels, 1) is None
