"""Logging that never blocks the caller, so that a stalled log reader stops neither answers nor a shutdown."""

import logging
import os
import queue
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

# About 200 kB of ordinary lines.
MAX_QUEUED_RECORD_COUNT = 1000
FLUSH_TIMEOUT_SECONDS = 0.5
STDERR_DESCRIPTOR = 2
LOG_FORMAT = "%(asctime)s %(levelname)s %(name)s: %(message)s"


@contextmanager
def log_to_stderr() -> Iterator[None]:
    """Give the process a `NonBlockingHandler` unless it has a handler, and flush the records at the end."""
    if not logging.root.handlers:
        logging.basicConfig(level=logging.INFO, format=LOG_FORMAT, handlers=[NonBlockingHandler(STDERR_DESCRIPTOR)])
    try:
        yield
    finally:
        for handler in logging.root.handlers:
            handler.flush()


class NonBlockingHandler(logging.Handler):
    """Writes records to `descriptor` from a daemon thread. Records beyond the queue's limit are dropped and counted.

    `QueueListener` does not serve: its handler blocks while it holds locks that the interpreter takes at exit.
    """

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._dropped_count = 0
        self._queue: queue.SimpleQueue[str | threading.Event] = queue.SimpleQueue()
        threading.Thread(target=self._write_lines, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._queue.qsize() >= MAX_QUEUED_RECORD_COUNT:
            self._dropped_count += 1
            return
        if self._dropped_count:
            self._queue.put(f"dropped {self._dropped_count} log records, because the log reader was too slow")
            self._dropped_count = 0
        try:
            self._queue.put(self.format(record))
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        """Wait until the queued records are written, for at most `FLUSH_TIMEOUT_SECONDS`."""
        self._queue.put(is_written := threading.Event())
        is_written.wait(FLUSH_TIMEOUT_SECONDS)

    def _write_lines(self) -> None:
        while True:
            item = self._queue.get()
            if isinstance(item, threading.Event):
                item.set()
                continue
            data = f"{item}\n".encode(errors="backslashreplace")
            with suppress(OSError):
                while data:
                    data = data[os.write(self._descriptor, data) :]
