"""The server's connection to the trainer, for what only PyTorch can do. `daemon/link_service.py` is the other end."""

import asyncio
import math
import pickle
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from itertools import count
from typing import NamedTuple

from aiohttp import web

from sheafmesh.executor.program import Signature
from sheafmesh.runtime.errors import OverloadError
from sheafmesh.runtime.server.channels import FRAME_HEADER, ConnectionQueue, encode_frame
from sheafmesh.serving.outcomes import Tallies
from sheafmesh.storage.types import FloatArray, Readings

TRAINER_TIMEOUT_SECONDS = 30.0  # How long a request waits for a trainer that is starting or answers nothing.
# For the calls that the trainer has yet to answer. Requests that programs answer do not count.
MAX_SMALL_REQUESTS, MAX_SMALL_FLOPS, MAX_LARGE_REQUESTS, MAX_QUEUE_BYTES = 256, 2e9, 16, 2**28
RECONNECT_INTERVAL_SECONDS = 0.05
# A server that no trainer has accepted after this time takes its model as orphaned.
ACCEPT_TIMEOUT_SECONDS = 1.0

PredictionCallback = Callable[[FloatArray | BaseException], None]


class PredictionCall(NamedTuple):
    """The trainer replies with `number`, and the predictions of the model of `round` or an exception."""

    number: int
    round: int
    task: str
    inputs: Mapping[str, Readings]
    is_large: bool


class ProgramDemand(NamedTuple):
    """All signatures for which the server needs programs."""

    signatures: frozenset[Signature]


class RequestSample(NamedTuple):
    """One row of a prediction request, as an unlabelled sample."""

    inputs: Mapping[str, Readings]


class OutcomeReport(NamedTuple):
    """The figures of the answers and the feedback since the last report."""

    tallies: Tallies


class ModelUnavailableError(Exception):
    """No running trainer has the model of a `PredictionCall`. The call may be repeated for the current model."""


async def open_trainer_stream(queue: ConnectionQueue) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Return a connection once a trainer has accepted it. Raise `OSError` or `EOFError` if that fails."""
    reader, writer = await asyncio.open_unix_connection(sock=queue.open_connection())
    try:
        await reader.readexactly(1)
    except BaseException:
        writer.close()
        raise
    return reader, writer


async def probe_trainer(queue: ConnectionQueue) -> None:
    """Return once the trainer has accepted a connection. Raise `OSError` or `EOFError` if that fails."""
    (await open_trainer_stream(queue))[1].close()


class _PendingCall(NamedTuple):
    callback: PredictionCallback
    request_count: int
    flops: float
    size_bytes: int


class _CallQueue:
    """The calls that one thread of the trainer has yet to answer. They fail after a timeout without any reply."""

    def __init__(self, max_request_count: int, max_flops: float) -> None:
        self._max_request_count, self._max_flops = max_request_count, max_flops
        self.calls: dict[int, _PendingCall] = {}
        self.is_stalled = False  # From a timeout to the next reply. Calls would accumulate in the send buffer.
        self._timer: asyncio.TimerHandle | None = None

    def is_full(self) -> bool:
        calls = self.calls.values()
        return (
            sum(call.request_count for call in calls) >= self._max_request_count
            or sum(call.flops for call in calls) >= self._max_flops
            or sum(call.size_bytes for call in calls) >= MAX_QUEUE_BYTES
        )

    def add_call(self, number: int, call: _PendingCall) -> None:
        self.calls[number] = call
        if len(self.calls) == 1:
            self._restart_timer()

    def finish_call(self, number: int, result: FloatArray | BaseException) -> None:
        call, self.is_stalled = self.calls.pop(number, None), False
        self._restart_timer()
        if call:
            call.callback(result)

    def fail_calls(self, is_stalled: bool) -> None:
        calls, self.calls, self.is_stalled = self.calls, {}, is_stalled
        self._restart_timer()
        text = f"this request needs the trainer, which has not answered for {TRAINER_TIMEOUT_SECONDS:g} s"
        for call in calls.values():
            call.callback(web.HTTPServiceUnavailable(text=text) if is_stalled else ModelUnavailableError())

    def _restart_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self.calls:
            self._timer = asyncio.get_running_loop().call_later(TRAINER_TIMEOUT_SECONDS, self.fail_calls, True)


class TrainerLink:
    """Reconnects to each new trainer, and repeats the latest demand to it."""

    def __init__(self, queue: ConnectionQueue, on_disconnect: Callable[[], None]) -> None:
        self._queue, self._on_disconnect = queue, on_disconnect
        self._writer: asyncio.StreamWriter | None = None
        # By `is_large`, which is also the lowest bit of a call's number.
        self._call_queues = _CallQueue(MAX_SMALL_REQUESTS, MAX_SMALL_FLOPS), _CallQueue(MAX_LARGE_REQUESTS, math.inf)
        self._numbers = count(step=2)
        self._demand: ProgramDemand | None = None
        self._connection_count = 0

    def get_state(self) -> tuple[int, ...]:
        """Return a value that changes when a trainer connects, stalls or resumes."""
        return self._connection_count, *(queue.is_stalled for queue in self._call_queues)

    async def run_until_cancelled(self) -> None:
        """Keep the link connected, and pass on the trainer's replies."""
        while True:
            timer = asyncio.get_running_loop().call_later(ACCEPT_TIMEOUT_SECONDS, self._on_disconnect)
            with suppress(OSError, EOFError):
                try:
                    reader, self._writer = await open_trainer_stream(self._queue)
                finally:
                    timer.cancel()
                self._connection_count += 1
                with closing(self._writer):
                    await self._read_replies(reader)
            self._writer = None
            self._on_disconnect()
            for call_queue in self._call_queues:
                call_queue.fail_calls(is_stalled=False)
            await asyncio.sleep(RECONNECT_INTERVAL_SECONDS)

    def request_prediction(
        self,
        round_number: int,
        task: str,
        inputs: Mapping[str, Readings],
        is_large: bool,
        request_count: int,
        flops: float,
        callback: PredictionCallback,
    ) -> None:
        """Call `callback` with the trainer's result, `ModelUnavailableError`, `OverloadError` or an HTTP error."""
        queue = self._call_queues[is_large]
        call = PredictionCall(next(self._numbers) + is_large, round_number, task, inputs, is_large)
        if queue.is_full():
            callback(OverloadError(f"{len(queue.calls)} predictions are already waiting for the trainer"))
        elif not queue.is_stalled and (size_bytes := self._send_message(call)):
            queue.add_call(call.number, _PendingCall(callback, request_count, flops, size_bytes))
        else:
            callback(ModelUnavailableError())

    def request_programs(self, signatures: frozenset[Signature]) -> None:
        """Replace the demand."""
        self._demand = ProgramDemand(signatures)
        self._send_message(self._demand)

    def send_sample(self, sample: RequestSample | OutcomeReport) -> None:
        """Send `sample`, unless the trainer is not reading."""
        if self._writer and not self._writer.is_closing() and not self._writer.transport.get_write_buffer_size():
            self._send_message(sample)

    def _send_message(self, message: object) -> int:
        """Return the size of the frame, or 0 if no trainer is connected."""
        if self._writer is None or self._writer.is_closing():
            return 0
        self._writer.write(frame := encode_frame(message))
        return len(frame)

    async def _read_replies(self, reader: asyncio.StreamReader) -> None:
        if self._demand is not None:
            self._send_message(self._demand)
        while True:
            (size_bytes,) = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
            number, result = pickle.loads(await reader.readexactly(size_bytes))
            self._call_queues[number % 2].finish_call(number, result)
