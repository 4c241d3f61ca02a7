"""The scorer of one slice. It reads the nodes' checkpoints on time, and evaluates them on a low-priority thread."""

import os
import socket
import threading
from collections import deque
from collections.abc import Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

from sheafmesh.model.state import ModelState
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Checkpoint, FloatArray
from sheafmesh.testbed.cluster.emulator import CAPTURE_HEADER, MAX_DATAGRAM_BYTES
from sheafmesh.testbed.cluster.replays import ModelRestorer
from sheafmesh.testbed.cluster.shard import Shard, Slice
from sheafmesh.testbed.record.models import ModelObserver, restore_shared_encoders
from sheafmesh.testbed.record.recorder import Recorder

# Beyond both limits the scorer waits for the evaluations, and then reads later checkpoints than are due.
MAX_PENDING_ROUNDS = 8
MAX_PENDING_BYTES = 2**31
# At 19, evaluations on a busy machine outlast the run by minutes.
EVALUATION_NICENESS = 5
LATE_SNAPSHOT_ROUNDS = 0.5
# A node is not required to serve in the first round after it starts.
START_GRACE_ROUNDS = 1.0


class Scorer:
    """`captures` delivers the datagrams that the emulator copies for the privacy check."""

    def __init__(self, shard: Shard, nodes: Slice, captures: socket.socket) -> None:
        self._shard = shard
        self._node_indices = nodes.node_indices
        self._captures = captures
        self._restorer = ModelRestorer()
        self._recorder = Recorder(shard.options.output_directory, shard.deployment.node_ids)
        self._observer = ModelObserver(self._recorder, shard.deployment)

    def observe_rounds(self) -> None:
        """Observe every due round of the run."""
        shard, node_ids = self._shard, self._shard.deployment.node_ids
        first_time = 0.0 if shard.loss_time is None else shard.get_time()
        rounds = self._observer.schedule.probed_rounds | set(self._observer.schedule.scored_rounds)
        pending: deque[Future[None]] = deque()
        with ThreadPoolExecutor(1, "evaluation", _lower_thread_priority) as executor:
            for round_number in sorted(number for number in rounds if number > first_time):
                datagrams = list(self._receive_captures(round_number))
                # Readiness is read first, so that a node which catches up meanwhile is not scored on its old model.
                ready_ids = {node_ids[index] for index in self._node_indices if shard.table["is_ready"][index]}
                checkpoints = dict(self._load_checkpoints(round_number))
                is_late = shard.get_time() - round_number > LATE_SNAPSHOT_ROUNDS
                pending.append(
                    executor.submit(self._observe_round, round_number, checkpoints, ready_ids, datagrams, is_late)
                )
                records = (value for item in checkpoints.values() if item for value in item.records.values())
                max_pending_count = max(MAX_PENDING_ROUNDS, MAX_PENDING_BYTES // max(sum(map(len, records)), 1))
                while pending and (pending[0].done() or len(pending) > max_pending_count):
                    pending.popleft().result()
        for evaluation in pending:
            evaluation.result()
        self._recorder.close()

    def _receive_captures(self, end_time: float) -> Iterator[bytes]:
        while delay_seconds := self._shard.get_delay_seconds(end_time):
            self._captures.settimeout(delay_seconds)
            with suppress(TimeoutError):
                yield self._captures.recv(CAPTURE_HEADER.size + MAX_DATAGRAM_BYTES)

    def _load_checkpoints(self, round_number: int) -> Iterator[tuple[int, Checkpoint | None]]:
        """Yield the checkpoint of each serving node that is due. One whose database is unreadable has none."""
        for index in self._node_indices:
            row = self._shard.table[index]
            is_started = row["process_id"] and row["start_time"] <= round_number - START_GRACE_ROUNDS
            if is_started and not row["is_paused"] and self._observer.schedule.is_observed(index, round_number):
                checkpoint = None
                with suppress(StorageError), open_reader(self._shard.get_data_directory(index)) as reader:
                    checkpoint = reader.load_checkpoint()
                if row["process_id"]:
                    yield index, checkpoint

    def _observe_round(
        self,
        round_number: int,
        checkpoints: dict[int, Checkpoint | None],
        ready_ids: set[str],
        datagrams: list[bytes],
        is_late: bool,
    ) -> None:
        node_ids = self._shard.deployment.node_ids
        for datagram in datagrams:
            sender, receiver, time = CAPTURE_HEADER.unpack_from(datagram)
            self._observer.capture_datagram(node_ids[sender], node_ids[receiver], datagram[CAPTURE_HEADER.size :], time)
        models = ((node_ids[index], *self._restore_model(index, state)) for index, state in checkpoints.items())
        self._observer.observe_models(round_number, models, ready_ids)
        self._recorder.add_total("late_snapshots", is_late)
        self._recorder.flush()

    def _restore_model(
        self, index: int, checkpoint: Checkpoint | None
    ) -> tuple[ModelState | None, Mapping[str, FloatArray]]:
        config = self._shard.deployment.build_node_config(index)
        if checkpoint is None or (model := self._restorer.restore_model(config, checkpoint)) is None:
            return None, {}
        return model, restore_shared_encoders(config, checkpoint, model)


def _lower_thread_priority() -> None:
    os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), os.nice(0) + EVALUATION_NICENESS)
