"""One production node without peers, on a virtual clock."""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import torch

from sheafmesh.config import FleetDefinition, NodeConfig
from sheafmesh.config.site_changes import SiteChange
from sheafmesh.data.declared_changes import LocatedChange
from sheafmesh.mesh.identity import Authority
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.core import Node
from sheafmesh.runtime.evaluation import evaluate_model
from sheafmesh.runtime.samples.batches import validate_samples
from sheafmesh.storage.types import Checkpoint

AUTHORITY = Authority(bytes(32))


class VirtualNode:
    """Takes the arrays that a user would ingest. All settings are the defaults."""

    def __init__(self, encoders, tasks, seed, beam_count=32):
        fleet = FleetDefinition(
            name="study",
            authority_key=AUTHORITY.public_key,
            epoch_unix_seconds=0,
            seed=seed,
            encoders=encoders,
            tasks=tasks,
        )
        self.config = NodeConfig(
            id="node", fleet=fleet, sensors=tuple(encoders), tasks=tuple(tasks), beam_count=beam_count
        )
        self._predictor = Predictor(self.config)
        self._rng = np.random.default_rng(seed)
        self._now, self._checkpoint, self._batches = 0.0, None, []
        self._site_changes = []
        self.restart_node()

    def restart_node(self):
        identity = AUTHORITY.issue_identity("node", bytes(32))
        self._node = Node(self.config, identity, self._checkpoint, self._rng.bytes(8), self._now, self._now)
        self._node.site_changes = self._site_changes
        for batch in self._batches:
            self._node.add_samples(batch)

    def declare_change(self, kind, first_row=None, **fields):
        """Declare a change before the row `first_row`, by default the next one."""
        change = SiteChange(id=f"change-{len(self._site_changes)}", kind=kind, time=0, **fields)
        first_row = sum(map(len, self._batches)) if first_row is None else first_row
        self._node.site_changes = self._site_changes = [*self._site_changes, LocatedChange(change, first_row)]

    def add_samples(self, arrays):
        self._batches = [*self._batches, self._convert_arrays(arrays)]  # A shallow copy keeps its own list.
        self._node.add_samples(self._batches[-1])

    def run_rounds(self, round_count):
        node, end_seconds = self._node, self._now + round_count * self.config.fleet.round_seconds
        while self._now < end_seconds:
            node.handle_timer(self._now)
            if job := node.take_job(self._now):
                node.finish_job(job(), self._now)
            if commit := node.take_commit(self._now):
                records = {**(self._checkpoint.records if self._checkpoint else {}), **commit.records}
                self._checkpoint = Checkpoint(commit.round, {k: v for k, v in records.items() if v is not None})
                node.finish_commit(self._now)
            self._now = min(max(node.get_timer(), self._now + 0.01), end_seconds)

    def get_status(self):
        return self._node.get_status(self._now)

    def get_model(self):
        return self._node.served.model

    def compute_metrics(self, arrays, model=None):
        """Return what `sheafmesh evaluate` reports for the node's only task."""
        (evaluation,) = evaluate_model(self.config, model or self.get_model(), [self._convert_arrays(arrays)]).values()
        return evaluation.metrics

    def predict_rows(self, arrays):
        """Return the predictions of the node's only task, or None if it serves no model."""
        if self._node.served is None or self._node.served.model is None:
            return None
        inputs = self._convert_arrays(arrays).inputs
        (predictions,) = self._predictor.predict_rows(self._node.served.model, inputs).values()
        return predictions

    def _convert_arrays(self, arrays):
        return validate_samples(self.config, {"id": np.arange(count_rows(arrays)), **arrays})[1]


def count_rows(arrays):
    return len(next(iter(arrays.values())))


def select_rows(arrays, rows):
    return {name: values[rows] for name, values in arrays.items()}


def parse_options(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="holds one directory for each recording")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--round-count", type=int, default=60)
    parser.add_argument("--jobs", type=int, default=3, help="worker processes")
    parser.add_argument("--cases", nargs="+", help="default: all")
    return parser.parse_args()


def run_cases(function, cases, options):
    """Yield each case and its `function(case, seed, options)` for every seed."""
    with ProcessPoolExecutor(options.jobs, initializer=torch.set_num_threads, initargs=(1,)) as pool:
        futures = {
            case: [pool.submit(function, case, seed, options) for seed in options.seeds]
            for case in options.cases or cases
        }
        for case, case_futures in futures.items():
            yield case, [future.result() for future in case_futures]
