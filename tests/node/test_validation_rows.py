"""Which rows of a `validation_file` give the scores."""

import numpy as np
import pytest
import torch
from torch import nn

from benchmarks.task_study.node import VirtualNode
from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.storage.types import SampleBatch


class RootEncoder(nn.Linear):
    """Gives NaN for a value below -10."""

    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape[0], embedding_size)

    def forward(self, readings):
        return super().forward(torch.sqrt(readings + 10))


@pytest.mark.parametrize(("label_interval", "failing_count"), [(10, 0), (1, 1)])
def test_every_labelled_row_that_the_encoder_takes_is_scored(label_interval, failing_count):
    rng = np.random.default_rng(0)
    encoder = EncoderDefinition(input_shape=(2,), factory=f"{__name__}:RootEncoder", normalization="none")
    node = VirtualNode({"position": encoder}, {"beam": TaskDefinition()}, seed=0)
    readings, labels = rng.random((1024 * label_interval, 2)), np.full((1024 * label_interval, 32), np.nan, np.float32)
    labels[label_interval - 1 :: label_interval], readings[:failing_count] = np.eye(32)[0], -100
    node._node.set_validation_samples(SampleBatch({"position": readings}, {"beam": labels}))
    node.add_samples({"position": rng.random((100, 2)), "beam": rng.integers(32, size=100)})

    node.run_rounds(3)

    assert node.get_status().task_scores["beam"].row_count == 1024 - failing_count
