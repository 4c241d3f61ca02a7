"""Files that hold secrets. They are created readable by their owner only, and refused if others can read them."""

import os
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
        mode = stat.S_IMODE(Path(path).stat().st_mode)
        data = Path(path).read_bytes()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    if mode & (stat.S_IRWXG | stat.S_IRWXO):
        raise InputError(f"{path} has mode {mode:o}, which lets other users read a secret; set its mode to 600")
    return data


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
