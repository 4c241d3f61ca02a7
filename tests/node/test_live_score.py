from dataclasses import replace

import numpy as np
import pytest

from benchmarks.task_study.node import VirtualNode
from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.testbed.samples import concatenate_batches


@pytest.fixture
def node():
    """A node whose model predicts the 20 newest of its 620 labels wrongly, and most others correctly."""
    node = VirtualNode({"position": EncoderDefinition(input_shape=(2,))}, {"beam": TaskDefinition()}, 0, 8)
    rng = np.random.default_rng(0)
    for row_count, offset, round_count in ((568, 0, 12), (32, 0, 2), (20, 4, 2)):
        assert not node.get_status().live_score_drop
        points = rng.random((row_count, 2))
        node.add_samples({"position": points, "beam": (4 * points[:, 0]).astype(int) + offset})
        node.run_rounds(round_count)
    return node


def test_shift_lowers_the_live_score_and_withholds_the_held_out_score(node):
    status = node.get_status()

    assert (status.live_score, status.held_out_score, status.task_scores) == (0, None, {})
    assert status.live_score_drop > 70


def test_restart_keeps_the_window_and_predicts_no_loaded_row(node):
    expected = node.get_status().live_task_scores["beam"]

    node.restart_node()
    node.run_rounds(2)

    assert node.get_status().live_task_scores["beam"] == expected


def test_deleted_rows_leave_the_window_and_reloaded_rows_do_not_enter(node):
    node._node.add_samples(replace(concatenate_batches(node._batches[:2]), is_replacement=True))
    node.run_rounds(2)

    status = node.get_status()
    assert (status.live_task_scores["beam"].row_count, status.live_score_drop) == (32, 0)
