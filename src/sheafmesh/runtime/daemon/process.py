"""The entry point of a node process."""

import logging
import os
import sys
import threading
from pathlib import Path

import uvloop

from sheafmesh.allocator import configure_allocator
from sheafmesh.config import InputError, NodeConfig, validate_node_config
from sheafmesh.mesh.identity import Identity
from sheafmesh.runtime.daemon.descriptors import reserve_descriptors
from sheafmesh.runtime.daemon.lifecycle import NodeLifecycle
from sheafmesh.runtime.daemon.log_handler import NonBlockingHandler
from sheafmesh.runtime.http.listener import MAX_CONNECTIONS
from sheafmesh.runtime.keys import load_identity, load_node_token
from sheafmesh.storage.errors import StorageError

# Bounds each wait of a prediction for pure Python code on the training thread. The default encoders at 0.1M parameters
# gain nothing from it (journal/serving.md).
GIL_SWITCH_INTERVAL_SECONDS = 0.0002
EXIT_TIMEOUT_SECONDS = 1.0
STDERR_DESCRIPTOR = 2
LOG_FORMAT = "%(asctime)s %(levelname)s %(name)s: %(message)s"


def run_node(config: NodeConfig, identity: Identity | None = None, config_path: Path | None = None) -> None:
    """Run a node on the main thread until SIGTERM or SIGINT. The process must exit afterwards.

    `identity` defaults to the content of `config.identity_file`. Raises `InputError` if the node cannot start, or
    if its database turns out to be corrupt. It applies a manifest only with `config_path`, the file of `config`.
    """
    log_handler = NonBlockingHandler(STDERR_DESCRIPTOR)
    logging.basicConfig(level=logging.INFO, format=LOG_FORMAT, handlers=[log_handler])
    validate_node_config(config)
    reserve_descriptors(MAX_CONNECTIONS)
    configure_allocator()
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_SECONDS)
    try:
        identity = identity or load_identity(config.identity_file)
        uvloop.run(NodeLifecycle(config, config_path, identity, load_node_token(config)).run_until_stopped())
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
