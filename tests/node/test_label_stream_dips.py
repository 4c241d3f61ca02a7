"""Nodes with only a linear head, whose beam indices keep arriving while all their jobs are late."""

from unittest.mock import Mock

import numpy as np
import pytest

from audit.checks.regression import MAX_DROP_POINTS, _compute_drops
from audit.samples import INITIAL_BATCH_INDEX, SampleSource
from sheafmesh.model import served_head
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.scoring import score_model
from tests.sync.log import radar_fleet
from tests.sync.log.support import run_round

# About a third of the seeds exceed the limit, and the CPU's rounding decides which. The first one ends the test.
SEEDS = (15, 11, 20, 6, 14, 8, 2, 19, 12, 4, 16, 3, 5, 9, 7, 13, 1, 10, 17, 18)
NODE_COUNT, BEAM_COUNT = 4, 32
LATE_ROUND, LAST_ROUND, JOB_ROUNDS = 35, 130, 2.8
BATCHES_PER_ROUND = 2  # A batch has 1 to 4 rows.


def convert_arrays(arrays):
    return SampleBatch({"radar": arrays["radar"]}, {"beam": np.eye(BEAM_COUNT, dtype=np.float32)[arrays["beam"]]})


def store_batch(host, source, batch_index):
    batch, first_number = convert_arrays(source.create_batch(batch_index)), host.store.load_manifest().sample_count
    host.store_samples(range(first_number, first_number + len(batch)), batch)


def measure_drops(seed):
    """Return each node's largest drop below its best earlier score, by the audit's rule."""
    simulation = radar_fleet.create_star(NODE_COUNT)
    hosts = list(simulation.hosts.values())
    sources = [SampleSource(seed, f"n{host.index}", {"radar": [32]}, ["beam"], BEAM_COUNT, True) for host in hosts]
    test_sets, scores = [convert_arrays(source.create_test_set()) for source in sources], [{} for _ in hosts]
    for host, source in zip(hosts, sources, strict=True):
        store_batch(host, source, INITIAL_BATCH_INDEX)

    for round_number in range(1, LAST_ROUND + 1):
        if round_number == LATE_ROUND:
            simulation.timing = Mock(
                draw_job_times=lambda time, _: (time, time + JOB_ROUNDS), draw_commit_time=lambda time, _: time
            )
        run_round(simulation, round_number)
        for host, source, test_set, node_scores in zip(hosts, sources, test_sets, scores, strict=True):
            for offset in range(BATCHES_PER_ROUND):
                store_batch(host, source, BATCHES_PER_ROUND * round_number + offset)
            if host.node.served:
                node_scores[round_number] = score_model(host.config, host.node.served.model, test_set).points

    return [max(_compute_drops(node_scores).values()) for node_scores in scores]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/score-dips-in-label-stream.md")
def test_late_nodes_with_a_linear_head_keep_their_scores_while_labels_arrive(monkeypatch):
    monkeypatch.setattr(served_head, "compute_source_weights", lambda *_: {})
    monkeypatch.setattr(radar_fleet, "BEAM_COUNT", BEAM_COUNT)

    for seed in SEEDS:
        assert max(measure_drops(seed)) <= MAX_DROP_POINTS
