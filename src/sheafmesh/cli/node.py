"""`sheafmesh node`."""

import math
import os
import signal
import sys
from typing import Annotated

import typer

from sheafmesh.allocator import restart_without_thread_cache
from sheafmesh.cli.parameters import ConfigArgument
from sheafmesh.config import load_node_config
from sheafmesh.runtime.daemon.descriptors import open_standard_descriptors
from sheafmesh.runtime.daemon.init_process import fork_from_init_process
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

# The activations of smaller readings hardly fragment the heap, and their many small operators gain from the cache.
MIN_IMAGE_VALUE_COUNT = 2**14

# It saves the memory of two small processes, and gives a debugger or profiler one process to follow. It is off because
# answers then stop with the trainer and share its GIL (journal/serving-process.md).
SingleProcessOption = Annotated[
    bool,
    typer.Option("--single-process", envvar="SHEAFMESH_SINGLE_PROCESS", help="Serve from a thread of the trainer."),
]


def run_node_command(config_path: ConfigArgument, is_single_process: SingleProcessOption = False) -> None:
    """Run one production node until SIGTERM or Ctrl-C."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Renewal hooks send it, but a certificate is reloaded without one.
    if os.getpid() == 1:
        fork_from_init_process()
    open_standard_descriptors()
    config = load_node_config(config_path)
    if any(math.prod(config.fleet.encoders[name].input_shape) >= MIN_IMAGE_VALUE_COUNT for name in config.sensors):
        restart_without_thread_cache()
    for name, value in SINGLE_THREAD_ENVIRONMENT.items():
        os.environ.setdefault(name, value)

    if is_single_process:
        from sheafmesh.runtime.daemon.process import run_node

        run_node(config, config_path=config_path)
        return
    from sheafmesh.runtime.daemon.supervisor import supervise_node

    sys.exit(supervise_node(config, config_path))
