"""The scorer of one slice. It evaluates the captured rounds at a low priority, and may finish after the run."""

import os
import socket
from collections.abc import Iterator

from sheafmesh.model.state import ModelState
from sheafmesh.node.checkpoint import has_model
from sheafmesh.testbed.cluster.capture import CapturedRound, receive_rounds
from sheafmesh.testbed.cluster.emulator import CAPTURE_HEADER
from sheafmesh.testbed.cluster.shard import Shard
from sheafmesh.testbed.record.models import ModelObserver, ObservedModel
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.record.replays import ModelRestorer

# At 19, evaluations on a busy machine outlast the run by minutes.
EVALUATION_NICENESS = 5


class Scorer:
    """Writes the scores, probes and privacy findings of captured rounds to its own part of the record."""

    def __init__(self, shard: Shard) -> None:
        self._deployment = shard.deployment
        self._restorer = ModelRestorer()
        self._recorder = Recorder(shard.options.output_directory, shard.deployment.node_ids)
        self._observer = ModelObserver(self._recorder, shard.deployment, shard.schedule)

    def observe_rounds(self, capture_socket: socket.socket) -> None:
        """Observe every round that arrives on `capture_socket`."""
        os.nice(EVALUATION_NICENESS)
        for captured in receive_rounds(capture_socket):
            self._observe_round(captured)
        self._recorder.close()

    def _observe_round(self, captured: CapturedRound) -> None:
        node_ids, header = self._deployment.node_ids, captured.header
        for datagram in header.datagrams:
            sender, receiver, time = CAPTURE_HEADER.unpack_from(datagram)
            self._observer.capture_datagram(node_ids[sender], node_ids[receiver], datagram[CAPTURE_HEADER.size :], time)
        ready_ids = {node_ids[index] for index in header.ready_indices}
        self._observer.observe_models(header.round, self._restore_models(captured), ready_ids)
        self._recorder.flush()

    def _restore_models(self, captured: CapturedRound) -> Iterator[ObservedModel]:
        for capture, checkpoint in captured.nodes:
            config = self._deployment.build_node_config(capture.index)
            if capture.is_late:
                self._recorder.add_total("late_checkpoints", 1)
            elif checkpoint is None or not has_model(checkpoint.records):
                yield config.id, None, {}
            else:
                encoders = self._restorer.restore_encoders(config, checkpoint.records)
                model: ModelState | None = ModelState(encoders, {})
                if capture.has_private_encoders:
                    model = self._restorer.restore_model(config, checkpoint)
                yield config.id, model, encoders
