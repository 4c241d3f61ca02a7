"""What the trainer tells the server: the node's configuration, the durable model, and that model's programs."""

import mmap
import pickle
import zlib
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from sheafmesh.config import VARIABLE_LENGTH, NodeConfig
from sheafmesh.executor.program import InputFormat, Program, ProgramCode, Signature
from sheafmesh.runtime.server.channels import FRAME_HEADER
from sheafmesh.serving.advice import TaskSchema
from sheafmesh.serving.outliers import Matrix
from sheafmesh.serving.request_log import MAX_LOG_BYTES
from sheafmesh.storage.types import FloatArray, Readings

# Several rows run in chunks of this many. A program of 16 rows adds no throughput (journal/serving-throughput.md).
BATCH_CAPACITY = 4
# The previous model answers for no longer than this while a new driver is not ready.
MAX_OVERLAP_ROUNDS = 10

ProgramCodes = Mapping[tuple[str, Signature], ProgramCode]


class ModelDescription(NamedTuple):
    """A durable model. It was fitted after `withdrawn_count` samples had been deleted or relabelled."""

    round: int
    in_sync_deadline: float
    sensors_by_task: Mapping[str, frozenset[str]]  # For each task with a head, the sensors on which it has trained.
    flops_per_value: Mapping[str, float]  # By sensor.
    user_code_names: frozenset[str]  # The sensors and tasks that pass through a user's code.
    withdrawn_count: int
    awaits_programs: bool = False  # A first model is published while the trainer compiles them.
    pinned_round: int | None = None
    status_fields: Mapping[str, Any] = {}  # The JSON values of the status that describe this model.
    unlabelled_outputs: Mapping[str, list[bool]] = {}  # For each task that has any.

    def mask_outputs(self, task: str, values: FloatArray) -> FloatArray:
        """Return the (rows, outputs) `values` with NaN for each output that no sample has labelled."""
        flags = self.unlabelled_outputs.get(task)
        return np.where(flags, np.float32("nan"), values) if flags else values

    def count_flops(self, inputs: Mapping[str, Readings]) -> float:
        """Return the cost of a forward pass."""
        return sum(rows.size * self.flops_per_value.get(sensor, 0) for sensor, rows in inputs.items())

    def can_share_pass(self, task: str, inputs: Mapping[str, Readings]) -> bool:
        """Return whether no user's code would see the rows of several requests."""
        return task not in self.user_code_names and self.user_code_names.isdisjoint(inputs)


class Publication(NamedTuple):
    """`model` is None if the node is not ready. `stored_round` and `withdrawn_count` describe its store.

    A trainer that has just started or reloaded lets the previous model answer until `overlap_deadline`.
    """

    config: NodeConfig
    tasks: Mapping[str, TaskSchema]
    model: ModelDescription | None
    stored_round: int = -1
    withdrawn_count: int = 0
    overlap_deadline: float = 0.0
    batch_interval_seconds: float = 0.0
    demanded_signatures: frozenset[Signature] = frozenset()
    reservoir_sensors: frozenset[str] = frozenset()  # If any, the trainer learns from requests that have all of them.
    previous_model: ModelDescription | None = None  # The model of the overlap, for a server that starts during it.
    pinned_round: int | None = None  # The store's pin, if `model` is None.
    is_stopping: bool = False  # The trainer is about to exit or to reload, and may publish no later model.
    request_log_bytes: int = MAX_LOG_BYTES

    def allows_orphan(self, model: ModelDescription) -> bool:
        """Return whether the store has the round of an earlier `model`, and would still select that model."""
        return model.round <= self.stored_round and self.pinned_round in (model.pinned_round, model.round)

    def encode_message(self) -> bytes:
        """Return the data for the mailbox."""
        return zlib.compress(pickle.dumps(self), 1)


def decode_publication(data: bytes) -> Publication:
    """Invert `Publication.encode_message`."""
    publication: Publication = pickle.loads(zlib.decompress(data))
    return publication


def get_general_signature(config: NodeConfig) -> Signature:
    """Return the signature whose program takes any readings of any of the node's sensors of fixed shape."""
    shapes = {sensor: config.get_input_shape(sensor) for sensor in sorted(config.sensors)}
    input_format = tuple((name, shape, "<f8") for name, shape in shapes.items() if shape[0] != VARIABLE_LENGTH)
    return Signature(input_format, is_complete=False, capacity=1)


def finish_model_file(descriptor: int, codes: ProgramCodes, sketches: Mapping[str, Matrix]) -> None:
    """Append to the programs' memory their `codes`, and the `sketches` of each sensor's samples."""
    with open(descriptor, "ab", closefd=False) as file:
        sketches_offset = file.tell()
        index_offset = sketches_offset + file.write(pickle.dumps(sketches))
        file.write(pickle.dumps((codes, sketches_offset)) + FRAME_HEADER.pack(index_offset))


class LoadedModel:
    """A published model in the server. Without a file, it has neither programs nor sketches."""

    def __init__(self, description: ModelDescription, descriptor: int | None) -> None:
        self.description = description
        self._codes: ProgramCodes = {}
        self._programs: dict[tuple[str, Signature], Program] = {}
        self._sketches_offset: int | None = None
        if descriptor is not None:
            self._memory = np.frombuffer(mmap.mmap(descriptor, 0), np.uint8)
            (index_offset,) = FRAME_HEADER.unpack(self._memory[-FRAME_HEADER.size :].data)
            self._codes, self._sketches_offset = pickle.loads(self._memory[index_offset:].data)
        formats = [signature.input_format for _, signature in self._codes if _is_general(signature)]
        self._general_shapes = {item[:2] for item in max(formats, key=len, default=())}

    @property
    def has_programs(self) -> bool:
        """Whether any request can be answered without the trainer."""
        return bool(self._codes)

    def has_general_program(self, input_format: InputFormat) -> bool:
        """Return whether a program takes any readings with the sensors and shapes of `input_format`."""
        return all(item[:2] in self._general_shapes for item in input_format)

    def get_program(self, task: str, signature: Signature) -> Program | None:
        """Return None if the trainer has published no such program."""
        if (program := self._programs.get(key := (task, signature))) is None and (code := self._codes.get(key)):
            program = self._programs[key] = Program(code.code, self._memory[code.offset :])
        return program

    def find_substitute(self, task: str, signature: Signature) -> Program | None:
        """Return the program with the fewest inputs that gives the results of `signature`, if there is one."""
        candidates = [other for name, other in self._codes if name == task and _can_substitute(other, signature)]
        candidates.sort(key=lambda other: (len(other.input_format), not other.is_complete, other.capacity))
        return self.get_program(task, candidates[0]) if candidates else None

    def load_sketches(self) -> Mapping[str, Matrix]:
        """Return the sketches of each sensor's samples. Any thread may call it."""
        return {} if self._sketches_offset is None else pickle.loads(self._memory[self._sketches_offset :].data)


def _is_general(signature: Signature) -> bool:
    return not signature.is_complete and all(dtype == "<f8" for *_, dtype in signature.input_format)


def _can_substitute(general: Signature, specific: Signature) -> bool:
    """Float64 holds any usable reading exactly, and a sensor that is left out equals one whose readings are missing."""
    if general.input_format == specific.input_format:
        return specific.is_complete or not general.is_complete
    shapes, needed_shapes = ({item[:2] for item in signature.input_format} for signature in (general, specific))
    return _is_general(general) and needed_shapes <= shapes
