"""Copies a slice's checkpoints at the end of each observed round, for a scorer that may run at any later time.

Invariant: the checkpoint that is captured for round `r` holds no commit that began after time `r`. A node's commit
waits for a capture that is due. If that wait times out, the node says so, and its checkpoint is left out.

A round's capture is one unnamed temporary file, whose descriptor goes to the scorer. So a backlog takes no memory, and
a killed shard leaves no file. It holds a `RoundHeader` and then a `NodeCapture` for each node, each after its length.
"""

import math
import os
import socket
import tempfile
import time
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import suppress
from typing import IO, Any, NamedTuple

import msgspec
from msgspec import Struct

from sheafmesh.node.checkpoint import is_private_encoder_record
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import Checkpoint
from sheafmesh.sync.records import ENGINE_RECORD_PREFIX
from sheafmesh.testbed.cluster.emulator import CAPTURE_HEADER, MAX_DATAGRAM_BYTES
from sheafmesh.testbed.cluster.shard import Shard, Slice
from sheafmesh.testbed.record.format import BLOCK_HEADER

MAX_COMMIT_DELAY_ROUNDS = 0.5
COMMIT_POLL_SECONDS = 0.005
# A node is not required to serve in the first round after it starts.
START_GRACE_ROUNDS = 1.0


class RoundHeader(Struct, array_like=True):
    """`datagrams` are the emulator's copies for the privacy check, each after its `CAPTURE_HEADER`."""

    round: int
    ready_indices: list[int]
    datagrams: list[bytes]


class NodeCapture(Struct, array_like=True):
    """A node's checkpoint. Holders store the same logs, so an engine's record is an index into the file's `new_values`.

    `round` is None if the database is unreadable or empty. Without `has_private_encoders`, it serves only for probes.
    """

    index: int
    round: int | None = None
    records: dict[str, bytes | int] = {}
    new_values: list[bytes] = []
    has_private_encoders: bool = False
    is_late: bool = False


class CapturedRound(NamedTuple):
    """`nodes` reads one node at a time from the file."""

    header: RoundHeader
    nodes: Iterator[tuple[NodeCapture, Checkpoint | None]]


def capture_rounds(shard: Shard, nodes: Slice, datagram_socket: socket.socket, scorer_socket: socket.socket) -> None:
    """Capture every due round of the run. `datagram_socket` delivers the emulator's copies."""
    first_time = 0.0 if shard.loss_time is None else shard.get_time()
    shard.table["captured_round"][nodes.node_indices] = math.floor(first_time)
    for round_number in (number for number in shard.schedule.observed_rounds if number > first_time):
        datagrams = list(_receive_datagrams(shard, datagram_socket, round_number))
        # Readiness is read first, so that a node which catches up meanwhile is not scored on its old model.
        ready_indices = [index for index in nodes.node_indices if shard.table["is_ready"][index]]
        with tempfile.TemporaryFile(dir=shard.options.nodes_directory) as file:
            write_round(file, shard, nodes.node_indices, RoundHeader(round_number, ready_indices, datagrams))
            socket.send_fds(scorer_socket, [b"r"], [file.fileno()])


def write_round(file: IO[bytes], shard: Shard, node_indices: list[int], header: RoundHeader) -> None:
    """Write the checkpoints that are due in `header.round`, and let each node commit as soon as its own is read."""
    _write_frame(file, header)
    due_indices = [index for index in node_indices if _is_due(shard, index, header.round)]
    shard.table["captured_round"][sorted(set(node_indices) - set(due_indices))] = header.round
    senders = {CAPTURE_HEADER.unpack_from(datagram)[0] for datagram in header.datagrams}
    value_indices: dict[bytes, int] = {}
    for index in due_indices:
        row = shard.table[index]
        has_private_encoders = index in senders or shard.schedule.is_scored(index, header.round)
        checkpoint = _load_checkpoint(shard, index, has_private_encoders)
        row["captured_round"] = header.round
        if row["overtaken_round"] >= header.round:
            _write_frame(file, NodeCapture(index, is_late=True))
        elif row["process_id"]:
            capture = NodeCapture(index, has_private_encoders=has_private_encoders)
            if checkpoint is not None:
                _add_checkpoint(capture, checkpoint, value_indices)
            _write_frame(file, capture)
    file.flush()


