"""A regression output that no sample labels has no value to answer."""

import numpy as np
import pytest

from benchmarks.task_study.node import VirtualNode
from sheafmesh.config import EncoderDefinition, TaskDefinition


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-unlabelled-output-is-zero.md")
def test_output_without_any_label_is_not_answered_with_a_number():
    task = TaskDefinition(factory="regression", arguments={"output_size": 2})
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"rate": task}, 0)
    positions = np.random.default_rng(0).random((100, 2))
    samples = {"position": positions, "rate": positions * (1, np.nan)}
    node.add_samples(samples)
    node.run_rounds(4)

    assert np.isnan(node.predict_rows(samples)[:, 1]).all()
