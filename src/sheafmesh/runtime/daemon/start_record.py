"""Records from which directory a node with a loopback `listen_address` last started, in the user's state directory.

Such a node runs on the machine of its configuration, so the record tells a command that `node.toml` is a copy.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path

from sheafmesh.config import NodeConfig, is_loopback_host, parse_address
from sheafmesh.runtime.daemon.record_file import get_identity_path
from sheafmesh.storage.fingerprints import hash_values

logger = logging.getLogger(__name__)


def has_loopback_address(config: NodeConfig) -> bool:
    """Return whether the node's fleet is confined to one machine. `enroll` gives all other nodes a wildcard."""
    return is_loopback_host(parse_address(config.listen_address)[0])


def _get_link_path(config: NodeConfig) -> Path:
    # For a container's user without a home, `Path.expanduser` raises, and this path is relative.
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))  # noqa: PTH111
    return state_directory / "sheafmesh" / "nodes" / f"{hash_values(config.fleet.authority_key, config.id) % 2**64:x}"


def record_start(config: NodeConfig) -> None:
    """Link to the node's `identity_file`, and delete the links whose nodes have been removed."""
    link_path, identity_path = _get_link_path(config), get_identity_path(config).absolute()
    if not (has_loopback_address(config) and identity_path.exists() and link_path.is_absolute()):
        return
    try:
        link_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        for path in link_path.parent.iterdir():
            if path == link_path or not path.exists():
                path.unlink(missing_ok=True)
        link_path.symlink_to(identity_path)
    except OSError as error:
        logger.debug("cannot write %s: %s", link_path, error.strerror)


def find_other_directory(config: NodeConfig) -> Path | None:
    """Return the directory of the node's last start, if it still exists and is not that of `config`."""
    with suppress(OSError):
        identity_path = _get_link_path(config).readlink()
        if identity_path.exists() and identity_path.parent.resolve() != get_identity_path(config).parent.resolve():
            return identity_path.parent
    return None
