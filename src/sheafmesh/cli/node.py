"""`sheafmesh node`."""

import os
import signal

from sheafmesh.cli.parameters import ConfigArgument
from sheafmesh.config import load_node_config
from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT


def run_node_command(config_path: ConfigArgument) -> None:
    """Run one production node until SIGTERM or Ctrl-C."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Renewal hooks send it, but a certificate is reloaded without one.
    config = load_node_config(config_path)
    for name, value in SINGLE_THREAD_ENVIRONMENT.items():
        os.environ.setdefault(name, value)

    from sheafmesh.runtime.daemon.process import run_node

    run_node(config, config_path=config_path)
