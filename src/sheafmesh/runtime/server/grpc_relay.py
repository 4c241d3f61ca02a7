"""Relays each gRPC connection to grpcio, and applies the limits that need its HTTP/2 frames.

grpcio cannot adopt a socket, and a port of its own would refuse connections between two server processes. It also hides
a message's size until it holds the whole message, and keeps a response for as long as the client does not read it. So
`HttpListener` accepts each connection and ends its TLS, and this relay tracks each stream as a `Call`. It passes every
frame on, and appends `CALL_HEADER` to a request's headers, by which the handler finds its `Call`.

grpcio has one setting for the flow-control windows of streams and of connections, and a stream's must be small. So the
relay enlarges the client's connection window, and stops reading while grpcio's is exhausted.
"""

import asyncio
import itertools
import socket
import struct
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from enum import IntEnum

from sheafmesh.runtime.server.listener import ConnectionLimits

CALL_HEADER = "sheafmesh-call"
# The client's socket, and both ends of the connection to grpcio.
DESCRIPTORS_PER_CONNECTION = 3
MAX_FRAME_BYTES = 2**14
CHUNK_BYTES = 2**18
EXTRA_CONNECTION_WINDOW_BYTES = 2**24

_PREFACE_BYTES, _INITIAL_WINDOW_BYTES = 24, 2**16 - 1
# The length and type, the flags, and the stream id (RFC 9113, 4.1).
_FRAME_HEAD = struct.Struct(">IBI")
_MESSAGE_PREFIX = struct.Struct(">?I")
_END_STREAM, _END_HEADERS, _PADDED = 0x1, 0x4, 0x8
# gRPC reports these error codes as CANCELLED and as RESOURCE_EXHAUSTED.
_CANCEL, _ENHANCE_YOUR_CALM = 0x8, 0xB


class _FrameType(IntEnum):
    DATA = 0
    HEADERS = 1
    RST_STREAM = 3
    WINDOW_UPDATE = 8
    CONTINUATION = 9


def _encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return _FRAME_HEAD.pack(len(payload) << 8 | frame_type, flags, stream_id) + payload


@dataclass(eq=False)
class Call:
    """An open stream. While its handler `is_active`, the handler's timeouts apply in place of the idle timeout."""

    id: str
    connection: "_Connection"
    stream_id: int
    last_sent_time: float
    is_active: bool = False
    prefix: bytes = b""
    has_prefix: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def is_open(self) -> bool:
        return self.stream_id in self.connection.calls

    async def read_prefix(self) -> tuple[bool, int]:
        """Return whether the request's message is compressed, and its size. Raise `EOFError` if there is none."""
        await self.has_prefix.wait()
        if len(self.prefix) < _MESSAGE_PREFIX.size:
            raise EOFError("the call has no message")
        return _MESSAGE_PREFIX.unpack(self.prefix)


class GrpcRelay:
    """`calls` has the open calls by id, oldest first. Each counts against `limits` as an HTTP connection does."""

    def __init__(self, socket_name: str, limits: ConnectionLimits) -> None:
        self._socket_name, self._limits = socket_name, limits
        self.calls: dict[str, Call] = {}
        self._call_ids = map(str, itertools.count())
        self._loop = asyncio.get_running_loop()
        self._reset_idle_calls()

    def close(self) -> None:
        """Stop the timer. Connections end with grpcio's server."""
        self._timer.cancel()

    def create_protocol(self) -> asyncio.Protocol:
        """Return the protocol of a new connection."""
        return asyncio.StreamReaderProtocol(asyncio.StreamReader(), self._relay_connection)

    def list_active_descriptors(self) -> set[int]:
        """Return the sockets with an admitted call in progress."""
        return {call.connection.descriptor for call in self.calls.values() if call.is_active}

    def open_call(self, connection: "_Connection", stream_id: int) -> Call:
        """Track a new stream. At the limit, it displaces the oldest call, preferably one that is not active."""
        if len(self.calls) >= self._limits.max_count:
            inactive_calls = (call for call in self.calls.values() if not call.is_active)
            oldest = next(itertools.chain(inactive_calls, self.calls.values()))
            oldest.connection.reset_call(oldest, _ENHANCE_YOUR_CALM)
        call = Call(next(self._call_ids), connection, stream_id, self._loop.time())
        self.calls[call.id] = call
        return call

    def _reset_idle_calls(self) -> None:
        timeout_seconds, now = self._limits.idle_timeout_seconds, self._loop.time()
        self._timer: asyncio.TimerHandle = self._loop.call_later(timeout_seconds / 5, self._reset_idle_calls)
        for call in list(self.calls.values()):
            if not call.is_active and now - call.last_sent_time > timeout_seconds:
                call.connection.reset_call(call, _CANCEL)

    async def _relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            preface = await reader.readexactly(_PREFACE_BYTES)
            with socket.socket(socket.AF_UNIX) as grpc_socket:
                grpc_socket.setblocking(False)
                grpc_socket.connect(f"\0{self._socket_name}")  # uvloop cannot connect to an abstract name.
                grpc_reader, grpc_writer = await asyncio.open_unix_connection(sock=grpc_socket.dup())
            grpc_writer.write(preface)
            with closing(connection := _Connection(self, writer, grpc_writer)):
                await asyncio.gather(
                    connection.copy_frames(reader, grpc_writer, connection.convert_request_frame),
                    connection.copy_frames(grpc_reader, writer, connection.track_response_frame),
                )


