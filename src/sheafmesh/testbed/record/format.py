"""The on-disk format: a JSON manifest for each shard, and one append-only part for each recording process.

A part is a sequence of blocks. A block is its length, then a `Block` as zlib-compressed MessagePack. A cluster syncs
each block before it writes the next, so a power loss can damage only the last one, which the reader drops.
"""

import os
import struct
import tempfile
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.storage.files import replace_file, sync_path

IntTable = NDArray[np.int64]
ProcessEventKind = Literal["start", "exit", "unprovoked_exit", "pause", "resume"]

RECORD_DIRECTORY_NAME = "record"
MANIFEST_NAME = "manifest.json"
BLOCK_HEADER = struct.Struct("<I")
SLOTS_PER_ROUND = 64
# Latency bin b covers up to MIN_LATENCY_MS * LATENCY_BIN_RATIO ** b. Status 503 has FAILURE_BIN, and any other
# error, a NaN or no answer has ERROR_BIN.
MIN_LATENCY_MS = 0.25
LATENCY_BIN_RATIO = 2 ** (1 / 16)
FAILURE_BIN = 400
ERROR_BIN = 401

# The columns of each integer table. `node` is an index into the scenario's nodes, `link` one into the part's links.
TABLE_COLUMNS = {
    "sent": ("round", "node", "byte_count"),
    "file_sent": ("round", "node", "byte_count"),
    "reported": ("round", "node", "min_round", "max_round"),
    "requests": ("node", "due_slot", "latency_bin", "request_count"),
    "delivered": ("sent_round", "link"),
    "applied": ("round", "link"),
    "acknowledged": ("node", "slot", "first_sample", "end_sample"),
    "status": ("round", "node", "held_out_score", "is_in_sync"),
}


class Manifest(Struct, frozen=True, kw_only=True):
    """What a shard runs. `scenario` is `msgspec.to_builtins` of the scenario, with the seed that was really used."""

    format_version: Literal[1] = 1
    name: str
    mode: Literal["cluster", "simulate"]
    scenario: dict[str, Any]
    overrides: tuple[str, ...] = ()
    speed: float = 1.0
    shard_index: int = 0
    shard_count: int = 1
    epoch_unix_seconds: float | None = None  # Distinguishes the runs of one scenario.
    is_running: bool = False  # Stays true if the shard stops before the end of the run.


class ProcessEvent(Struct, frozen=True, array_like=True, order=True):
    """A change in the state of a node's process."""

    time: float
    node: int
    kind: ProcessEventKind


class Finding(Struct, frozen=True, array_like=True, order=True):
    """An instance of a violation. `node` is -1 if it concerns the fleet."""

    kind: str
    round: int
    node: int
    detail: str


class Stall(Struct, frozen=True, array_like=True):
    """An interval in which a node's status showed no training or no commit."""

    node: int
    start_time: float
    end_time: float


class DiskState(Struct, frozen=True, array_like=True):
    """The durable state that a stopped node left. `sample_ranges` are half-open ranges of sample indices."""

    node: int
    time: float
    is_disk_kept: bool
    checkpoint_round: int | None
    sample_ranges: list[tuple[int, int]]


class NodeScore(Struct, frozen=True, array_like=True):
    """The metrics of the model that a ready node served at `round`. Without a model it has 0 points."""

    round: int
    node: int
    metrics: dict[str, float]


class ProbeSummary(Struct, frozen=True, array_like=True):
    """The outputs of some copies of an encoder, reduced as `probes` describes. The vectors are float16."""

    round: int
    sensor: str
    group: str
    copy_count: int
    offset: bytes
    variation: bytes
    variation_energy: float
    scatter: float


class EncoderCopy(Struct, frozen=True, array_like=True):
    """The holders that serve the weights with `digest`, as a result of `encode_nodes`, and one copy's outputs."""

    digest: int
    nodes: bytes
    summary: ProbeSummary


class LogState(Struct, frozen=True, array_like=True, order=True):
    """What some holders' statuses of one round say about a log. A holder `is_late` if its job has missed a round."""

    round: int
    sensor: str
    entry_hash: str
    trained_hash: str
    needs_snapshot: bool
    is_late: bool
    nodes: bytes = b""


