"""The descriptors through which a node's server and trainer communicate.

They have no address, so only the node's own processes can use them. They outlive both, so either can be restarted.
"""

import errno
import mmap
import os
import pickle
import secrets
import socket
import struct
from collections.abc import Sequence
from typing import Any

FRAME_HEADER = struct.Struct("<Q")
MESSAGE_ID_BYTES = 8
_WITHDRAWAL_RECORD = struct.Struct("<qd")
# Two datagrams of this size fit Linux's default send buffer. Larger data goes in a file in memory.
MAX_INLINE_BYTES = 2**16


def encode_frame(message: Any) -> bytes:
    """Return the pickled `message` after a `FRAME_HEADER` with its size."""
    data = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    return FRAME_HEADER.pack(len(data)) + data


class _MessageQueue:
    def __init__(self) -> None:
        self.sender, self.receiver = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)

    def close(self) -> None:
        self.sender.close()
        self.receiver.close()


class ConnectionQueue(_MessageQueue):
    """Connections from the server to the trainer. The trainer sends one byte when it accepts one."""

    def open_connection(self) -> socket.socket:
        """Return the server's end, or raise `OSError` if too many connections are waiting."""
        own_end, other_end = socket.socketpair()
        with own_end, other_end:
            socket.send_fds(self.sender, [b"\0"], [other_end.fileno()])
            return own_end.dup()

    def accept_connection(self) -> socket.socket | None:
        """Return the trainer's end of the next connection that the server has not closed, or None."""
        while True:
            try:
                descriptors = socket.recv_fds(self.receiver, 1, 1)[1]
            except BlockingIOError:
                return None
            if not descriptors:
                return None
            connection = socket.socket(fileno=descriptors[0])
            try:
                connection.set_inheritable(False)
                connection.send(b"\0")
                return connection
            except OSError:
                connection.close()


class Mailbox(_MessageQueue):
    """Holds the trainer's latest message and its files in the kernel. `event_descriptor` signals a change."""

    def __init__(self) -> None:
        super().__init__()
        self.event_descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._withdrawal_record = mmap.mmap(-1, _WITHDRAWAL_RECORD.size)
        self.write_withdrawal_deadline(-1, 0.0)

    def write_withdrawal_deadline(self, withdrawn_count: int, deadline: float) -> None:
        """Tell the trainer and the next server when the model with `withdrawn_count` ends. It is 0 for no model."""
        self._withdrawal_record[:] = _WITHDRAWAL_RECORD.pack(withdrawn_count, deadline)

    def read_withdrawal_deadline(self) -> tuple[int, float]:
        """Return the arguments of the last `write_withdrawal_deadline` in any of the node's processes."""
        return _WITHDRAWAL_RECORD.unpack(self._withdrawal_record)

    def replace_message(self, data: bytes, descriptors: Sequence[int]) -> None:
        """The mailbox is never empty in between, even if the caller is killed."""
        message_id = secrets.token_bytes(MESSAGE_ID_BYTES)
        if len(data) <= MAX_INLINE_BYTES:
            socket.send_fds(self.sender, [message_id, data], descriptors)
        else:
            with os.fdopen(os.memfd_create("sheafmesh-message"), "wb") as file:
                file.write(data)
                file.flush()
                socket.send_fds(self.sender, [message_id], [file.fileno(), *descriptors])
        while self.read_message_id() != message_id:
            self.receiver.recv(1)
        os.eventfd_write(self.event_descriptor, 1)

    def read_message_id(self) -> bytes:
        """Return the id of the current message, which is empty before the first."""
        try:
            return self.receiver.recv(MESSAGE_ID_BYTES, socket.MSG_PEEK)
        except BlockingIOError:
            return b""

    def read_message(self) -> tuple[bytes, bytes, int | None]:
        """Return the id, the data and any descriptor of the current message. The caller closes the descriptor."""
        size_bytes = MESSAGE_ID_BYTES + MAX_INLINE_BYTES
        message, ancillary, *_ = self.receiver.recvmsg(size_bytes, socket.CMSG_SPACE(8), socket.MSG_PEEK)
        descriptors: list[int] = [item for (item,) in struct.iter_unpack("i", ancillary[0][2])] if ancillary else []
        if not (data := message[MESSAGE_ID_BYTES:]):
            if not descriptors:
                raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
            with os.fdopen(descriptors.pop(0), "rb") as file:
                data = os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0)
        return message[:MESSAGE_ID_BYTES], data, descriptors[0] if descriptors else None

    def close(self) -> None:
        super().close()
        os.close(self.event_descriptor)
        self._withdrawal_record.close()


class Channels:
    """`mailbox` has a `Publication`, `management` carries HTTP, and `links` the frames of `link.py`."""

    def __init__(self) -> None:
        self.mailbox, self.management, self.links = Mailbox(), ConnectionQueue(), ConnectionQueue()

    def close(self) -> None:
        """Close this process's descriptors."""
        for channel in (self.mailbox, self.management, self.links):
            channel.close()
