"""The priority of the threads that no request waits for."""

import os

# When cores are short, such a thread gets a third of the share of the server or of a write.
BACKGROUND_NICENESS = 5
_INITIAL_NICENESS = os.getpriority(os.PRIO_PROCESS, 0)


def lower_thread_priority() -> None:
    """Linux applies it to the calling thread and to those that it starts later. A second call changes nothing."""
    os.nice(max(_INITIAL_NICENESS + BACKGROUND_NICENESS - os.nice(0), 0))
