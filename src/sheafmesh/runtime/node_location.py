"""Decides whether a command uses the data directory of a configuration, or the node's HTTP API.

An operator may hold a copy of `node.toml`, whose data directory no node uses. Such a directory must never stand in
for the node's.
"""

import os
import socket
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.paths import get_external_path, get_identity_path
from sheafmesh.migrations.database import open_store_reader
from sheafmesh.runtime.client import (
    REQUEST_TIMEOUT_SECONDS,
    NodeClient,
    NodeRequestError,
    create_client,
    get_api_address,
)
from sheafmesh.runtime.daemon.start_record import (
    find_original_location,
    find_other_data_directory,
    find_other_directory,
    has_loopback_address,
)
from sheafmesh.runtime.fleet.enrolled_cells import read_enrolled_cells
from sheafmesh.storage.files import lock_directory
from sheafmesh.storage.schema import DATABASE_FILENAME


def connect_verified(config: NodeConfig, url: str | None = None) -> NodeClient:
    """Return a client of the node of `config`, which has answered as that node."""
    client = create_client(config, url)
    if (node_id := client.get_status().get("id")) != config.id:
        message = f"{client.url} is node {node_id!r}, but the configuration is for node {config.id!r}"
        raise NodeRequestError(message, HTTPStatus.MISDIRECTED_REQUEST)
    return client


def find_remote_node(config: NodeConfig, url: str | None = None, is_installed: bool = False) -> NodeClient | None:
    """Return a client if `url` is given, or if the node does not use the data directory of `config`.

    Return None if it runs from that directory or is stopped. Raise if it is silent, and may start from
    another directory. `is_installed` declares that it starts from that of `config`.
    """
    if url:
        return connect_verified(config, url)
    if not _is_local_host(get_api_address(config)[0]):
        return None if is_directory_locked(config) else connect_verified(config)
    if (client := find_running_copy(config)) is None and not is_installed:
        check_installed_config(config)
    return client


def find_running_copy(config: NodeConfig) -> NodeClient | None:
    """Return a client if the node answers at `http_address`, but runs from another data directory."""
    # A test of the lock could prevent a start, so it follows the test of the port.
    if not _is_listening(config) or is_directory_locked(config):
        return None
    try:
        return connect_verified(config)
    except NodeRequestError as error:
        if error.status in (HTTPStatus.NOT_FOUND, HTTPStatus.MISDIRECTED_REQUEST) or not _is_listening(config):
            return None
        raise


def check_installed_config(config: NodeConfig) -> None:
    """Raise `InputError` if the node may start with another copy of `config`, and is not known to use this one."""
    remedy = "give --url or the node.toml that the node starts from, or pass --installed if that is this one"
    node_directory = get_identity_path(config).absolute().parent
    other_directory, original = find_other_directory(config), find_original_location(config)
    has_state_file = get_external_path(config, "state").exists()
    other_data_directory = find_other_data_directory(config)
    if (other_directory or original or other_data_directory) and has_state_file and is_directory_locked(config):
        return
    if other_directory:
        raise InputError(f"node {config.id!r} last started from {other_directory}, not from {node_directory}; {remedy}")
    if original:
        raise InputError(
            f"{node_directory} is a copy of {original.path} on {original.host}, from which node {config.id!r} "
            f"started; {remedy}"
        )
    if other_data_directory:
        raise InputError(
            f"node {config.id!r} last started with data_directory {other_data_directory}, not "
            f"{config.data_directory}; {remedy}"
        )
    if has_state_file:
        return
    is_enrolled_here = node_directory.parent.name == "nodes" and config.id in read_enrolled_cells(
        node_directory.parents[1]
    )
    if is_enrolled_here and not get_identity_path(config).exists():
        reason = "that directory lacks the identity_file"
    elif not has_loopback_address(config):
        reason = f"with listen_address = {config.listen_address!r} it may be installed on another machine"
    else:
        return
    if _has_committed_round(config):  # A restored backup, or a node of a release without the state file.
        return
    raise InputError(f"node {config.id!r} has never started from {node_directory}, and {reason}; {remedy}")


def _has_committed_round(config: NodeConfig) -> bool:
    if not Path(config.data_directory, DATABASE_FILENAME).exists():
        return False
    with open_store_reader(config) as reader:
        return reader.load_manifest().round is not None


def _is_local_host(host: str) -> bool:
    """Return whether `host` is an address of this machine."""
    with suppress(OSError, UnicodeError):
        for family, _, _, _, address in socket.getaddrinfo(host, 0, type=socket.SOCK_DGRAM):
            with suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.bind(address)
                return True
    return False


def _is_listening(config: NodeConfig) -> bool:
    try:
        socket.create_connection(get_api_address(config), REQUEST_TIMEOUT_SECONDS).close()
    except TimeoutError:  # A paused node's backlog may be full.
        return True
    except OSError:
        return False
    return True


def is_directory_locked(config: NodeConfig) -> bool:
    """Return whether a process uses the data directory. The test holds the lock for an instant."""
    with suppress(FileNotFoundError):
        if (descriptor := lock_directory(Path(config.data_directory))) is None:
            return True
        os.close(descriptor)
    return False
