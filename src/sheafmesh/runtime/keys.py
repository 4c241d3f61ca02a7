"""Files that hold secrets. They are created readable by their owner only, and refused if others can read them."""

import grp
import os
import pwd
import re
import stat
import tempfile
from pathlib import Path

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.mesh.identity import Identity
from sheafmesh.storage.files import sync_path

MIN_TOKEN_LENGTH = 16


def write_private_file(path: Path, data: bytes) -> None:
    """Create `path` with mode 600, durably, and whole or not at all. An existing file is never replaced."""
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
        path.hardlink_to(file.name)
    sync_path(path.parent)


def read_private_file(path: Path | str) -> bytes:
    """Return the content of `path`, or raise `InputError`."""
    try:
        status = Path(path).stat()
        data = Path(path).read_bytes()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    mode = stat.S_IMODE(status.st_mode)
    if mode & stat.S_IRWXO or (mode & stat.S_IRWXG and not _is_private_group(status.st_gid)):
        raise InputError(f"{path} has mode {mode:o}, which lets other users read a secret; set its mode to 600")
    return data


def _is_private_group(group_id: int) -> bool:
    """Return whether this process is in the group, and no other account but root, as with Kubernetes' `fsGroup`."""
    accounts = pwd.getpwall()
    members = {name for group in grp.getgrall() if group.gr_gid == group_id for name in group.gr_mem}
    members |= {account.pw_name for account in accounts if account.pw_gid == group_id}
    members -= {account.pw_name for account in accounts if account.pw_uid in (0, os.geteuid())}
    return not members and group_id in (os.getegid(), *os.getgroups())


def load_identity(path: Path | str) -> Identity:
    """Read an identity file."""
    data = read_private_file(path)
    try:
        return Identity.from_bytes(data)
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


def load_token(path: Path | str) -> str:
    """Read a token file."""
    token = read_private_file(path).strip()
    if not re.fullmatch(rb"[!-~]+", token) or len(token) < MIN_TOKEN_LENGTH:
        raise InputError(f"{path}: expected a token of at least {MIN_TOKEN_LENGTH} ASCII characters, without spaces")
    return token.decode()


def load_node_token(config: NodeConfig) -> str | None:
    """Return the token that the node's HTTP API requires, if any."""
    return None if config.token_file is None else load_token(config.token_file)
