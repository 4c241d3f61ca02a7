"""Observes served models within a shard: their scores, their encoders' outputs on probes, and leaks of their heads."""

import zlib
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping
from functools import cache, partial

import numpy as np

from sheafmesh.mesh.wire import open_captured_datagram
from sheafmesh.model.predictor import encode_readings
from sheafmesh.model.state import ModelState
from sheafmesh.node.definition import compute_encoder_digest
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import EncoderCopy, Finding, NodeScore, encode_nodes
from sheafmesh.testbed.record.leaks import LeakScanner
from sheafmesh.testbed.record.probes import render_probes, summarize_outputs
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.samples import Evaluation
from sheafmesh.testbed.scoring import score_model

MAX_CACHED_TEST_BYTES = 192 * 2**20

# A node's id, the model that it serves, and its copies of the shared encoders.
ObservedModel = tuple[str, ModelState | None, Mapping[str, FloatArray]]


class ModelObserver:
    """Reduces the models of some nodes to a few numbers in a recorder's part."""

    def __init__(self, recorder: Recorder, deployment: Deployment, schedule: Schedule | None = None) -> None:
        self.schedule = schedule or Schedule(deployment)
        self._recorder = recorder
        self._deployment = deployment
        self._has_logs = deployment.settings.encoder.sync == "log"
        self._get_probes = cache(partial(render_probes, deployment))
        self._test_sets: dict[bytes, SampleBatch] = {}
        self._test_set_bytes = 0
        self._captures: defaultdict[tuple[int, int], list[tuple[int, bytes]]] = defaultdict(list)

    def capture_datagram(self, sender_id: str, receiver_id: str, data: bytes, time: float) -> None:
        """Keep a datagram until the sender's model is observed at the end of the round."""
        indices = self._recorder.node_indices
        self._captures[int(time) + 1, indices[sender_id]].append((indices[receiver_id], data))

    def observe_models(
        self,
        round_number: int,
        models: Iterable[ObservedModel],
        ready_ids: Container[str],
    ) -> None:
        """Observe running nodes' models, once for each due round. Only those of `ready_ids` are scored and probed.

        Each model comes with its node's copies of the shared encoders, which are probed whether or not they serve.
        """
        outputs: defaultdict[tuple[str, str], list[FloatArray]] = defaultdict(list)
        known_outputs: dict[tuple[str, int], FloatArray] = {}
        holders: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
        for node_id, model, shared_encoders in models:
            node = self._deployment.city.nodes[self._recorder.node_indices[node_id]]
            self._search_captures(round_number, node.index, model)
            if node_id not in ready_ids:
                has_samples = self._deployment.samples.get_sample_count(node.index, round_number - 1) > 0
                self._recorder.add_total(f"unready_nodes.{round_number}", has_samples)
                continue
            if self.schedule.is_scored(node.index, round_number):
                self._score_node(round_number, node.index, model)
            if model is None or round_number not in self.schedule.probed_rounds:
                continue
            # A node that cannot commit rightly keeps its old copies.
            if self._deployment.plan.is_disk_full(node.index, round_number):
                continue
            for sensor, weights in shared_encoders.items():
                if not self._get_probes(sensor):
                    continue
                name = self._get_encoder_name(node.index, sensor)
                key = (name, zlib.crc32(np.ascontiguousarray(weights).data))
                if key not in known_outputs:
                    known_outputs[key] = self._run_probes(node.index, sensor, weights)
                outputs[name, node.group.name].append(known_outputs[key])
                holders[key].append(node.index)
        for capture_round, index in [key for key in self._captures if key[0] <= round_number]:
            self._search_captures(capture_round, index, None)
        node_count = self._deployment.scenario.node_count
        for (sensor, group), copies in outputs.items():
            self._recorder.block.probes.append(summarize_outputs(round_number, sensor, group, copies, node_count))
        if self._has_logs:
            for (sensor, digest), nodes in holders.items():
                summary = summarize_outputs(round_number, sensor, "", [known_outputs[sensor, digest]], node_count)
                self._recorder.block.copies.append(EncoderCopy(digest, encode_nodes(nodes), summary))

    def _get_encoder_name(self, index: int, sensor: str) -> str:
        """In a rollout, each version of an encoder has its own log, so only copies of one version must agree."""
        fleet, original = self._deployment.build_node_config(index).fleet, self._deployment.fleet
        if fleet == original or compute_encoder_digest(fleet, sensor) == compute_encoder_digest(original, sensor):
            return sensor
        return f"new {sensor}"

    def _score_node(self, round_number: int, index: int, model: ModelState | None) -> None:
        metrics = {"points": 0.0}
        if model is not None:
            config = self._deployment.build_node_config(index)
            samples = self._get_test_samples(self._deployment.samples.get_evaluation(config, round_number))
            metrics = vars(score_model(config, model, samples))
        self._recorder.block.scores.append(NodeScore(round_number, index, metrics))

    def _get_test_samples(self, evaluation: Evaluation) -> SampleBatch:
        """Rendering takes longer than scoring. Nodes are scored in a cycle, so evicting a set would gain nothing."""
        key = evaluation.compute_digest()
        if key in self._test_sets:
            return self._test_sets[key]
        samples = evaluation.render_test_samples()
        if self._test_set_bytes < MAX_CACHED_TEST_BYTES:
            self._test_sets[key] = samples
            self._test_set_bytes += sum(array.nbytes for array in (*samples.inputs.values(), *samples.labels.values()))
        return samples

    def _run_probes(self, index: int, sensor: str, weights: FloatArray) -> FloatArray:
        fleet = self._deployment.build_node_config(index).fleet
        return np.concatenate([encode_readings(fleet, sensor, weights, inputs) for inputs in self._get_probes(sensor)])

    def _search_captures(self, round_number: int, index: int, model: ModelState | None) -> None:
        captures = self._captures.pop((round_number, index), None)
        if captures is None:
            return
        get_identity = self._deployment.get_identity
        payloads: defaultdict[int, list[bytes]] = defaultdict(list)
        for receiver, data in captures:
            try:
                packet = open_captured_datagram(data, get_identity(index), get_identity(receiver))
                payloads[receiver] += (payload for _, payload in packet.frames)
            except ValueError:
                payloads[receiver].append(data)  # A datagram that is not sealed may hold plain text.
        samples = self._deployment.samples.render_training_samples(index, round_number)
        scanner = LeakScanner(samples, model.private if model else {})
        for receiver, parts in payloads.items():
            if leak := scanner.find_leak(b"".join(parts)):
                detail = f"sent {leak} to {self._deployment.node_ids[receiver]}"
                self._recorder.block.findings.append(Finding("privacy", round_number - 1, index, detail))
        self._recorder.add_total("searched_datagrams", len(captures))
        self._recorder.add_total("searched_node_rounds", 1)
