"""The process of `sheafmesh node`. It holds the ports and the data directory, and keeps its two children running.

It has imported all of the server and nothing of PyTorch, so a new server answers within milliseconds, while new
connections wait in the port's backlog. The kernel kills both children if this process ends. The next
supervisor then starts its server with the last model (`recovery_file.py`).
"""

import asyncio
import ctypes
import gc
import logging
import os
import select
import signal
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import uvloop

from sheafmesh.allocator import configure_allocator
from sheafmesh.config import InputError, NodeConfig, load_node_config
from sheafmesh.runtime.daemon.descriptors import reserve_descriptors
from sheafmesh.runtime.daemon.log_handler import log_to_stderr
from sheafmesh.runtime.daemon.recovery_file import RecoveryFile
from sheafmesh.runtime.errors import INPUT_ERRORS
from sheafmesh.runtime.server.application import Server
from sheafmesh.runtime.server.listener import MAX_CONNECTIONS
from sheafmesh.runtime.server.watchdog import get_notification_interval, notify_watchdog
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import lock_data_directory

logger = logging.getLogger(__name__)

# A child that exits by itself sooner after its start would probably do so again, and ends the node.
MIN_HEALTHY_SECONDS = 60.0
MIN_START_INTERVAL_SECONDS = 0.2
# Since the stop request. SIGKILL loses nothing that was confirmed, and keeps the exit within 5 s under any load.
STOP_TIMEOUTS_SECONDS = {"trainer": 3.75, "server": 4.5}
EXIT_FAILURE, EXIT_BAD_INPUT = 1, 2
_PR_SET_PDEATHSIG, _PR_SET_NAME = 1, 15  # Of prctl(2).
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
_WATCHDOG_SIGNAL = signal.SIGUSR1  # From the server, while its loop and the trainer's run.
_SIGNALS = {*_STOP_SIGNALS, signal.SIGCHLD, _WATCHDOG_SIGNAL}


@dataclass
class _Child:
    """`exit_code` is that of its latest run, and is negative for a signal."""

    name: str
    function: Callable[[], None]
    process_id: int | None = None
    start_time: float = -MIN_START_INTERVAL_SECONDS
    exit_code: int | None = None

    def start_process(self) -> None:
        # `time.sleep` fails with EINVAL under libfaketime, with which operators test wrong clocks.
        select.select([], [], [], max(self.start_time + MIN_START_INTERVAL_SECONDS - time.monotonic(), 0))
        self.start_time, parent_id = time.monotonic(), os.getpid()
        if (process_id := os.fork()) == 0:
            try:
                os._exit(self._run_function(parent_id))
            finally:
                os._exit(EXIT_FAILURE)
        self.process_id = process_id

    def poll_exit(self, options: int = os.WNOHANG) -> bool:
        """Return whether no process runs."""
        if self.process_id is not None and (result := os.waitpid(self.process_id, options))[0]:
            self.process_id, self.exit_code = None, os.waitstatus_to_exitcode(result[1])
        return self.process_id is None

    def has_fatal_error(self) -> bool:
        is_early = time.monotonic() < self.start_time + MIN_HEALTHY_SECONDS
        return self.exit_code == EXIT_BAD_INPUT or (is_early and self.exit_code is not None and self.exit_code >= 0)

    def stop_process(self, deadline: float) -> None:
        """Send SIGTERM, and SIGKILL at `deadline`."""
        if (process_id := self.process_id) is not None:
            os.kill(process_id, signal.SIGTERM)
            os.kill(process_id, signal.SIGCONT)
            while not self.poll_exit():
                if signal.sigtimedwait([signal.SIGCHLD], max(deadline - time.monotonic(), 0)) is None:
                    os.kill(process_id, signal.SIGKILL)
                    self.poll_exit(0)

    def _run_function(self, parent_id: int) -> int:
        control_process = ctypes.CDLL(None).prctl
        control_process(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        control_process(_PR_SET_NAME, f"sheaf-{self.name}".encode())
        if os.getppid() != parent_id:
            return EXIT_FAILURE
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to all, but the trainer must stop first.
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
        try:
            reserve_descriptors(MAX_CONNECTIONS)
            with log_to_stderr():
                if self.exit_code is not None:
                    logger.warning("the %s has ended with exit code %d, and starts again", self.name, self.exit_code)
                self.function()
        except (InputError, OSError) as error:
            print(f"error: {error}", file=sys.stderr)
            return EXIT_BAD_INPUT if isinstance(error, INPUT_ERRORS) else EXIT_FAILURE
        except BaseException:
            traceback.print_exc()
            return EXIT_FAILURE
        sys.stdout.flush()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.raise_signal(signal.SIGTERM)  # Only that signal makes `function` return.
        return 0


def supervise_node(config: NodeConfig, config_path: Path | None) -> int:
    """Run a node until SIGTERM, SIGINT or a fatal error, and return its exit status. It needs a single thread."""
    server = Server(config)

    def run_trainer() -> None:
        server.close_ports()
        from sheafmesh.runtime.daemon.process import run_node

        # A published change may have replaced the files since the first start.
        current_config = config if trainer.exit_code is None or config_path is None else load_node_config(config_path)
        run_node(current_config, config_path=config_path, channels=server.channels, lock_descriptor=lock_descriptor)

    def run_server() -> None:
        notify = partial(os.kill, os.getppid(), _WATCHDOG_SIGNAL)
        # The ports stay closed until a trainer has accepted the configuration and the store. A migration may take
        # longer than the watchdog's timeout, and would begin anew after each kill.
        while not select.select([server.channels.mailbox.receiver], [], [], get_notification_interval())[0]:
            notify()
        uvloop.run(server.run_until_stopped(_wait_for_termination, notify))

    trainer = _Child("trainer", run_trainer)
    children = [trainer, _Child("server", run_server)]
    configure_allocator()
    with ExitStack() as cleanup:
        cleanup.callback(server.close)
        try:
            lock_descriptor = cleanup.enter_context(lock_data_directory(Path(config.data_directory).resolve()))
        except StorageError as error:
            raise InputError(str(error)) from error
        (recovery_file := RecoveryFile(config)).restore_publication(server.channels.mailbox)
        cleanup.callback(recovery_file.remove_file)
        cleanup.callback(signal.signal, signal.SIGCHLD, signal.signal(signal.SIGCHLD, signal.SIG_DFL))
        cleanup.callback(signal.pthread_sigmask, signal.SIG_SETMASK, signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS))
        gc.freeze()  # A collection in a child would copy the pages of these objects.
        cleanup.callback(gc.unfreeze)
        while not (has_failed := any(child.poll_exit() and child.has_fatal_error() for child in children)):
            for child in children:
                if child.process_id is None:
                    child.start_process()
            if (signal_number := signal.sigwait(_SIGNALS)) in _STOP_SIGNALS:
                break
            if signal_number == _WATCHDOG_SIGNAL:
                notify_watchdog()
        stop_time = time.monotonic()
        for child in children:
            child.stop_process(stop_time + STOP_TIMEOUTS_SECONDS[child.name])
        while signal.sigpending() & _SIGNALS:  # A repeated one would replace the exit status.
            signal.sigwait(_SIGNALS)
    return max(EXIT_FAILURE if has_failed else 0, *(child.exit_code or 0 for child in children))


async def _wait_for_termination() -> None:
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, (event := asyncio.Event()).set)
    await event.wait()
