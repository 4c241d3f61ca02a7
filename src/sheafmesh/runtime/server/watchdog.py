"""Feeds systemd's watchdog (sd_notify(3)) for as long as the server's and the trainer's event loops run."""

import asyncio
import os
import socket
from contextlib import suppress

from sheafmesh.runtime.server.channels import ConnectionQueue
from sheafmesh.runtime.server.link import open_trainer_stream

NOTIFICATIONS_PER_TIMEOUT = 4


async def feed_watchdog(queue: ConnectionQueue) -> None:
    """Run on the server's loop until cancelled. Return at once if the service has no watchdog."""
    address, timeout_microseconds = os.environ.get("NOTIFY_SOCKET"), os.environ.get("WATCHDOG_USEC")
    if not address or not timeout_microseconds:
        return
    address = f"\0{address[1:]}" if address.startswith("@") else address
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notifier:
        while True:
            with suppress(OSError, EOFError):  # A trainer or service manager that is restarting gets the next one.
                (await open_trainer_stream(queue))[1].close()
                notifier.sendto(b"WATCHDOG=1", socket.MSG_DONTWAIT, address)
            await asyncio.sleep(int(timeout_microseconds) / 1e6 / NOTIFICATIONS_PER_TIMEOUT)
