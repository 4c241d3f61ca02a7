import io
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from sheafmesh.storage.types import Checkpoint
from sheafmesh.testbed.cluster import capture
from sheafmesh.testbed.cluster.emulator import CAPTURE_HEADER
from sheafmesh.testbed.cluster.shard import NODE_ROW

SNAPSHOT = bytes(range(256)) * 400


@pytest.fixture
def shard(monkeypatch):
    """Four running nodes, which are all probed at rounds 5 and 10. Node 0 is also scored."""

    def load_checkpoint(shard, index, has_private_encoders):
        records = {"encoder/digest/radar/chain/base": SNAPSHOT, "private": bytes([index])}
        return Checkpoint(4, records | ({"local/digest": b"weights"} if has_private_encoders else {}))

    monkeypatch.setattr(capture, "_load_checkpoint", load_checkpoint)
    table = np.zeros(4, NODE_ROW)
    table["process_id"] = 1
    schedule = SimpleNamespace(
        observed_rounds=[5, 10], is_observed=lambda index, number: True, is_scored=lambda index, number: index == 0
    )
    return SimpleNamespace(
        table=table, schedule=schedule, deployment=SimpleNamespace(fleet=SimpleNamespace(round_seconds=600))
    )


def capture_round(shard, datagrams=()):
    file = io.BytesIO()
    capture.write_round(file, shard, [0, 1, 2, 3], capture.RoundHeader(5, [0], list(datagrams)))
    return file


def test_shared_log_is_stored_once_and_private_encoders_only_for_scored_or_searched_nodes(shard):
    shard.table["is_paused"][3] = True
    file = capture_round(shard, [CAPTURE_HEADER.pack(2, 0, 4.5)])

    checkpoints = {node.index: checkpoint for node, checkpoint in capture.read_round(file).nodes}
    assert checkpoints == {index: capture._load_checkpoint(shard, index, index != 1) for index in range(3)}
    assert len(file.getvalue()) < 1.1 * len(SNAPSHOT)
    assert shard.table["captured_round"].tolist() == [5] * 4


def test_commit_waits_for_the_due_capture(shard):
    capture.wait_for_capture(shard, 1, commit_time=4.9)
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(capture.wait_for_capture, shard, 1, commit_time=5.1)
        with pytest.raises(TimeoutError):
            commit.result(0.05)
        file = capture_round(shard)
    assert not any(node.is_late for node, _ in capture.read_round(file).nodes)


@pytest.mark.parametrize("commit_time", [5.6, 10.6])
def test_checkpoint_that_a_later_commit_replaced_is_left_out(shard, commit_time):
    capture.wait_for_capture(shard, 1, commit_time)
    nodes = list(capture.read_round(capture_round(shard)).nodes)
    assert [(node.is_late, checkpoint is None) for node, checkpoint in nodes[:2]] == [(False, False), (True, True)]
