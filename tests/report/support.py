"""Builders of records and references whose correct report is known."""

import msgspec
import numpy as np

from sheafmesh.node.status import NodeStatus
from sheafmesh.sync.engine import EncoderStatus
from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import Manifest, NodeScore, write_manifest
from sheafmesh.testbed.record.probes import summarize_outputs
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.report.build import build_report
from sheafmesh.testbed.scenario import parse_scenario

TWO_GROUPS = {
    "round_count": 20,
    "parameter_count": 2000,
    "bridges": [["north", "south", 2]],
    "group": [
        {"name": "a", "node_count": 10, "areas": ["north"], "sensor_sets": ["radar"]},
        {"name": "b", "node_count": 10, "areas": ["south"], "sensor_sets": ["radar"]},
    ],
}


def count_run_violations(run):
    """Return the number of findings of each kind that has any."""
    return {kind: len(findings) for kind, findings in find_violations(run).items() if findings}


def create_event(kind, low, high, targets=("a",), **keys):
    return {"kind": kind, "round_range": [low, high], "targets": list(targets), **keys}


def create_status(node_id, round_number, trained_rounds=None, sequencer=None, **counters):
    trained_rounds = round_number if trained_rounds is None else trained_rounds
    return NodeStatus(
        id=node_id,
        round=round_number,
        is_ready=True,
        is_clock_confirmed=True,
        sensors=("radar",),
        tasks=("beam",),
        sample_count=1,
        held_out_score=70.0,
        budget_bytes=32_000,
        window_bytes=0,
        links=(),
        encoders={"radar": EncoderStatus(is_in_sync=True, sequencer=sequencer)},
        refusals={},
        counters={"trained_rounds": trained_rounds, "commits": trained_rounds, **counters},
    )


class SyntheticRun:
    """A record in which all nodes start, and whose other content the test chooses."""

    def __init__(self, directory, name="synthetic", mode="cluster", speed=1.0, shard=(0, 1), **keys):
        self.directory = directory
        self.deployment = Deployment(parse_scenario(TWO_GROUPS | keys))
        self.schedule = Schedule(self.deployment)
        self.ids = self.deployment.node_ids
        scenario = msgspec.to_builtins(self.deployment.scenario)
        manifest = Manifest(
            name=name, mode=mode, scenario=scenario, speed=speed, shard_index=shard[0], shard_count=shard[1]
        )
        write_manifest(directory, manifest)
        self.recorder = Recorder(directory, self.ids)
        for node_id in self.ids[shard[0] :: shard[1]]:
            self.recorder.record_process_event(node_id, -1.5, "start")

    def add_models(self, get_points=lambda round_number, index: 80.0, get_disagreement=lambda round_number: 0.0):
        """Give every group two copies whose outputs are the mean plus and minus the disagreement."""
        for round_number in self.schedule.scored_rounds:
            for index in self.schedule.scored_weights:
                metrics = {"points": get_points(round_number, index)}
                self.recorder.block.scores.append(NodeScore(round_number, index, metrics))
        mean = np.outer([1.0, -1.0], np.ones(self.deployment.fleet.embedding_size))
        for round_number in self.schedule.probed_rounds:
            copies = [mean + sign * get_disagreement(round_number) for sign in (1, -1)]
            for group in self.deployment.scenario.groups:
                self.recorder.block.probes.append(
                    summarize_outputs(round_number, "radar", group.name, copies, len(self.ids))
                )
        return self

    def create_references(self, get_local=lambda index: 50.0, get_central=lambda index: 80.0):
        scores = {
            index: {"local": {"points": get_local(index)}, "central": {"points": get_central(index)}}
            for index in self.schedule.scored_weights
        }
        return {self.deployment.scenario.round_count: scores}

    def load_run(self):
        self.recorder.close()
        return Run([self.directory])

    def build_report(self, target_score=None, **references):
        return build_report(self.load_run(), self.create_references(**references), target_score)
