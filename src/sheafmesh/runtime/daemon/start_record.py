"""Records from which directory a node last started, so that a command can tell that directory from a copy.

A file in the directory exposes the copies that are made after a start, on any machine. Links outside it expose the
earlier copies on the node's machine. Only the newest link counts.
"""

import logging
import os
import socket
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from sheafmesh.config import NodeConfig, is_loopback_host, parse_address
from sheafmesh.config.paths import get_external_path, get_identity_path
from sheafmesh.storage.files import read_file_id, replace_file
from sheafmesh.storage.fingerprints import hash_values
from sheafmesh.storage.schema import DATABASE_FILENAME

logger = logging.getLogger(__name__)

# Every user can read these. The second is for the systemd unit, whose /var/tmp is private.
DEFAULT_START_RECORD_PATH = "/var/tmp:/var/cache/sheafmesh"
_LOCATION_EXTENSION = "location.json"
_LINK_PREFIX = "sheafmesh-node-"


class Location(NamedTuple):
    """A directory keeps its `file_id` if it is renamed or mounted, and its `host` and `path` if it is restored."""

    host: str
    path: str
    file_id: int
    data_directory: str  # Relative to `path`.


def has_loopback_address(config: NodeConfig) -> bool:
    """Return whether the node's fleet is confined to one machine. `enroll` gives all other nodes a wildcard."""
    return is_loopback_host(parse_address(config.listen_address)[0])


def _get_location(config: NodeConfig) -> Location:
    directory = get_identity_path(config).parent.resolve()
    path, data_directory = (
        os.fsencode(item).decode(errors="replace")
        for item in (directory, os.path.relpath(Path(config.data_directory).resolve(), directory))
    )
    return Location(socket.gethostname(), path, read_file_id(directory), data_directory)


def _read_location(config: NodeConfig) -> Location | None:
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(get_external_path(config, _LOCATION_EXTENSION).read_bytes(), type=Location)
    return None


def _get_user_directory() -> Path:
    # For a container's user without a home, `Path.expanduser` raises, and this path is relative.
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")  # noqa: PTH111
    return Path(state_directory, "sheafmesh", "nodes")


def _list_link_directories() -> list[Path]:
    """The user's own directory keeps a link that the system has deleted from /var/tmp."""
    names = os.environ.get("SHEAFMESH_START_RECORD_PATH", DEFAULT_START_RECORD_PATH).split(os.pathsep)
    return [path for path in (_get_user_directory(), *map(Path, names)) if path.is_absolute()]


def _get_link_stem(config: NodeConfig) -> str:
    return f"{_LINK_PREFIX}{hash_values(config.fleet.authority_key, config.id) % 2**64:x}"


def record_start(config: NodeConfig) -> None:
    """Write the location and the links to `identity_file`, and delete the user's links to removed nodes."""
    if not (identity_path := get_identity_path(config).absolute()).exists():
        return
    try:
        if (location := _get_location(config)) != _read_location(config):
            replace_file(get_external_path(config, _LOCATION_EXTENSION), msgspec.json.encode(location))
    except OSError as error:
        logger.debug("cannot record the location of %s: %s", identity_path, error.strerror)
    for directory in _list_link_directories():
        link_path = directory / f"{_get_link_stem(config)}-{os.getuid()}"
        try:
            if directory == _get_user_directory():
                directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            for path in directory.glob(f"{_LINK_PREFIX}*-{os.getuid()}"):
                with suppress(OSError):
                    if path.is_symlink() and (path == link_path or not path.exists()):
                        path.unlink()
            link_path.symlink_to(identity_path)
        except OSError as error:
            logger.debug("cannot write %s: %s", link_path, error.strerror)


def _iterate_links(config: NodeConfig) -> Iterator[tuple[int, Path]]:
    """Yield the time and the target of each link to the node."""
    for directory in _list_link_directories():
        with suppress(OSError):
            for path in directory.glob(f"{_get_link_stem(config)}-*"):
                with suppress(OSError):
                    yield path.lstat().st_mtime_ns, path.readlink()


def find_other_directory(config: NodeConfig) -> Path | None:
    """Return the directory of the node's last start on this machine, if it may exist and is not that of `config`."""
    if (link := max(_iterate_links(config), default=None)) is None:
        return None
    identity_path = link[1]
    try:
        identity_path.stat()
        return None if identity_path.parent.samefile(get_identity_path(config).parent) else identity_path.parent
    except PermissionError:  # Another user's directory.
        return identity_path.parent
    except OSError:
        return None


def find_other_data_directory(config: NodeConfig) -> Path | None:
    """Return the data directory of the last start with this `identity_file`, if it has a store and is another one."""
    if (recorded := _read_location(config)) is None:
        return None
    path = (get_identity_path(config).parent / recorded.data_directory).resolve()
    try:
        (path / DATABASE_FILENAME).stat()
    except PermissionError:  # Another user's directory.
        pass
    except OSError:
        return None
    with suppress(OSError):
        if path.samefile(config.data_directory):
            return None
    return path


def find_original_location(config: NodeConfig) -> Location | None:
    """Return the location of the started directory of which that of `config` is a copy, if it is one."""
    if (recorded := _read_location(config)) is None:
        return None
    own = _get_location(config)
    return (
        None if own.file_id == recorded.file_id or (own.host, own.path) == (recorded.host, recorded.path) else recorded
    )
