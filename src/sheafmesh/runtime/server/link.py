"""The server's connection to the trainer, for what only PyTorch can do. `daemon/link_service.py` is the other end."""

import asyncio
import pickle
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from itertools import count
from typing import NamedTuple

from sheafmesh.executor.program import Signature
from sheafmesh.runtime.server.channels import FRAME_HEADER, ConnectionQueue, encode_frame
from sheafmesh.storage.types import FloatArray, Readings

TRAINER_TIMEOUT_SECONDS = 30.0  # How long a request waits for a trainer that is starting.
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


class TrainerLink:
    """Reconnects to each new trainer, and repeats the latest demand to it."""

    def __init__(self, queue: ConnectionQueue, on_disconnect: Callable[[], None]) -> None:
        self._queue, self._on_disconnect = queue, on_disconnect
        self._writer: asyncio.StreamWriter | None = None
        self._callbacks: dict[int, PredictionCallback] = {}
        self._numbers = count()
        self._large_numbers: set[int] = set()
        self._demand: ProgramDemand | None = None

    async def run_until_cancelled(self) -> None:
        """Keep the link connected, and pass on the trainer's replies."""
        while True:
            timer = asyncio.get_running_loop().call_later(ACCEPT_TIMEOUT_SECONDS, self._on_disconnect)
            with suppress(OSError, EOFError):
                try:
                    reader, self._writer = await open_trainer_stream(self._queue)
                finally:
                    timer.cancel()
                with closing(self._writer):
                    await self._read_replies(reader)
            self._writer, callbacks, self._callbacks = None, self._callbacks, {}
            self._on_disconnect()
            for callback in callbacks.values():
                callback(ModelUnavailableError())
            await asyncio.sleep(RECONNECT_INTERVAL_SECONDS)

    def request_prediction(
        self, round_number: int, task: str, inputs: Mapping[str, Readings], is_large: bool, callback: PredictionCallback
    ) -> None:
        """Call `callback` with the trainer's result, or with `ModelUnavailableError`."""
        if self._send_message(PredictionCall(number := next(self._numbers), round_number, task, inputs, is_large)):
            self._callbacks[number] = callback
            if is_large:
                self._large_numbers.add(number)
        else:
            callback(ModelUnavailableError())

    def count_large_calls(self) -> int:
        """Return how many large predictions the trainer has yet to answer."""
        self._large_numbers &= self._callbacks.keys()
        return len(self._large_numbers)

    def request_programs(self, signatures: frozenset[Signature]) -> None:
        """Replace the demand."""
        self._demand = ProgramDemand(signatures)
        self._send_message(self._demand)

    def send_sample(self, sample: RequestSample) -> None:
        """Send `sample`, unless the trainer is not reading."""
        if self._writer and not self._writer.is_closing() and not self._writer.transport.get_write_buffer_size():
            self._send_message(sample)

    def _send_message(self, message: object) -> bool:
        if self._writer is None or self._writer.is_closing():
            return False
        self._writer.write(encode_frame(message))
        return True

    async def _read_replies(self, reader: asyncio.StreamReader) -> None:
        if self._demand is not None:
            self._send_message(self._demand)
        while True:
            (size_bytes,) = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
            number, result = pickle.loads(await reader.readexactly(size_bytes))
            self._callbacks.pop(number)(result)
