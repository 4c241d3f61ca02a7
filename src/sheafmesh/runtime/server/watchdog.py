"""Feeds systemd's watchdog (sd_notify(3)) for as long as the server's and the trainer's event loops run."""

import asyncio
import os
import socket
from collections.abc import Callable
from contextlib import suppress

from sheafmesh.runtime.server.channels import ConnectionQueue
from sheafmesh.runtime.server.link import probe_trainer

NOTIFICATIONS_PER_TIMEOUT = 4


def notify_watchdog() -> None:
    """Send one notification. Under `NotifyAccess=main`, systemd accepts it only from the unit's main process."""
    if address := os.environ.get("NOTIFY_SOCKET"):
        # A service manager that is restarting gets the next one.
        with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notifier:
            notifier.sendto(b"WATCHDOG=1", socket.MSG_DONTWAIT, f"\0{address[1:]}" if address[0] == "@" else address)


def get_notification_interval() -> float | None:
    """Return the seconds between two notifications, or None if the service has no watchdog."""
    timeout_microseconds = os.environ.get("WATCHDOG_USEC")
    return int(timeout_microseconds) / 1e6 / NOTIFICATIONS_PER_TIMEOUT if timeout_microseconds else None


async def feed_watchdog(queue: ConnectionQueue, notify: Callable[[], None]) -> None:
    """Call `notify` from the server's loop until cancelled. Return at once if the service has no watchdog."""
    while interval_seconds := get_notification_interval():
        with suppress(OSError, EOFError):  # The trainer is restarting.
            await probe_trainer(queue)
            notify()
        await asyncio.sleep(interval_seconds)
