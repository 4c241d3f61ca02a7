"""The observer that writes a run's record: it watches hosts as the cluster's emulator and clients watch processes."""

import logging
from collections.abc import Sequence
from pathlib import Path

from sheafmesh.mesh.wire import IP_UDP_HEADER_BYTES, is_file_datagram
from sheafmesh.model.failures import EncoderError
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.checkpoint import is_private_encoder_record
from sheafmesh.node.status import ServedModel
from sheafmesh.storage.types import Commit
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import ProcessEventKind
from sheafmesh.testbed.record.models import ModelObserver, ObservedModel
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.record.replays import ModelRestorer
from sheafmesh.testbed.simulator.host import Host
from sheafmesh.testbed.simulator.observer import Observer

MAX_LOGGED_ERROR_COUNT = 3

_logger = logging.getLogger(__name__)


class RecordingObserver(Observer):
    """Each round, every running node gets one status request and one prediction request."""

    def __init__(self, deployment: Deployment, output_directory: Path) -> None:
        self._deployment = deployment
        self._node_ids = deployment.node_ids
        self._recorder = Recorder(output_directory, deployment.node_ids)
        self._models = ModelObserver(self._recorder, deployment)
        self._restorer = ModelRestorer()
        self._error_count = 0

    def observe_datagram(self, sender: int, receiver: int, data: bytes, time: float, is_delivered: bool) -> None:
        sender_id, receiver_id = self._node_ids[sender], self._node_ids[receiver]
        self._recorder.record_sent(sender_id, time, len(data) + IP_UDP_HEADER_BYTES, is_file_datagram(data))
        if is_delivered:
            self._recorder.record_delivery(sender_id, receiver_id, time)
        if self._is_captured(sender_id, time):
            self._models.capture_datagram(sender_id, receiver_id, data, time)

    def observe_process_event(self, host: Host, time: float, kind: ProcessEventKind) -> None:
        if kind == "exit" and host.node and host.node.served:
            # The worst case for durability: a client reads the round at the last instant before the crash.
            self._recorder.record_request(host.id, time, 0.0, host.node.served.round, time)
        self._recorder.record_process_event(host.id, time, kind)

    def observe_error(self, error: Exception) -> None:
        self._error_count += 1
        if self._error_count <= MAX_LOGGED_ERROR_COUNT:
            _logger.error("a simulated node raised an exception", exc_info=error)

    def observe_disk(self, host: Host, time: float, is_disk_kept: bool) -> None:
        sample_numbers = map(int, host.store.load_sample_ids())
        self._recorder.record_disk(host.id, time, host.store.load_manifest().round, sample_numbers, is_disk_kept)

    def observe_commit(self, host: Host, time: float, commit: Commit) -> None:
        self._recorder.record_applied_updates(host.id, time, commit.applied_updates)

    def observe_acknowledgement(self, host: Host, time: float, sample_numbers: range) -> None:
        self._recorder.record_acknowledged_samples(host.id, time, sample_numbers)

    def observe_round(self, round_number: int, hosts: Sequence[Host]) -> None:
        models, ready_ids = [], set()
        for host in hosts:
            if host.node is not None and not host.is_paused:
                status = host.get_status()
                self._recorder.record_status(host.id, round_number, status, round_number)
                if status is not None and status.is_ready:
                    ready_ids.add(host.id)
                model_version, is_error = self._request_prediction(host, round_number)
                self._recorder.record_request(host.id, round_number, 0.0, model_version, round_number, is_error)
                if self._models.schedule.is_observed(host.index, round_number):
                    models.append(self._get_served_model(host, host.node.served))
        if models:
            self._models.observe_models(round_number, models, ready_ids)
        self._recorder.flush()

    def finish_record(self, hosts: Sequence[Host]) -> None:
        """Record the final disks and complete this process's part."""
        for host in hosts:
            host.report_disk()
        self._recorder.add_total("simulator_processes", 1)
        self._recorder.close()

    def _is_captured(self, sender_id: str, time: float) -> bool:
        return self._models.schedule.is_captured(sender_id, time)

    def _request_prediction(self, host: Host, round_number: int) -> tuple[int | None, bool]:
        """Return the round that answered a request for each of the node's tasks, or None, and whether one raised."""
        served = host.node.served if host.node else None
        if served is None:
            return None, False
        inputs = self._deployment.samples.render_request_inputs(host.index, round_number, 1)
        try:
            outputs = Predictor(host.config).predict_tasks(served.model, inputs)
        except EncoderError:
            return None, True
        return (served.round if all(task in outputs for task in host.config.tasks) else None), False

    def _get_served_model(self, host: Host, served: ServedModel | None) -> ObservedModel:
        if served is None:
            return host.id, None, {}
        encoders = dict(served.model.encoders)
        if served.private_sensors and (checkpoint := host.store.load_partial_checkpoint(is_private_encoder_record)):
            stored = self._restorer.restore_encoders(host.config, checkpoint.records)
            encoders |= {sensor: stored[sensor] for sensor in served.private_sensors if sensor in stored}
        return host.id, served.model, encoders
