"""The duties of a container's first process.

Linux discards each signal for which process 1 has no handler, and makes it the parent of every orphan. So process 1
only forwards signals and reaps, and the node runs as its child, exactly as it does outside a container.
"""

import os
import signal

_SIGNAL_EXIT_OFFSET = 128  # As a shell reports a signal.


def fork_from_init_process() -> None:
    """Return in a new child. The caller, which must have a single thread, exits with that child's status."""
    signals = signal.valid_signals()
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # An inherited `SIG_IGN` would discard the child's status.
    if (child_id := os.fork()) == 0:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        return
    while (exit_code := _reap_children(child_id)) is None:
        if (signal_number := signal.sigwait(signals)) != signal.SIGCHLD:
            os.kill(child_id, signal_number)
    if exit_code == -signal.SIGTERM:  # A stop before the node has installed its handler is no failure.
        os._exit(0)
    os._exit(exit_code if exit_code >= 0 else _SIGNAL_EXIT_OFFSET - exit_code)


def _reap_children(child_id: int) -> int | None:
    """Reap the processes that have ended. Return the exit code of `child_id` if it is one, negative for a signal."""
    while (result := os.waitpid(-1, os.WNOHANG))[0]:
        if result[0] == child_id:
            return os.waitstatus_to_exitcode(result[1])
    return None
