"""Feeds systemd's watchdog (sd_notify(3)) for as long as both of the node's event loops run."""

import asyncio
import os
import socket
from contextlib import suppress

from sheafmesh.runtime.daemon.driver import NodeDriver

NOTIFICATIONS_PER_TIMEOUT = 4


async def feed_watchdog(driver: NodeDriver) -> None:
    """Run on the HTTP thread's loop until cancelled. Return at once if the service has no watchdog."""
    address, timeout_microseconds = os.environ.get("NOTIFY_SOCKET"), os.environ.get("WATCHDOG_USEC")
    if not address or not timeout_microseconds:
        return
    address = f"\0{address[1:]}" if address.startswith("@") else address
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notifier:
        while True:
            await driver.run_on_node_loop(asyncio.sleep(0))
            with suppress(OSError):  # A service manager that is restarting gets the next one.
                notifier.sendto(b"WATCHDOG=1", socket.MSG_DONTWAIT, address)
            await asyncio.sleep(int(timeout_microseconds) / 1e6 / NOTIFICATIONS_PER_TIMEOUT)
