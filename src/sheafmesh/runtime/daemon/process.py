"""The entry point of a node process."""

import asyncio
import gc
import logging
import os
import signal
import sys
import threading
from contextlib import AsyncExitStack, closing

import torch
import uvloop

from sheafmesh.allocator import configure_allocator
from sheafmesh.config import InputError, NodeConfig, validate_node_config
from sheafmesh.mesh.identity import Identity
from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.migrations.database import open_store
from sheafmesh.migrations.fleets import upgrade_config
from sheafmesh.runtime.daemon.descriptors import reserve_descriptors
from sheafmesh.runtime.daemon.driver import NodeDriver
from sheafmesh.runtime.daemon.log_handler import NonBlockingHandler
from sheafmesh.runtime.daemon.udp import DatagramSocket
from sheafmesh.runtime.http.listener import MAX_CONNECTIONS
from sheafmesh.runtime.http.server import serve_http
from sheafmesh.runtime.keys import load_identity, load_node_token
from sheafmesh.storage.errors import StorageError

logger = logging.getLogger(__name__)

# Bounds each wait of a prediction for pure Python code on the training thread. The default encoders at 0.1M parameters
# gain nothing from it (journal/serving.md).
GIL_SWITCH_INTERVAL_SECONDS = 0.0002
# For the threads that no request waits for: when cores are short, they get a third of the HTTP thread's share.
BACKGROUND_NICENESS = 5
EXIT_TIMEOUT_SECONDS = 1.0
STDERR_DESCRIPTOR = 2
LOG_FORMAT = "%(asctime)s %(levelname)s %(name)s: %(message)s"


def run_node(config: NodeConfig, identity: Identity | None = None) -> None:
    """Run a node on the main thread until SIGTERM or SIGINT. The process must exit afterwards.

    `identity` defaults to the content of `config.identity_file`. Raises `InputError` if the node cannot start, or
    if its database turns out to be corrupt.
    """
    log_handler = NonBlockingHandler(STDERR_DESCRIPTOR)
    logging.basicConfig(level=logging.INFO, format=LOG_FORMAT, handlers=[log_handler])
    validate_node_config(config)
    reserve_descriptors(MAX_CONNECTIONS)
    configure_allocator()
    torch.set_num_threads(1)
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_SECONDS)
    config = upgrade_config(config)
    try:
        uvloop.run(_serve_node(config, identity or load_identity(config.identity_file), load_node_token(config)))
    except StorageError as error:
        raise InputError(str(error)) from error
    finally:
        log_handler.flush()
    _bound_exit_time()


def _bound_exit_time() -> None:
    """Python joins the threads at exit, and a pass through an encoder cannot be interrupted. All state is durable."""
    timer = threading.Timer(EXIT_TIMEOUT_SECONDS, os._exit, [0])
    timer.daemon = True
    timer.start()


async def _serve_node(config: NodeConfig, identity: Identity, token: str | None) -> None:
    async with AsyncExitStack() as resources:
        store = resources.enter_context(open_store(config))
        link_timeout_seconds = LINK_TIMEOUT_ROUNDS * config.fleet.round_seconds
        udp_socket = resources.enter_context(closing(DatagramSocket(config.listen_address, link_timeout_seconds)))
        driver = resources.enter_context(closing(NodeDriver(config, identity, store, udp_socket)))
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, driver.request_stop)
        await resources.enter_async_context(serve_http(driver, token))
        os.nice(BACKGROUND_NICENESS)  # Linux applies it to this thread and to those that it starts later.
        # A full collection that traverses PyTorch's import-time objects would stop the event loop for about 100 ms.
        gc.freeze()
        logger.info(
            "node %s started: durable round %s, %d samples, UDP %s, HTTP %s",
            *(config.id, driver.manifest.round, driver.manifest.sample_count),
            *(config.listen_address, config.http_address),
        )
        await driver.run_until_stopped()
    logger.info("node %s stopped at durable round %s", config.id, driver.manifest.round)