class Block(Struct, kw_only=True, omit_defaults=True):
    """The observations between two flushes. `links` extends the part's list of (sender, receiver) pairs."""

    is_last: bool = False
    tables: dict[str, bytes] = {}
    links: list[tuple[int, int]] = []
    process_events: list[ProcessEvent] = []
    findings: list[Finding] = []
    stalls: list[Stall] = []
    disks: list[DiskState] = []
    scores: list[NodeScore] = []
    probes: list[ProbeSummary] = []
    copies: list[EncoderCopy] = []
    log_states: list[LogState] = []
    sequencers: list[tuple[int, int, str]] = []
    totals: dict[str, float] = {}


def encode_nodes(indices: Iterable[int]) -> bytes:
    """Return the indices of some nodes in a form that takes little memory in a merged record."""
    return np.array(sorted(indices), "<u4").tobytes()


def decode_nodes(data: bytes) -> list[int]:
    """Return the argument of `encode_nodes`."""
    indices: list[int] = np.frombuffer(data, "<u4").tolist()
    return indices


def encode_table(rows: Iterable[tuple[int, ...]]) -> bytes:
    """Return the sorted rows as byte planes of column-wise differences, which zlib compresses to 1-3 bytes a row."""
    table: IntTable = np.array(sorted(rows), np.int64)
    differences = np.diff(table, axis=0, prepend=0).T
    zigzag = np.ascontiguousarray((differences << 1) ^ (differences >> 63), dtype="<i8")
    return zigzag.view(np.uint8).reshape(len(zigzag), -1, 8).transpose(0, 2, 1).tobytes()


def decode_table(name: str, data: bytes) -> IntTable:
    """Return the (rows, columns) array of the table `name`."""
    planes = np.frombuffer(data, np.uint8).reshape(len(TABLE_COLUMNS[name]), 8, -1)
    zigzag = np.ascontiguousarray(planes.transpose(0, 2, 1)).view("<i8")[:, :, 0]
    return np.cumsum((zigzag >> 1) ^ -(zigzag & 1), axis=1).T


def write_manifest(output_directory: Path, manifest: Manifest) -> None:
    """Start a shard's record, replacing an earlier run's. A shard that resumes after a power loss must not call it."""
    directory = output_directory / RECORD_DIRECTORY_NAME
    directory.mkdir(parents=True, exist_ok=True)
    for path in directory.glob("*.part"):
        path.unlink()
    _replace_manifest(directory, manifest)
    sync_path(output_directory)


def update_manifest(output_directory: Path, **fields: Any) -> None:
    """Change `fields` of a shard's manifest durably."""
    manifest = msgspec.structs.replace(read_manifest(output_directory), **fields)
    _replace_manifest(output_directory / RECORD_DIRECTORY_NAME, manifest)


def _replace_manifest(directory: Path, manifest: Manifest) -> None:
    replace_file(directory / MANIFEST_NAME, msgspec.json.format(msgspec.json.encode(manifest)))
    sync_path(directory)


def read_manifest(output_directory: Path) -> Manifest:
    """Return a shard's manifest. Raise `InputError` if `output_directory` holds no valid one."""
    path = output_directory / RECORD_DIRECTORY_NAME / MANIFEST_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Manifest)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{output_directory} is not the output directory of a run: {path}: {error}") from error


class PartWriter:
    """Appends blocks to a new part."""

    def __init__(self, output_directory: Path) -> None:
        directory = output_directory / RECORD_DIRECTORY_NAME
        descriptor, _ = tempfile.mkstemp(suffix=".part", prefix="", dir=directory)
        os.fchmod(descriptor, 0o644)
        self._file = os.fdopen(descriptor, "wb")
        sync_path(directory)

    def append_block(self, block: Block, is_synced: bool) -> None:
        """Write `block`, durably if `is_synced`, and close the part if it is the last."""
        data = zlib.compress(msgspec.msgpack.encode(block))
        self._file.write(BLOCK_HEADER.pack(len(data)) + data)
        self._file.flush()
        if is_synced:
            os.fsync(self._file.fileno())
        if block.is_last:
            self._file.close()


def read_blocks(path: Path) -> Iterator[Block]:
    """Yield a part's blocks, up to the first one that is incomplete or fails its checksum."""
    with path.open("rb") as file:
        while len(header := file.read(BLOCK_HEADER.size)) == BLOCK_HEADER.size:
            try:
                data = zlib.decompress(file.read(BLOCK_HEADER.unpack(header)[0]))
            except zlib.error:
                return
            yield msgspec.msgpack.decode(data, type=Block)
