"""The trainer's end of `server/link.py`. It has threads of its own, so no prediction waits for the node's loop."""

import pickle
import select
import socket
import threading
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from sheafmesh.model.failures import EncoderError
from sheafmesh.model.predictor import Predictor
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.errors import PredictionError
from sheafmesh.runtime.server.channels import FRAME_HEADER, ConnectionQueue, encode_frame
from sheafmesh.runtime.server.link import (
    ModelUnavailableError,
    OutcomeReport,
    PredictionCall,
    ProgramDemand,
    RequestSample,
)

LinkMessage = ProgramDemand | RequestSample | OutcomeReport


class LinkService:
    """Answers calls with PyTorch from `published`, and gives the other messages to `on_message`, on its thread."""

    def __init__(self, queue: ConnectionQueue, on_message: Callable[[LinkMessage], object]) -> None:
        self._queue, self._on_message = queue, on_message
        self.published: tuple[Predictor, ServedModel] | None = None
        self._executors = [ThreadPoolExecutor(1, name) for name in ("prediction", "large-prediction")]
        self._send_lock = threading.Lock()
        self._stop_sockets = socket.socketpair()
        self._connection: socket.socket | None = None
        self._thread = threading.Thread(target=self._accept_connections, name="link", daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Stop reading. A forward pass in progress cannot be interrupted, and is not awaited."""
        self._stop_sockets[0].close()
        while self._thread.is_alive():
            with suppress(OSError):
                if connection := self._connection:
                    connection.shutdown(socket.SHUT_RDWR)
            self._thread.join(0.01)
        self._stop_sockets[1].close()
        for executor in self._executors:
            executor.shutdown(wait=False, cancel_futures=True)

    def _accept_connections(self) -> None:
        poller = select.poll()
        for item in (self._queue.receiver, self._stop_sockets[1]):
            poller.register(item, select.POLLIN)
        while self._stop_sockets[1].fileno() not in dict(poller.poll()):
            if connection := self._queue.accept_connection():
                self._connection = connection
                with connection, suppress(OSError):
                    self._read_messages(connection)

    def _read_messages(self, connection: socket.socket) -> None:
        with connection.makefile("rb") as reader:
            while len(header := reader.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
                (size_bytes,) = FRAME_HEADER.unpack(header)
                if len(data := reader.read(size_bytes)) < size_bytes:
                    return
                if isinstance(message := pickle.loads(data), PredictionCall):
                    self._executors[message.is_large].submit(self._answer_call, connection, message, self.published)
                else:
                    self._on_message(message)

    def _answer_call(
        self, connection: socket.socket, call: PredictionCall, published: tuple[Predictor, ServedModel] | None
    ) -> None:
        result: object = ModelUnavailableError()
        try:
            if published and published[1].round == call.round:
                result = published[0].predict(published[1].model, call.task, call.inputs)
        except Exception as error:  # The server cannot import its type.
            result = (PredictionError if isinstance(error, EncoderError) else RuntimeError)(str(error))
            result.add_note(traceback.format_exc())
        with self._send_lock, suppress(OSError):
            connection.sendall(encode_frame((call.number, result)))