class _Connection:
    """Only whole frames are written, so a frame of the relay's own may follow any write."""

    def __init__(self, relay: GrpcRelay, client: asyncio.StreamWriter, server: asyncio.StreamWriter) -> None:
        self._relay, self._writers = relay, (client, server)
        self.descriptor: int = -1 if client.is_closing() else client.get_extra_info("socket").fileno()
        self.calls: dict[int, Call] = {}
        self._last_stream_id = 0
        self._window_bytes, self._has_window_update = _INITIAL_WINDOW_BYTES, asyncio.Event()  # Of grpcio's connection.
        self._is_window_enlarged = False
        self._loop = asyncio.get_running_loop()

    def close(self) -> None:
        for stream_id in list(self.calls):
            self._remove_call(stream_id)
        for writer in self._writers:
            writer.close()
        self._has_window_update.set()

    def reset_call(self, call: Call, error_code: int) -> None:
        """End `call` for both the client and grpcio."""
        self._remove_call(call.stream_id)
        for writer in self._writers:
            if not writer.is_closing():
                writer.write(_encode_frame(_FrameType.RST_STREAM, 0, call.stream_id, error_code.to_bytes(4)))

    async def copy_frames(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        convert_frame: Callable[[int, int, int, bytes], bytes],
    ) -> None:
        """Run until either side closes, or a frame exceeds `MAX_FRAME_BYTES` on its way to grpcio."""
        buffer = b""
        with closing(self), suppress(OSError):
            while (data := await reader.read(CHUNK_BYTES)) and not writer.is_closing():
                buffer, offset, frames = buffer + data, 0, list[bytes]()
                while (start := offset + _FRAME_HEAD.size) <= len(buffer):
                    length_and_type, flags, stream_id = _FRAME_HEAD.unpack_from(buffer, offset)
                    if length_and_type >> 8 > MAX_FRAME_BYTES and writer is self._writers[1]:
                        return
                    if (end := start + (length_and_type >> 8)) > len(buffer):
                        break
                    if length_and_type & 0xFF == _FrameType.DATA and writer is self._writers[1]:
                        await self._reserve_window(end - start, frames)
                    frames.append(convert_frame(length_and_type & 0xFF, flags, stream_id % 2**31, buffer[start:end]))
                    offset = end
                buffer = buffer[offset:]
                writer.write(b"".join(frames))
                await writer.drain()

    async def _reserve_window(self, size_bytes: int, frames: list[bytes]) -> None:
        """Wait until grpcio's connection window has `size_bytes`. A wait first sends and clears `frames`."""
        while size_bytes > self._window_bytes:
            if self._writers[1].is_closing():
                raise ConnectionResetError("the connection to grpcio is closed")
            self._writers[1].write(b"".join(frames))
            frames.clear()
            self._has_window_update.clear()
            await self._has_window_update.wait()
        self._window_bytes -= size_bytes

    def convert_request_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
        if frame_type == _FrameType.RST_STREAM:
            self._remove_call(stream_id)
        elif frame_type == _FrameType.HEADERS and stream_id > self._last_stream_id:
            self._last_stream_id, self.calls[stream_id] = stream_id, self._relay.open_call(self, stream_id)
        if (call := self.calls.get(stream_id)) and frame_type in (_FrameType.DATA, _FrameType.HEADERS):
            if frame_type == _FrameType.DATA and payload and not call.has_prefix.is_set():
                data = payload[1 : len(payload) - payload[0]] if flags & _PADDED else payload
                call.prefix += data[: _MESSAGE_PREFIX.size - len(call.prefix)]
            if flags & _END_STREAM or len(call.prefix) == _MESSAGE_PREFIX.size:
                call.has_prefix.set()
        if call and frame_type in (_FrameType.HEADERS, _FrameType.CONTINUATION) and flags & _END_HEADERS:
            # A literal without indexing leaves the state of the header compression unchanged (RFC 7541, 6.2.2).
            literal = b"\0" + b"".join(bytes([len(text)]) + text.encode() for text in (CALL_HEADER, call.id))
            continuation = _encode_frame(_FrameType.CONTINUATION, _END_HEADERS, stream_id, literal)
            return _encode_frame(frame_type, flags & ~_END_HEADERS, stream_id, payload) + continuation
        return _encode_frame(frame_type, flags, stream_id, payload)

    def track_response_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
        if frame_type == _FrameType.RST_STREAM or (frame_type == _FrameType.HEADERS and flags & _END_STREAM):
            self._remove_call(stream_id)
        elif call := self.calls.get(stream_id):
            call.last_sent_time = self._loop.time()
        elif frame_type == _FrameType.WINDOW_UPDATE and stream_id == 0:
            self._window_bytes += int.from_bytes(payload)
            self._has_window_update.set()
        frame = _encode_frame(frame_type, flags, stream_id, payload)
        if not self._is_window_enlarged:  # The first frame must be grpcio's SETTINGS.
            self._is_window_enlarged = True
            frame += _encode_frame(_FrameType.WINDOW_UPDATE, 0, 0, EXTRA_CONNECTION_WINDOW_BYTES.to_bytes(4))
        return frame

    def _remove_call(self, stream_id: int) -> None:
        if call := self.calls.pop(stream_id, None):
            del self._relay.calls[call.id]
            call.has_prefix.set()