def receive_rounds(capture_socket: socket.socket) -> Iterator[CapturedRound]:
    """Yield the rounds that `capture_rounds` sends, until it has ended."""
    while descriptors := socket.recv_fds(capture_socket, 1, 1)[1]:
        with os.fdopen(descriptors[0], "rb") as file:
            yield read_round(file)


def read_round(file: IO[bytes]) -> CapturedRound:
    """Invert `write_round`."""
    file.seek(0)
    frames = _read_frames(file)
    return CapturedRound(msgspec.msgpack.decode(next(frames), type=RoundHeader), _decode_nodes(frames))


def order_commits_after_captures(shard: Shard, index: int, clock_offset_seconds: float) -> None:
    """Make each commit of this process, which runs node `index`, call `wait_for_capture` first."""
    write_commit = DiskStore.write_commit

    def write_ordered_commit(*arguments: Any, **keywords: Any) -> None:
        wait_for_capture(shard, index, shard.convert_time(time.time() - clock_offset_seconds))
        write_commit(*arguments, **keywords)

    DiskStore.write_commit = write_ordered_commit  # type: ignore[method-assign]


def wait_for_capture(shard: Shard, index: int, commit_time: float) -> None:
    """Return once the latest observed round before `commit_time` is captured, or is marked as overtaken."""
    rounds, row = shard.schedule.observed_rounds, shard.table[index]
    if not (round_count := bisect_right(rounds, commit_time)):
        return
    due_round = rounds[round_count - 1]
    delay_rounds = due_round + MAX_COMMIT_DELAY_ROUNDS - commit_time
    deadline = time.monotonic() + delay_rounds * shard.deployment.fleet.round_seconds
    while row["captured_round"] < due_round:
        if time.monotonic() >= deadline:
            row["overtaken_round"] = due_round
            return
        time.sleep(COMMIT_POLL_SECONDS)


def _receive_datagrams(shard: Shard, datagram_socket: socket.socket, end_time: float) -> Iterator[bytes]:
    while delay_seconds := shard.get_delay_seconds(end_time):
        datagram_socket.settimeout(delay_seconds)
        with suppress(TimeoutError):
            yield datagram_socket.recv(CAPTURE_HEADER.size + MAX_DATAGRAM_BYTES)


def _is_due(shard: Shard, index: int, round_number: int) -> bool:
    row = shard.table[index]
    is_started = row["process_id"] and row["start_time"] <= round_number - START_GRACE_ROUNDS
    return bool(is_started and not row["is_paused"] and shard.schedule.is_observed(index, round_number))


def _load_checkpoint(shard: Shard, index: int, has_private_encoders: bool) -> Checkpoint | None:
    with suppress(StorageError), open_reader(shard.get_data_directory(index)) as reader:
        if has_private_encoders:
            return reader.load_checkpoint()
        return reader.load_partial_checkpoint(is_private_encoder_record)
    return None


def _add_checkpoint(capture: NodeCapture, checkpoint: Checkpoint, value_indices: dict[bytes, int]) -> None:
    capture.round, capture.records = checkpoint.round, dict(checkpoint.records)
    for key, value in checkpoint.records.items():
        if key.startswith(ENGINE_RECORD_PREFIX):
            if value not in value_indices:
                value_indices[value] = len(value_indices)
                capture.new_values.append(value)
            capture.records[key] = value_indices[value]


def _decode_nodes(frames: Iterator[bytes]) -> Iterator[tuple[NodeCapture, Checkpoint | None]]:
    values: list[bytes] = []
    for frame in frames:
        capture = msgspec.msgpack.decode(frame, type=NodeCapture)
        values += capture.new_values
        records = {key: values[item] if isinstance(item, int) else item for key, item in capture.records.items()}
        yield capture, None if capture.round is None else Checkpoint(capture.round, records)


def _write_frame(file: IO[bytes], frame: Struct) -> None:
    data = msgspec.msgpack.encode(frame)
    file.writelines([BLOCK_HEADER.pack(len(data)), data])


def _read_frames(file: IO[bytes]) -> Iterator[bytes]:
    while header := file.read(BLOCK_HEADER.size):
        yield file.read(BLOCK_HEADER.unpack(header)[0])
