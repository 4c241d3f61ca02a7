"""The entry point of a trainer process."""

import math
import os
import sys
import threading
from pathlib import Path

import uvloop

from sheafmesh.allocator import configure_allocator
from sheafmesh.config import InputError, NodeConfig, validate_node_config
from sheafmesh.mesh.identity import Identity
from sheafmesh.runtime.daemon.cpu_quota import pace_process, read_cpu_quota
from sheafmesh.runtime.daemon.descriptors import reserve_descriptors
from sheafmesh.runtime.daemon.lifecycle import NodeLifecycle
from sheafmesh.runtime.daemon.log_handler import log_to_stderr
from sheafmesh.runtime.keys import load_identity
from sheafmesh.runtime.server.channels import Channels
from sheafmesh.runtime.server.listener import MAX_CONNECTIONS
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import lock_data_directory

# Bounds each wait of a prediction for pure Python code on the training thread. The default encoders at 0.1M parameters
# gain nothing from it (journal/serving.md).
GIL_SWITCH_INTERVAL_SECONDS = 0.0002
EXIT_TIMEOUT_SECONDS = 1.0


def run_node(
    config: NodeConfig,
    identity: Identity | None = None,
    config_path: Path | None = None,
    channels: Channels | None = None,
    lock_descriptor: int | None = None,
) -> None:
    """Run a node on the main thread until SIGTERM or SIGINT. The process must exit afterwards.

    `identity` defaults to the content of `config.identity_file`. Raises `InputError` if the node cannot start, or
    if its database turns out to be corrupt. It applies a manifest only with `config_path`, the file of `config`.
    Without the `channels` of a server in another process, the server runs as a thread. `lock_descriptor` is a
    supervisor's lock on the data directory.
    """
    validate_node_config(config)
    reserve_descriptors(MAX_CONNECTIONS)
    configure_allocator()
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_SECONDS)
    try:
        identity = identity or load_identity(config.identity_file)
        with (
            lock_data_directory(Path(config.data_directory).resolve(), lock_descriptor) as lock_descriptor,
            log_to_stderr(),
            pace_process(read_cpu_quota() if channels else math.inf),
        ):
            uvloop.run(NodeLifecycle(config, config_path, identity, channels, lock_descriptor).run_until_stopped())
    except StorageError as error:
        raise InputError(str(error)) from error
    _bound_exit_time()


def _bound_exit_time() -> None:
    """Python joins the threads at exit, and a pass through an encoder cannot be interrupted. All state is durable."""
    timer = threading.Timer(EXIT_TIMEOUT_SECONDS, os._exit, [0])
    timer.daemon = True
    timer.start()
